#include "compiler/race_checks/message_reads.h"

#include "bytecode/instruction.h"
#include "compiler/race_checks/read_set.h"
#include "compiler/top_level/builtin_library.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// The sends and pins of one procedure follow this many variables in total, which keeps the code
/// linear in its length. Each later one carries all reads since the entry of the procedure.
constexpr size_t kVariableBudget = 8192;
/// What each send and each of its sources counts as, since they take registers.
constexpr size_t kSourceCost = 8;

/// Returns the index of the operand that is the message of the call `expression`, or 0.
size_t find_message_index(const Expression& expression) {
  const std::string_view name = get_called_builtin_name(expression);
  if (name == "process-exit") return expression.operands.size() == 2 ? 1 : 0;
  const bool is_send = name == "send" || name == "try-send" || name == "send/ack" ||
                       name == "call" || name == "reply";
  return is_send && expression.operands.size() > 2 ? 2 : 0;
}

bool is_map_name(std::string_view name) {
  return name == "parallel-map" || name == "parallel-sum" || name == "dataset-map" ||
         name == "dataset-sum";
}

/// Whether the built-in `name` runs its last argument in a new process or task.
bool is_spawn_name(std::string_view name) {
  return name == "spawn" || name == "spawn-link" || name == "spawn-monitor" ||
         name == "spawn-daemon" || name == "async" || name == "with-dataset";
}

/// Whether the value of `expression` is always a built-in whose name satisfies `predicate`. A
/// procedure with attached reads must not run in its own process, whose reads it would replace.
bool is_always_builtin(const Expression& expression, bool (*predicate)(std::string_view)) {
  check_stack_depth(expression.position);
  if (expression.kind == kIf) {
    return is_always_builtin(*expression.operands[1], predicate) &&
           is_always_builtin(*expression.operands[2], predicate);
  }
  return expression.kind == kBuiltin && predicate(remove_clause_index(expression.builtin->name));
}

/// Returns the index of the operand that the call `expression` runs in other processes, or 0. It
/// may be the list of an `apply` that has that procedure.
size_t find_procedure_index(const Expression& expression) {
  if (expression.kind != kCall || expression.get_arguments().empty()) return 0;
  const size_t callee_index = find_callee_index(expression);
  const Expression& callee = *expression.operands[callee_index];
  const size_t last_index = expression.operands.size() - 1;
  if (is_always_builtin(callee, is_spawn_name)) return last_index;
  return is_always_builtin(callee, is_map_name) ? callee_index + 1 : 0;
}

/// Whether `value` reads boxes in a loop, as a sum over a list of boxes does.
bool reads_boxes_in_loop(const Expression& value) {
  return contains_expression(value, [](const Expression& loop) {
    const bool is_loop = loop.is_loop || loop.kind == kFix || calls_arguments_synchronously(loop);
    return is_loop && contains_expression(loop, [](const Expression& part) {
             return part.kind == kBuiltin && part.builtin->name == "unbox";
           });
  });
}

/// Returns that operand and those after it, which are the lists of a map.
std::span<Expression*> get_task_operands(Expression& expression) {
  const size_t index = find_procedure_index(expression);
  return std::span(expression.operands).subspan(index == 0 ? expression.operands.size() : index);
}

bool sends_argument(const ParameterSummary& summary) {
  return !summary.task_parameter_objects.empty() ||
         std::ranges::any_of(summary.uses, [](const auto& entry) { return entry.second.is_sent; });
}

/// Whether `expression` is the statement of a `parameterize` that installs the new bindings.
bool binds_parameters(const Expression& expression) {
  if (get_called_builtin_name(expression) != "%set-dynamic!") return false;
  const Expression& index = *expression.operands.back();
  return index.is_immediate() && !expression.operands[1]->operands.empty() &&
         index.datum->value == Value::from_fixnum(static_cast<int>(DynamicRegister::kParameters));
}

/// Returns (let ((cell load)) (make_body cell)).
Expression* bind_cell(const ExpressionBuilder& builder, Expression* load, const auto& make_body) {
  Variable* cell = builder.make_variable("cell");
  return builder.make_let({cell}, {load}, make_body(cell));
}

/// Returns a test that is true if the read clock still has the value `clock`.
Expression* make_clock_test(const ExpressionBuilder& builder, Variable* clock) {
  return builder.make_builtin_call("eq?",
                                   {builder.make_reference(clock), make_read_clock_load(builder)});
}

/// Returns code for the value of `load` if that is a shared cell, and otherwise for #f.
Expression* make_shared_cell_filter(const ExpressionBuilder& builder, Expression* load) {
  return builder.make_unless(builder.make_builtin_call("null?", {make_read_clock_load(builder)}),
                             bind_cell(builder, load, [&](Variable* cell) {
                               return builder.make_and(
                                   builder.make_call_on("%shared-cell?", {cell}),
                                   builder.make_reference(cell));
                             }));
}

/// Returns code for the source of a read of the cell `load` that preceded the clock value `end`.
Expression* make_earlier_read(const ExpressionBuilder& builder, Expression* load, Variable* end) {
  return bind_cell(builder, load, [&](Variable* cell) {
    return builder.make_if(make_clock_test(builder, end), builder.make_reference(cell),
                           builder.make_call_on("%find-earlier-read", {cell, end}));
  });
}

/// As make_earlier_read, but for #f unless that read preceded the first send of the cell.
Expression* make_unshared_read(const ExpressionBuilder& builder, Expression* load, Variable* end) {
  return bind_cell(builder, load, [&](Variable* cell) {
    return builder.make_and(builder.make_reference(cell),
                            builder.make_call_on("%find-unshared-read", {cell, end}));
  });
}

/// Sorts in the order of names, so that the code is deterministic.
void sort_loads(std::span<Expression*> loads) {
  std::ranges::stable_sort(loads, {},
                           [](const Expression* load) { return format_expression(*load); });
}

/// Returns the variables that the jumps to `label` in its `lambda` accumulate in parameter `index`,
/// directly or through `let` variables.
std::vector<const Variable*> list_accumulated_variables(Expression& lambda, const Variable* label,
                                                        size_t index) {
  std::unordered_map<const Variable*, Expression*> values;
  std::vector<const Variable*> result;
  visit_expressions(lambda, [&](Expression& part) {
    for (size_t position = 0; part.kind == kLet && position < part.variables.size(); ++position)
      values[part.variables[position]] = part.operands[position];
    if (part.kind != kJump || part.variable != label) return;
    std::vector<const Variable*> inputs = list_free_variables(*part.operands[index]);
    VariableSet visited;
    for (size_t position = 0; position < inputs.size(); ++position) {
      const Variable* input = inputs[position];
      if (visited.insert(input).second && values.contains(input))
        append_elements(inputs, list_free_variables(*values[input]));
    }
    if (visited.contains(lambda.variables[index])) append_elements(result, inputs);
  });
  return result;
}

class MessageRewriter {
 public:
  MessageRewriter(Arena& arena, Expression& root, const VariableSet& cells,
                  const SetterValues& setter_values)
      : arena_(arena),
        root_(root),
        named_reads_(root),
        parameter_uses_(root),
        cells_(cells),
        pinned_cells_(parameter_uses_.list_pinned_cells(root, setter_values)),
        has_starter_values_(setter_values.starts_processes) {
    visit_expressions(root, [&](const Expression& part) {
      for (size_t index = part.kind == kCall ? 1 : 0; index < part.operands.size(); ++index)
        value_variables_.insert(part.operands[index]->variable);
      if (!pinned_cells_.empty()) add_variable_values(part);
      if (const size_t index = find_procedure_index(part))
        task_cells_.merge(
            parameter_uses_.summarize_procedure(*part.operands[index]).overwritten_cells);
    });
  }

  void rewrite_root(Expression& root) {
    if (!pinned_cells_.empty() || contains_send(root)) rewrite_procedure(root);
  }

 private:
  /// Whether `expression` sends a value, or passes one to a procedure that does.
  bool contains_send(const Expression& expression) const {
    return contains_expression(expression, [&](const Expression& part) {
      return find_message_index(part) != 0 || find_procedure_index(part) != 0 ||
             sends_argument(parameter_uses_.summarize_call(part));
    });
  }

  void rewrite_procedure(Expression& procedure) {
    // Naming any other variable would add it to the closure, and share it when that is sent.
    Scope scope;
    for (const Variable* variable : list_free_variables(procedure)) scope[variable] = {};
    const Expression* outer_procedure = std::exchange(procedure_, &procedure);
    auto outer_calls = std::exchange(opaque_calls_, {});
    const size_t outer_budget = std::exchange(variable_budget_, kVariableBudget);
    const ExpressionBuilder builder(arena_, procedure.position);
    Variable* outer_clock = std::exchange(entry_clock_, nullptr);
    Variable* outer_parameterization = std::exchange(
        parameterization_reads_,
        procedure.name.empty() || is_in_task_ || list_task_parameter_objects(procedure).empty()
            ? nullptr
            : builder.make_variable("reads"));
    rewrite_expression(procedure, scope);
    if (parameterization_reads_)
      bind_argument_reads(procedure, kParameterizationIndex, parameterization_reads_);
    parameterization_reads_ = outer_parameterization;
    if (entry_clock_)
      procedure.get_body() =
          builder.make_let({entry_clock_}, {make_read_clock_load(builder)}, procedure.get_body());
    entry_clock_ = outer_clock;
    variable_budget_ = outer_budget;
    opaque_calls_ = std::move(outer_calls);
    procedure_ = outer_procedure;
  }

  struct Initializer {
    Expression* value = nullptr;  ///< Null for a parameter or a free variable.
    Variable* reads = nullptr;    ///< Holds the reads of the value, once a message needs them.
    Variable* start = nullptr;    ///< The read clock before the value. Set together with `reads`.
    Variable* end = nullptr;      ///< The same after the value.
    Variable* shadow = nullptr;   ///< Holds the sources of a parameter of a label.
    size_t depth = 0;             ///< The size of the Scope once it has the variable.
  };
  /// The visible variables of one procedure.
  using Scope = std::unordered_map<const Variable*, Initializer>;
  /// What the value of one message depends on.
  struct Sources {
    std::vector<Expression*> arguments;  ///< References to Initializer::reads.
    std::vector<CellName> cells;
    /// Further cells that may have been read before their first send, each with an
    /// Initializer::end.
    std::vector<std::pair<CellName, Variable*>> unshared_reads;
    std::set<const GlobalVariable*> globals;
    bool names_cells = true;  ///< Whether `cells` include those that initializers read.
    /// The read of one matters only if the send shares it, which takes a procedure.
    bool names_unshared_variables = true;
    /// Whether a new process captures the value. A message omits the reads of a procedure that is
    /// called as a value, or else each result of a generic worker would carry all reads of its job.
    bool is_captured = false;
    bool overwrites_box = false;  ///< Whether that process may overwrite a box.
    /// Set for an argument of the next iteration of a loop. The variables up to this
    /// Initializer::depth are not followed.
    std::optional<size_t> loop_depth;
  };
  /// The jumps to a label pass the sources of each sent parameter in a further parameter.
  struct Label {
    Expression* lambda = nullptr;
    size_t depth = 0;  ///< The size of the Scope around it.
    bool is_entered = false;
  };

  void add_variable_values(const Expression& part) {
    for (size_t index = 0; !part.is_lambda() && index < part.variables.size(); ++index)
      values_[part.variables[index]].push_back(part.operands[index]);
    for (size_t index = 0; part.kind == kJump && index < part.operands.size(); ++index)
      values_[values_.at(part.variable)[0]->variables[index]].push_back(part.operands[index]);
  }

  /// Whether a value of `root`, in any iteration, depends on one of `pinned_cells_`.
  bool depends_on_pinned_cell(const Variable* root) {
    VariableSet visited;
    for (std::vector pending{root}; !pending.empty();) {
      const Variable* variable = pending.back();
      pending.pop_back();
      if (!visited.insert(variable).second) continue;
      for (Expression* value : values_[variable]) {
        if (value->is_lambda()) continue;
        if (!list_read_cells(*value, pinned_cells_).empty()) return true;
        append_elements(pending, list_free_variables(*value));
      }
    }
    return false;
  }

  void declare_labels(const Expression& binding, const Scope& scope) {
    for (size_t index = 0; index < binding.variables.size(); ++index) {
      labels_[binding.variables[index]] = {binding.operands[index], scope.size()};
      const bool has_closure =
          has_starter_values_ &&
          contains_expression(*binding.operands[index]->get_body(), [&](const Expression& part) {
            return std::ranges::any_of(part.operands, [&](Expression* operand) {
              return part.kind != kLabels && operand->is_lambda() &&
                     !parameter_uses_.summarize_lambda(*operand).overwritten_cells.empty();
            });
          });
      for (const Variable* parameter : binding.operands[index]->variables) {
        if (parameter->is_assigned) continue;
        if (!pinned_cells_.empty() && has_opaque_call(binding) && depends_on_pinned_cell(parameter))
          pinned_parameters_.insert(parameter);
        if (pinned_parameters_.contains(parameter) || has_closure ||
            parameter_uses_.get_use(parameter).is_sent)
          shadows_[parameter] = arena_.create(Variable{.name = "reads"});
      }
    }
  }

  void append_shadow_parameters(Expression& lambda) const {
    for (const Variable* parameter : std::vector(lambda.variables)) {
      if (shadows_.contains(parameter)) lambda.variables.push_back(shadows_.at(parameter));
    }
  }

  std::vector<Expression*> list_jump_sources(const Expression& jump, size_t index,
                                             Initializer& argument, Scope& scope) {
    const Label& label = labels_.at(jump.variable);
    const bool is_captured = parameter_uses_.get_use(label.lambda->variables[index]).is_captured;
    if (!label.is_entered)
      return list_sources(argument, scope, {.is_captured = is_captured},
                          list_accumulated_variables(*label.lambda, jump.variable, index));
    // An accumulator has had the sources of the outer variables since the first iteration.
    std::vector<Expression*> sources =
        list_sources(argument, scope,
                     {.names_cells = false, .is_captured = is_captured, .loop_depth = label.depth});
    const Variable* shadow = shadows_.at(label.lambda->variables[index]);
    if (std::ranges::count(sources, shadow, &Expression::variable) > 0) return sources;
    return list_sources(argument, scope,
                        {.names_cells = false, .is_captured = is_captured, .loop_depth = 0});
  }

  void rewrite_jump(Expression& jump, Scope& scope) {
    const ExpressionBuilder builder(arena_, jump.position);
    const Label& label = labels_.at(jump.variable);
    std::vector<Initializer> arguments = list_arguments(jump);
    std::vector<Expression*> shadow_values;
    for (size_t index = 0; index < arguments.size(); ++index) {
      if (!shadows_.contains(label.lambda->variables[index])) continue;
      std::vector<Expression*> sources = list_jump_sources(jump, index, arguments[index], scope);
      Expression* merge = builder.make_builtin_call("%merge-sources", {});
      shadow_values.push_back(sources.size() == 1 ? sources[0]
                                                  : make_attachment(builder, merge, sources));
    }
    Expression& inner_jump = std::ranges::any_of(arguments, &Initializer::reads)
                                 ? bind_arguments(jump, arguments)
                                 : jump;
    append_elements(inner_jump.operands, shadow_values);
  }

  /// Returns `variables` and those that their values use, as far as they are in `scope`.
  static std::vector<const Variable*> list_inputs(std::vector<const Variable*> variables,
                                                  const Scope& scope) {
    std::vector<const Variable*> inputs;
    VariableSet visited;
    for (size_t index = 0; index < variables.size(); ++index) {
      const Variable* variable = variables[index];
      if (!scope.contains(variable) || !visited.insert(variable).second) continue;
      if (Expression* value = scope.at(inputs.emplace_back(variable)).value)
        append_elements(variables, list_free_variables(*value));
    }
    return inputs;
  }

  /// Returns those of `cells` that `value` may read by name. Two names may refer to one box.
  std::vector<CellName> list_read_cells(const Expression& value,
                                        const std::set<CellName>& cells) const {
    std::vector<CellName> result;
    const bool has_box = std::ranges::any_of(cells, &CellName::is_box);
    for (const CellName& cell :
         named_reads_.summarize_evaluation(value, ReadFilter::kResultOnly).cells) {
      if (cell.is_box ? has_box : cells.contains(cell) && may_be_cell(cell)) result.push_back(cell);
    }
    return result;
  }

  bool may_depend_on_read(const Variable* root, const Scope& scope) const {
    return std::ranges::any_of(list_inputs({root}, scope), [&](const Variable* variable) {
      const Expression* value = scope.at(variable).value;
      if (inheriting_variables_.contains(variable)) return true;
      if (!value) return scope.at(variable).depth > 0;
      const ReadSummary summary =
          named_reads_.summarize_evaluation(*value, ReadFilter::kResultOnly);
      return summary.has_unknown_callee ||
             std::ranges::any_of(summary.cells,
                                 [&](const CellName& cell) { return may_be_cell(cell); });
    });
  }

  /// Whether a process or task that `branch` starts overwrites a cell that its test reads.
  bool guards_store_in_task(const Expression& branch) const {
    std::set<CellName> cells = named_reads_.summarize_evaluation(*branch.operands[0]).cells;
    std::erase_if(cells, [&](const CellName& cell) {
      return !may_be_cell(cell) || !task_cells_.contains(cell);
    });
    return !cells.empty() && contains_expression(branch, [&](const Expression& part) {
      const size_t index = find_procedure_index(part);
      return index != 0 &&
             std::ranges::any_of(
                 parameter_uses_.summarize_procedure(*part.operands[index]).overwritten_cells,
                 [&](const CellName& cell) { return cells.contains(cell); });
    });
  }

  /// Whether the call `expression` may reach a procedure value or start a task. A direct recursion
  /// is a loop, whose tests do not enclose the next iteration.
  bool is_opaque_call(const Expression& expression) const {
    if (expression.kind != kCall) return false;
    Expression& callee = *expression.operands[0];
    if (callee.kind != kBuiltin) {
      if (callee.global && callee.global->name == procedure_->name) return false;
      const ReadSummary summary = named_reads_.summarize_evaluation(
          *ExpressionBuilder(arena_, callee.position).make_call(&callee));
      return summary.has_unknown_callee || summary.starts_task;
    }
    for (size_t index = 1;
         calls_arguments_synchronously(expression) && index < expression.operands.size(); ++index) {
      const ExpressionKind kind = expression.operands[index]->kind;
      if (kind != kLambda && kind != kBuiltin && is_procedure_operand(expression, index))
        return true;
    }
    return false;
  }

  bool has_opaque_call(const Expression& expression) const {
    check_stack_depth(expression.position);
    if (opaque_calls_.contains(&expression)) return opaque_calls_.at(&expression);
    const bool result = is_opaque_call(expression) || find_awaited_call(expression) ||
                        std::ranges::any_of(expression.operands, [&](const Expression* part) {
                          return has_opaque_call(*part);
                        });
    return opaque_calls_[&expression] = result;
  }

  /// Whether the test of `branch` depends on one of `pinned_cells_`, and an arm has an opaque call.
  bool guards_opaque_call(const Expression& branch, const Scope& scope) const {
    Expression& test = *branch.operands[0];
    if (pinned_cells_.empty() || !branch.inlined_procedure_name.empty()) return false;
    const auto reads_cell = [&](const Expression* value) {
      return value && !list_read_cells(*value, pinned_cells_).empty();
    };
    const auto holds_read = [&](const Variable* input) {
      return pinned_parameters_.contains(input) || reads_cell(scope.at(input).value);
    };
    return (reads_cell(&test) ||
            std::ranges::any_of(list_inputs(list_free_variables(test), scope), holds_read)) &&
           (has_opaque_call(*branch.operands[1]) || has_opaque_call(*branch.operands[2]));
  }

  /// Returns the pin source of a parameter of a label. Its reads precede the current iteration.
  static Expression* make_parameter_pin(const ExpressionBuilder& builder, Initializer& parameter) {
    if (!parameter.start) parameter.start = builder.make_variable("clock");
    Expression* start = builder.make_if(
        builder.make_call_on("null?", {parameter.start}), builder.make_false(),
        builder.make_builtin_call(
            "-", {builder.make_reference(parameter.start), builder.make_integer(1)}));
    return builder.make_and(
        builder.make_reference(parameter.shadow),
        builder.make_builtin_call("cons", {start, builder.make_reference(parameter.shadow)}));
  }

  /// Returns the sources of CellAccessLog::get_pins for the reads of `cells` that `variables`
  /// depend on.
  std::vector<Expression*> list_pin_sources(const ExpressionBuilder& builder,
                                            const std::vector<const Variable*>& variables,
                                            const std::set<CellName>& cells, Scope& scope,
                                            bool is_for_closure = false) {
    if (entry_clock_)
      return {builder.make_builtin_call(
          "cons", {builder.make_reference(entry_clock_),
                   builder.make_call_on("%encode-reads-since", {entry_clock_})})};
    std::vector<Expression*> sources;
    for (const Variable* variable : list_inputs(variables, scope)) {
      Initializer& input = scope.at(variable);
      if (input.shadow && is_for_closure) sources.push_back(builder.make_reference(input.shadow));
      if (pinned_parameters_.contains(variable) && input.shadow && !is_for_closure)
        sources.push_back(make_parameter_pin(builder, input));
      const auto read_cells =
          input.value ? list_read_cells(*input.value, cells) : std::vector<CellName>();
      if (read_cells.empty()) continue;
      Expression* reads = make_reads_reference(builder, input);
      sources.push_back(
          builder.make_and(reads, builder.make_call_on("cons", {input.start, input.reads})));
      for (const CellName& cell : read_cells) {
        Expression* load = make_cell_load(builder, cell, scope);
        if (!load || (is_for_closure && !cells.contains(cell))) continue;
        sources.push_back(make_unshared_read(builder, load, input.end));
      }
    }
    sort_loads(sources);
    charge_budget(kSourceCost * sources.size());
    return sources;
  }

  /// Pins the reads of the enclosing tests for the extent of the opaque `call`.
  void pin_test_reads(Expression& call, Scope& scope) {
    const ExpressionBuilder builder(arena_, call.position);
    const auto test = std::ranges::find_if(
        pinned_tests_, [&](const Variable* variable) { return scope.contains(variable); });
    if (test == pinned_tests_.end()) return;
    const auto sources = list_pin_sources(builder, pinned_tests_, pinned_cells_, scope);
    if (sources.empty()) return;
    Expression* binding = builder.make_expression(kLet);
    for (Expression*& operand :
         std::span(call.operands).first(call.kind == kCall ? call.operands.size() : 0)) {
      // A lambda stays an operand of its built-in, and so a part of this procedure.
      const bool is_name =
          operand->operands.empty() && !(operand->variable && operand->variable->is_assigned);
      if (call.operands[0] == operand ? is_name : operand->is_lambda() && call.operands[0]->builtin)
        continue;
      operand = builder.make_reference(builder.append_binding(*binding, "argument", operand));
    }
    // Equal tests of one procedure count as one site.
    const std::string site =
        std::string(procedure_->name) + format_expression(*scope.at(*test).value);
    Expression* pinned_call =
        builder.make_builtin_call("%call-pinned", {builder.make_symbol(arena_.copy_text(site)),
                                                   builder.make_lambda({}, arena_.create(call))});
    if (std::ranges::any_of(call.operands, &Expression::is_lambda)) {
      append_elements(pinned_call->operands, sources);
    } else {
      pinned_call = make_attachment(builder, pinned_call, sources, clone_expression(arena_, call));
    }
    call = *builder.make_let(binding->variables, binding->operands, pinned_call);
  }

  /// If `procedure` overwrites a cell and captures a read of it, makes it adopt that read in any
  /// process that calls it, if the compiler cannot see every start of one. The kLet `binding` gets
  /// the variable for that.
  void capture_reads(Expression& procedure, Scope& scope, Expression& binding) {
    const ExpressionBuilder builder(arena_, procedure.position);
    const auto cells = parameter_uses_.summarize_procedure(procedure).overwritten_cells;
    if (cells.empty() || !has_starter_values_) return;
    const auto sources = list_pin_sources(builder, list_free_variables(procedure), cells, scope,
                                          /*is_for_closure=*/true);
    if (sources.empty()) return;
    Variable* reads = builder.append_binding(
        binding, "reads",
        make_attachment(builder, builder.make_builtin_call("%capture-reads", {}), sources));
    Expression* adoption = builder.make_and(builder.make_reference(reads),
                                            builder.make_call_on("%adopt-reads", {reads}));
    procedure.get_body() = builder.make_sequence({adoption, procedure.get_body()});
  }

  /// Whether a task that the callee of `call` starts stores a parameter that `bindings` names.
  bool stores_parameter_in_task(const Expression& call, const Expression& bindings) const {
    const auto objects = parameter_uses_.summarize_call(call).task_parameter_objects;
    return !objects.empty() && contains_expression(bindings, [&](const Expression& part) {
      return objects.contains(part.global);
    });
  }

  /// If new processes in `expression` depend on its parameter bindings or on its test, binds that
  /// to one of `implicit_captures_`, or for opaque calls, of `pinned_tests_`.
  void bind_implicit_capture(Expression& expression, const Scope& scope) {
    Expression** value = nullptr;
    const bool is_new_test =
        expression.kind == kIf && !bound_tests_.contains(expression.operands[0]->variable);
    const bool is_pinned = is_new_test && guards_opaque_call(expression, scope);
    const bool is_captured =
        expression.kind != kIf || (is_new_test && guards_store_in_task(expression));
    if (is_new_test && (is_pinned || is_captured)) {
      value = expression.operands.data();
    } else if (expression.kind == kSequence && binds_parameters(*expression.operands[0]) &&
               contains_expression(expression, [&](const Expression& part) {
                 return starts_processes(part) ||
                        stores_parameter_in_task(part, *expression.operands[0]);
               })) {
      value = &expression.operands[0]->operands[1];
    }
    if (!value) return;
    const ExpressionBuilder builder(arena_, expression.position);
    Variable* variable = builder.make_variable("capture");
    if (is_captured) implicit_captures_.push_back(variable);
    if (is_pinned) pinned_tests_.insert(pinned_tests_.begin(), variable);
    if (expression.kind == kIf) {
      bound_tests_.insert(variable);
    } else {
      captured_bindings_.push_back(variable);
    }
    Expression* initializer = std::exchange(*value, builder.make_reference(variable));
    expression = *builder.make_let({variable}, {initializer}, arena_.create(expression));
  }

  void rewrite_expression(Expression& expression, Scope& scope) {
    check_stack_depth(expression.position);
    const ExpressionBuilder builder(arena_, expression.position);
    bind_implicit_capture(expression, scope);
    if (expression.kind == kLabels) declare_labels(expression, scope);
    if (const Expression* call = find_awaited_call(expression)) awaited_calls_.insert(call);
    Expression closure_reads{.kind = kLet};
    for (Expression*& operand : expression.operands) {
      const bool is_body = &operand == &expression.operands.back();
      for (size_t index = 0; is_body && index < expression.variables.size(); ++index) {
        const Variable* variable = expression.variables[index];
        const size_t depth = scope.size() + 1;
        scope[variable] = {.value = expression.is_lambda() ? nullptr : expression.operands[index],
                           .shadow = shadows_.contains(variable) ? shadows_.at(variable) : nullptr,
                           .depth = depth};
      }
      if (expression.kind == kLabels && !is_body) {
        Label& label = labels_.at(expression.variables[&operand - expression.operands.data()]);
        label.is_entered = true;
        rewrite_expression(*operand, scope);
        label.is_entered = false;
      } else if (!operand->is_lambda() || has_inner_lambdas(expression)) {
        rewrite_expression(*operand, scope);
      } else {
        rewrite_closure(expression, operand, scope, closure_reads);
      }
    }
    for (size_t index = expression.variables.size(); index-- > 0;) {
      const Initializer initializer = scope.extract(expression.variables[index]).mapped();
      if (initializer.shadow && initializer.start)
        expression.get_body() = builder.make_let(
            {initializer.start}, {make_read_clock_load(builder)}, expression.get_body());
      if (!initializer.reads) continue;
      expression.is_lambda() ? bind_argument_reads(expression, index, initializer.reads)
                             : bind_reads(expression, index, initializer);
    }
    rewrite_operation(expression, scope);
    if (closure_reads.variables.empty()) return;
    expression = *builder.make_let(closure_reads.variables, closure_reads.operands,
                                   arena_.create(expression));
  }

  /// `lambda` is an operand of `parent`, which the kLet `binding` will enclose.
  void rewrite_closure(Expression& parent, Expression*& lambda, Scope& scope, Expression& binding) {
    const bool has_send = contains_send(*lambda);
    if (!has_send && pinned_cells_.empty()) return;
    const size_t index = &lambda - parent.operands.data();
    const bool is_body = index + 1 == parent.operands.size() && !parent.variables.empty();
    const bool is_bound = !is_body && (parent.kind == kLet || parent.kind == kFix);
    Expression body_binding{.kind = kLet};
    if (is_bound ? value_variables_.contains(parent.variables[index])
                 : parent.kind != kCaseLambda && !starts_processes(parent))
      capture_reads(*lambda, scope, is_body ? body_binding : binding);
    const bool was_in_task = is_in_task_;
    is_in_task_ |= starts_processes(parent);
    if (has_send && starts_processes(parent))  // The parameters are elements of the lists of a map.
      inheriting_variables_.insert(lambda->variables.begin(), lambda->variables.end());
    for (const Variable* variable : list_free_variables(*lambda)) {
      if (has_send && is_in_task_ && may_depend_on_read(variable, scope))
        inheriting_variables_.insert(variable);
    }
    rewrite_procedure(*lambda);
    is_in_task_ = was_in_task;
    lambda = ExpressionBuilder(arena_, lambda->position)
                 .make_let(body_binding.variables, body_binding.operands, lambda);
  }

  /// The operands of `expression` have been rewritten.
  void rewrite_operation(Expression& expression, Scope& scope) {
    if (expression.kind == kJump) return rewrite_jump(expression, scope);
    for (size_t index = 0; expression.kind == kLabels && index < expression.variables.size();
         ++index)
      append_shadow_parameters(*expression.operands[index]);
    if (find_message_index(expression) != 0) rewrite_message(expression, scope);
    const bool is_pinned = !pinned_tests_.empty() && is_opaque_call(expression);
    Expression* call = &expression;
    if (find_procedure_index(expression) != 0) rewrite_task_call(expression, scope);
    if (const auto summary = parameter_uses_.summarize_call(expression); sends_argument(summary))
      call = &rewrite_sender_call(expression, summary, scope);
    if (is_pinned) pin_test_reads(*call, scope);
  }

  /// Binds `reads` to the sources that the caller has passed for parameter `index` of `lambda`.
  void bind_argument_reads(Expression& lambda, size_t index, Variable* reads) const {
    const ExpressionBuilder builder(arena_, lambda.position);
    const ArgumentReadKey key{lambda.name, index, ArgumentReadKind::kForMessage};
    lambda.get_body() = builder.make_let({reads}, {key.make_take(builder)}, lambda.get_body());
  }

  /// Replaces `call` with a binding of its `arguments`, and returns the call in the body of that.
  Expression& bind_arguments(Expression& call, const std::vector<Initializer>& arguments) const {
    const ExpressionBuilder builder(arena_, call.position);
    Expression* inner_call = arena_.create(call);
    call = *builder.make_expression(kLet);
    for (Expression*& operand : std::span(inner_call->operands).subspan(inner_call->kind == kCall))
      operand = builder.make_reference(builder.append_binding(call, "argument", operand));
    call.operands.push_back(inner_call);
    for (size_t index = arguments.size(); index-- > 0;) {
      if (arguments[index].reads) bind_reads(call, index, arguments[index]);
    }
    return *inner_call;
  }

  static std::vector<Initializer> list_arguments(const Expression& call) {
    std::vector<Initializer> arguments;
    for (Expression* argument : get_call_arguments(call)) arguments.push_back({argument});
    return arguments;
  }

  bool is_parameter(const Variable* variable) const {
    return std::ranges::count(procedure_->variables, variable) > 0;
  }

  /// Passes the sources of each argument that the callee of `call` sends. Returns the code that
  /// follows the evaluation of the arguments.
  Expression& rewrite_sender_call(Expression& call, const ParameterSummary& summary, Scope& scope) {
    const bool is_recursive = summary.procedure_name == procedure_->name;
    const ExpressionBuilder builder(arena_, call.position);
    std::vector<Initializer> arguments = list_arguments(call);
    std::map<size_t, std::vector<Expression*>> parameter_sources;
    for (const auto& [index, use] : summary.uses) {
      if (!use.is_sent) continue;
      // An argument that a recursion computes is a loop variable.
      const Expression& argument = *arguments[index].value;
      if (is_recursive && (argument.kind != kLocalReference || !is_parameter(argument.variable)))
        continue;
      append_elements(parameter_sources[std::min(index, summary.rest_index.value_or(index))],
                      list_sources(arguments[index], scope,
                                   {.names_unshared_variables = use.is_captured,
                                    .is_captured = use.is_captured}));
    }
    // An inner binding may shadow the outer ones.
    for (size_t index = captured_bindings_.size(); index-- > 0;) {
      const Variable* binding = captured_bindings_[index];
      const Expression* value = scope.contains(binding) ? scope.at(binding).value : nullptr;
      if (!value || !stores_parameter_in_task(call, *value)) continue;
      // The reads of several bindings of one `parameterize` are not kept apart.
      size_t count = 0;
      const auto is_second_binding = [&](const Expression& part) {
        return get_called_builtin_name(part) == "%make-parameter-binding" && ++count > 1;
      };
      if (Initializer constant{builder.make_false()};
          !contains_expression(*value, is_second_binding))
        parameter_sources[kParameterizationIndex] =
            list_sources(constant, scope, {.is_captured = true}, {binding});
      break;
    }
    std::vector<Expression*> statements;
    for (const auto& [index, sources] : parameter_sources) {
      if (sources.empty()) continue;
      const ArgumentReadKey key{arena_.copy_text(summary.procedure_name), index,
                                ArgumentReadKind::kForMessage};
      statements.push_back(make_attachment(builder, key.make_put(builder), sources));
    }
    if (statements.empty()) return call;
    Expression& inner_call = bind_arguments(call, arguments);
    statements.push_back(arena_.create(inner_call));
    return inner_call = *builder.make_sequence(std::move(statements));
  }

  /// Gives the procedure of `call` the sources of its captures and of the elements of its lists.
  void rewrite_task_call(Expression& call, Scope& scope) {
    const ExpressionBuilder builder(arena_, call.position);
    const size_t index = find_procedure_index(call);
    std::vector<Initializer> arguments = list_arguments(call);
    std::vector<Expression*> sources;
    std::vector<const Variable*> inputs = implicit_captures_;
    const ParameterSummary summary = parameter_uses_.summarize_procedure(*call.operands[index]);
    const bool overwrites_box = std::ranges::any_of(summary.overwritten_cells, &CellName::is_box);
    const bool inherits_pins = awaited_calls_.contains(&call) && !pinned_cells_.empty() &&
                               (!summary.overwritten_cells.empty() ||
                                is_opaque_call(*builder.make_call(call.operands[index])));
    for (Initializer& argument : std::span(arguments).subspan(index - 1))
      append_elements(sources, list_sources(argument, scope,
                                            {.is_captured = true, .overwrites_box = overwrites_box},
                                            std::exchange(inputs, {})));
    if (parameterization_reads_) sources.push_back(builder.make_reference(parameterization_reads_));
    if (sources.empty() && !inherits_pins) return;
    std::string_view name = "%attach-captured-reads";
    if (find_callee_index(call) > 0 && index + 1 == call.operands.size()) {
      name = is_always_builtin(*call.operands[1], is_map_name) ? "%attach-reads-to-first"
                                                               : "%attach-reads-to-last";
    }
    Expression*& procedure = bind_arguments(call, arguments).operands[index];
    procedure = make_attachment(
        builder, builder.make_builtin_call(name, {arena_.create(*procedure)}), sources, procedure);
    if (!inherits_pins) return;
    std::vector<Expression*> pin_arguments =
        list_pin_sources(builder, pinned_tests_, pinned_cells_, scope);
    pin_arguments.insert(pin_arguments.begin(), procedure);
    procedure = builder.make_builtin_call("%share-and-attach-pins", std::move(pin_arguments));
  }

  /// Binds the variables of `initializer`, which is operand `index` of the kLet `binding`.
  void bind_reads(Expression& binding, size_t index, const Initializer& initializer) const {
    const ExpressionBuilder builder(arena_, binding.position);
    const auto& [value, reads, start, end, shadow, depth] = initializer;
    auto offset = static_cast<ptrdiff_t>(index) + 1;
    for (Variable* clock : {end, start}) {
      binding.variables.insert(binding.variables.begin() + offset, clock);
      binding.operands.insert(binding.operands.begin() + offset--, make_read_clock_load(builder));
    }
    Expression* encoding = builder.make_unless(builder.make_call_on("eq?", {start, end}),
                                               builder.make_call_on("%encode-reads", {start, end}));
    binding.get_body() = builder.make_let({reads}, {encoding}, binding.get_body());
  }

  bool may_be_cell(const CellName& cell) const {
    return cell.is_box || (cell.global ? cell.global->is_assigned : cells_.contains(cell.variable));
  }

  /// Returns an expression for `cell`, or nullptr if it would itself be a read or its variable is
  /// not visible.
  Expression* make_cell_load(const ExpressionBuilder& builder, const CellName& cell,
                             const Scope& scope) const {
    return cell.global || scope.contains(cell.variable) ? make_cell_load(builder, cell) : nullptr;
  }

  /// The same for a `cell` that the closure reaches already, perhaps through a callee.
  Expression* make_cell_load(const ExpressionBuilder& builder, const CellName& cell) const {
    if (!may_be_cell(cell)) return nullptr;
    if (cell.global) return make_global_peek(builder, cell);
    if (!cell.variable || (cell.is_box && cell.variable->is_assigned)) return nullptr;
    Expression* load = builder.make_expression(cell.is_box ? kLocalReference : kLocalCell);
    load->variable = const_cast<Variable*>(cell.variable);
    ++load->variable->reference_count;
    return builder.make_builtin_call("%filter-cell", {load});
  }

  static Expression* make_reads_reference(const ExpressionBuilder& builder,
                                          Initializer& initializer) {
    if (!initializer.reads) {
      initializer.reads = builder.make_variable("reads");
      initializer.start = builder.make_variable("clock");
      initializer.end = builder.make_variable("clock");
    }
    return builder.make_reference(initializer.reads);
  }

  /// Removes from `reads`, which are those of `value`, the cells that are not in `result_reads`.
  void omit_unused_reads(const Expression& value, const ReadSummary& result_reads,
                         const Scope& scope, Expression*& reads) const {
    if (result_reads.has_unknown_callee) return;
    const ExpressionBuilder builder(arena_, value.position);
    // A box may have several names.
    const bool uses_box = std::ranges::any_of(result_reads.cells, &CellName::is_box);
    Expression* call = builder.make_builtin_call("%omit-reads", {arena_.create(*reads)});
    for (const CellName& cell : named_reads_.summarize_evaluation(value).cells) {
      if (result_reads.cells.contains(cell) || (cell.is_box && uses_box)) continue;
      if (Expression* load = make_cell_load(builder, cell, scope)) call->operands.push_back(load);
    }
    if (call->operands.size() == 2) return;
    sort_loads(std::span(call->operands).subspan(2));
    reads = builder.make_and(reads, call);
  }

  /// Adds to `summary` the reads of the procedures that `value` passes to others, which may call
  /// them.
  void add_thunk_reads(Expression& value, ReadSummary& summary) const {
    if (!summary.has_unknown_callee) return;
    std::optional<std::vector<const Variable*>> free_variables;
    visit_expressions(value, [&](const Expression& call) {
      if (call.kind != kCall || !call.operands[0]->global) return;
      for (Expression* procedure : call.get_arguments()) {
        if (parameter_uses_.summarize_procedure(*procedure).callee_kind != CalleeKind::kKnown)
          continue;
        ReadSummary reads = named_reads_.summarize_evaluation(
            *ExpressionBuilder(arena_, call.position).make_call(procedure),
            ReadFilter::kResultOnly);
        // A variable that `value` binds is not visible where the reads are attached.
        if (!free_variables) free_variables = list_free_variables(value);
        std::erase_if(reads.cells, [&](const CellName& cell) {
          return cell.variable && std::ranges::count(*free_variables, cell.variable) == 0;
        });
        summary.cells.merge(reads.cells);
        summary.callees.merge(reads.callees);
      }
    });
  }

  /// Adds the reads from before their first send of the boxes in the sequences that `initializer`
  /// names.
  void add_element_reads(const Initializer& initializer, const Scope& scope, Sources& sources) {
    const ExpressionBuilder builder(arena_, initializer.value->position);
    for (const Variable* variable : list_free_variables(*initializer.value)) {
      if (!scope.contains(variable) || variable->is_assigned || labels_.contains(variable))
        continue;
      auto* sequence = const_cast<Variable*>(variable);
      ++sequence->reference_count;
      sources.arguments.push_back(
          builder.make_call_on("%find-element-reads", {sequence, initializer.end}));
    }
  }

  /// The cells that `initializer` reads itself are named, because the read of an unshared cell is
  /// not logged.
  void add_initializer(Initializer& initializer, const Scope& scope, Sources& sources) {
    const ExpressionBuilder builder(arena_, initializer.value->position);
    ReadSummary summary =
        named_reads_.summarize_evaluation(*initializer.value, ReadFilter::kResultOnly);
    if (!sources.is_captured) add_thunk_reads(*initializer.value, summary);
    // The REPL may compile the first `set!` of a top-level variable later.
    const bool has_unnamed_reads =
        summary.has_unknown_callee &&
        (sources.is_captured || contains_expression(*initializer.value, forces_promise));
    const auto may_become_cell = [&](const CellName& cell) {
      return may_be_cell(cell) ||
             (cell.global && !summary.callees.contains(cell.global) && !sources.loop_depth);
    };
    if (!entry_clock_ &&
        (has_unnamed_reads || std::ranges::any_of(summary.cells, may_become_cell))) {
      sources.arguments.push_back(make_reads_reference(builder, initializer));
      omit_unused_reads(*initializer.value, summary, scope, sources.arguments.back());
    }
    sources.names_unshared_variables |= contains_expression(
        *initializer.value, [](const Expression& part) { return is_non_atomic_store(part); });
    visit_expressions(*initializer.value, [&](const Expression& part) {
      if (part.global) sources.globals.insert(part.global);
      const std::optional<CellName> cell = find_read_cell(part);
      if (!cell || !sources.names_cells || summary.cells.erase(*cell) == 0) return;
      sources.cells.push_back(*cell);
    });
    if (!sources.names_cells || entry_clock_) return;
    if (sources.overwrites_box && initializer.end && reads_boxes_in_loop(*initializer.value))
      add_element_reads(initializer, scope, sources);
    for (const CellName& cell : summary.cells) {
      if (may_be_cell(cell) && !summary.callees.contains(cell.global))
        sources.unshared_reads.emplace_back(cell, initializer.end);
    }
  }

  /// Adds Sources::unshared_reads to the arguments. Reads after the first send are logged.
  void add_unshared_reads(const ExpressionBuilder& builder, Sources& sources) {
    std::vector<Expression*> loads;
    for (const auto& [cell, end] : sources.unshared_reads) {
      Expression* load = make_cell_load(builder, cell);
      if (!load) continue;
      if (!cell.is_box && !sources.names_unshared_variables)
        load = make_shared_cell_filter(builder, load);
      loads.push_back(make_unshared_read(builder, load, end));
    }
    sort_loads(loads);
    append_elements(sources.arguments, loads);
  }

  /// Names the cells that the definitions of Sources::globals read.
  void add_definitions(Sources& sources) const {
    const DefinitionReads reads = find_definition_reads(sources.globals);
    std::vector cells(reads.cells.begin(), reads.cells.end());
    // In the order of names, so that the code is deterministic.
    std::ranges::stable_sort(cells, {}, [](const CellName& cell) { return cell.global->name; });
    for (const CellName& cell : cells) {
      // Naming any other variable would share it when the procedure is sent.
      if (procedure_ != &root_ && !reads.reached_globals.contains(cell.global)) continue;
      sources.cells.push_back(cell);
    }
  }

  void charge_budget(size_t cost) {
    variable_budget_ -= std::min(variable_budget_, cost);
    if (variable_budget_ == 0 && !entry_clock_)
      entry_clock_ = arena_.create(Variable{.name = "clock"});
  }

  /// Returns an expression for each source that `sent_value` or one of `inputs` depends on.
  std::vector<Expression*> list_sources(Initializer& sent_value, Scope& scope, Sources sources,
                                        const std::vector<const Variable*>& inputs = {}) {
    const ExpressionBuilder builder(arena_, sent_value.value->position);
    std::vector<const Variable*> pending = list_free_variables(*sent_value.value);
    append_elements(pending, inputs);
    if (entry_clock_) pending.assign(procedure_->variables.begin(), procedure_->variables.end());
    add_initializer(sent_value, scope, sources);
    VariableSet visited;
    // For each of Sources::cells, the Initializer::end of the variable that names it, or nullptr.
    std::vector<Variable*> ends(sources.cells.size());
    bool uses_outer_value = false;
    for (size_t index = 0; index < pending.size(); ++index) {
      const auto entry = scope.find(pending[index]);
      if (entry == scope.end() || !visited.insert(entry->first).second) continue;
      auto& [variable, initializer] = *entry;
      if (sources.loop_depth && initializer.depth <= *sources.loop_depth) continue;
      uses_outer_value |= (initializer.depth == 0 || is_parameter(variable)) &&
                          inheriting_variables_.contains(variable);
      if (initializer.shadow) {
        sources.arguments.push_back(builder.make_reference(initializer.shadow));
      } else if (initializer.value) {
        add_initializer(initializer, scope, sources);
        ends.resize(sources.cells.size(), initializer.end);
        append_elements(pending, list_free_variables(*initializer.value));
      } else if (parameter_uses_.accepts_reads(variable) && is_parameter(variable)) {
        sources.arguments.push_back(make_reads_reference(builder, initializer));
      }
    }
    if (entry_clock_)
      sources.arguments.push_back(builder.make_call_on("%encode-reads-since", {entry_clock_}));
    if (!sources.loop_depth) add_definitions(sources);
    uses_outer_value |= sources.cells.size() > ends.size();
    if (uses_outer_value && is_in_task_ && sources.is_captured)
      sources.arguments.push_back(builder.make_constant(kTrue));  // The inherited reads.
    ends.resize(sources.cells.size());
    std::set<CellName> loaded_cells;
    for (size_t index = 0; index < sources.cells.size(); ++index) {
      const CellName& cell = sources.cells[index];
      if (!loaded_cells.insert(cell).second) {
        if (ends[index]) sources.unshared_reads.emplace_back(cell, ends[index]);
        continue;
      }
      Expression* load = make_cell_load(builder, cell, scope);
      if (!load) continue;
      const bool may_be_unshared = cell.is_box || sources.names_unshared_variables;
      // The filter only saves time, at the cost of larger code.
      if (!may_be_unshared && !entry_clock_) load = make_shared_cell_filter(builder, load);
      sources.arguments.push_back(ends[index] ? make_earlier_read(builder, load, ends[index])
                                              : load);
    }
    add_unshared_reads(builder, sources);
    charge_budget(visited.size() + kSourceCost * (sources.arguments.size() + 1));
    return std::move(sources.arguments);
  }

  /// Attaches the sources of the message of `send` to it.
  void rewrite_message(Expression& send, Scope& scope) {
    Expression*& operand = send.operands[find_message_index(send)];
    const bool is_reply = get_called_builtin_name(send) == "reply";
    // `reply` itself finds the reads from before the first send of a cell.
    const ExpressionBuilder builder(arena_, operand->position);
    Initializer message{operand};
    const std::vector<Expression*> sources =
        list_sources(message, scope, {.names_cells = !is_reply});
    if (sources.empty()) return;
    Variable* variable = builder.make_variable("message");
    Expression* call = builder.make_call_on("%attach-last-reads", {variable});
    operand =
        builder.make_let({variable}, {operand},
                         make_attachment(builder, call, sources, builder.make_reference(variable)));
    if (message.reads) bind_reads(*operand, 0, message);
  }

  /// Appends `sources` to the arguments of `call`. Each is #f if it has no read, and `alternative`,
  /// by default #f, replaces the call if all are.
  Expression* make_attachment(const ExpressionBuilder& builder, Expression* call,
                              const std::vector<Expression*>& sources,
                              Expression* alternative = nullptr) const {
    if (!alternative) alternative = builder.make_false();
    if (sources.empty()) return alternative;
    // The test only saves time, at the cost of larger code.
    if (entry_clock_) {
      append_elements(call->operands, sources);
      return call;
    }
    std::vector<Variable*> variables;
    Expression* has_source = builder.make_false();
    for (size_t index = 0; index < sources.size(); ++index) {
      Variable* variable = variables.emplace_back(builder.make_variable("source"));
      call->operands.push_back(builder.make_reference(variable));
      has_source = builder.make_if(builder.make_reference(variable), builder.make_constant(kTrue),
                                   has_source);
    }
    return builder.make_let(variables, sources, builder.make_if(has_source, call, alternative));
  }

  Arena& arena_;
  const Expression& root_;
  const Expression* procedure_ = nullptr;  ///< The one that is being rewritten.
  size_t variable_budget_ = 0;             ///< What remains of its kVariableBudget.
  Variable* entry_clock_ = nullptr;        ///< Null until that has run out.
  bool is_in_task_ = false;  ///< Whether it is part of the procedure of a new process or task.
  std::vector<const Variable*> implicit_captures_;  ///< Each counts for the tasks in its scope.
  std::vector<const Variable*> captured_bindings_;  ///< Those of them that bind parameter objects.
  std::vector<const Variable*>
      pinned_tests_;  ///< Innermost first. Each counts for the opaque calls in its scope.
  VariableSet bound_tests_;
  mutable std::unordered_map<const Expression*, bool> opaque_calls_;  ///< By has_opaque_call.
  std::unordered_set<const Expression*> awaited_calls_;
  /// Holds the sources of the caller's parameter bindings, if the tasks of the procedure need them.
  Variable* parameterization_reads_ = nullptr;
  VariableSet inheriting_variables_;  ///< Captured ones, whose reads a task may have inherited.
  std::unordered_map<const Variable*, Label> labels_;
  std::unordered_map<const Variable*, Variable*> shadows_;  ///< By the parameter of a label.
  VariableSet pinned_parameters_;                           ///< Those of `shadows_` for a pin.
  std::unordered_map<const Variable*, std::vector<Expression*>> values_;  ///< Bound or passed.
  NamedReadAnalysis named_reads_;
  ParameterUseAnalysis parameter_uses_;
  const VariableSet& cells_;
  std::set<CellName> pinned_cells_;  ///< Those that a procedure value may overwrite.
  std::set<CellName> task_cells_;    ///< Those that the processes which `root_` starts overwrite.
  const bool has_starter_values_;
  VariableSet value_variables_;  ///< Those that are used other than by calling them.
};

}  // namespace

std::span<Expression*> get_sent_operands(Expression& expression) {
  const size_t index = find_message_index(expression);
  return index == 0 ? get_task_operands(expression) : std::span(&expression.operands[index], 1);
}

bool starts_processes(const Expression& expression) {
  return find_procedure_index(expression) != 0;
}

bool is_process_starter(const Expression& expression) {
  return is_always_builtin(expression, is_spawn_name) || is_always_builtin(expression, is_map_name);
}

const Expression* find_awaited_call(const Expression& expression) {
  if (get_called_builtin_name(expression) != "await" || expression.get_arguments().size() != 1)
    return nullptr;
  const Expression* call = expression.get_arguments()[0];
  const bool is_async = remove_clause_index(get_called_builtin_name(*call)) == "async";
  return is_async && !call->get_arguments().empty() ? call : nullptr;
}

void attach_message_reads(Arena& arena, Expression& root, const VariableSet& cells,
                          const SetterValues& setter_values) {
  MessageRewriter(arena, root, cells, setter_values).rewrite_root(root);
}

}  // namespace alate
