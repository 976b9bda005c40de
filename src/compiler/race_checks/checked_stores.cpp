// The code loads the read clock around each expression that a store depends on. Only if the cell is
// shared does it use those values, so an unshared cell costs a few loads and a type test.

#include "compiler/race_checks/checked_stores.h"

#include <boost/range/adaptor/reversed.hpp>
#include <map>

#include "compiler/race_checks/read_set.h"
#include "compiler/race_checks/recomputation.h"

namespace alate {
namespace {

using enum ExpressionKind;
using Node = ReadDependence::Node;

/// A variable that depends on more gets a shadow, so that a long chain has code of linear size.
constexpr size_t kMaxIntervalCount = 8;
/// The same for the enclosing tests of a store.
constexpr size_t kMaxTestPartCount = 8;

/// Appends a variable to the kLet `binding`, which has no body yet.
Variable* append_binding(Expression& binding, Variable* variable, Expression* value) {
  binding.operands.push_back(value);
  return binding.variables.emplace_back(variable);
}

class StoreChecker {
 public:
  StoreChecker(Arena& arena, const ReadDependence& graph,
               const ParameterUseAnalysis& parameter_uses, Expression& root,
               const VariableSet& cells, CodeOrigin origin)
      : arena_(arena),
        cells_(cells),
        graph_(graph),
        parameter_uses_(parameter_uses),
        named_reads_(root),
        is_program_(origin == CodeOrigin::kProgram) {}

  /// `tests` are the reads of the enclosing tests.
  Expression* rewrite_expression(Expression* expression, const ReadSet& tests) {
    check_stack_depth(expression->position);
    if (expression->kind == kLet) return rewrite_let(*expression, tests);
    if (expression->kind == kIf) return rewrite_if(*expression, tests, nullptr);
    if (expression->is_lambda()) return rewrite_lambda(*expression, tests);
    if (expression->kind == kFix || expression->kind == kLabels)
      return rewrite_procedures(*expression, tests);
    if (shadows_.contains(find_updated_variable(*expression)))
      return rewrite_shadowed_assignment(*expression, tests);
    if (const Expression* callee = graph_.find_local_callee(*expression))
      return rewrite_local_call(*expression, *callee, tests);
    if (graph_.calls_setter(*expression)) return rewrite_setter_call(*expression, tests);
    if (expression->kind == kCall && !graph_.is_store(*expression) && graph_.find_node(expression))
      return rewrite_higher_order_call(*expression, tests);
    return rewrite_operation(*expression, tests);
  }

 private:
  ExpressionBuilder get_builder(const Expression& expression) const {
    return {arena_, expression.position};
  }

  Variable* append_clock_load(Expression& binding) {
    if (!binding.variables.empty() && binding.variables.back() == last_clock_) return last_clock_;
    const ExpressionBuilder builder = get_builder(binding);
    last_clock_ = builder.make_variable("clock");
    clock_indexes_.emplace(last_clock_, clock_indexes_.size() + 1);
    return append_binding(binding, last_clock_, make_read_clock_load(builder));
  }

  Expression* bind_clock_if_used(Variable* clock, Expression* body) const {
    if (clock->reference_count == 0) return body;
    const ExpressionBuilder builder = get_builder(*body);
    return builder.make_let({clock}, {make_read_clock_load(builder)}, body);
  }

  /// Returns `body` if `binding` has no variables.
  static Expression* finish_let(Expression* binding, Expression* body) {
    binding->operands.push_back(body);
    return binding->variables.empty() ? body : binding;
  }

  /// Adds the stored cells that `expression`, which runs after the clock value `start`, may read.
  /// Returns the summary of `expression`.
  ReadSummary add_named_reads(const Expression& expression, Variable* start, ReadSet& reads) const {
    ReadSummary summary = named_reads_.summarize_evaluation(expression);
    for (const CellName& cell : graph_.get_stored_cells()) {
      if (cell != kAnyCell && (summary.has_unknown_callee || summary.cells.contains(cell)))
        reads.add_reads({.named_reads = {{start, cell}}});
    }
    return summary;
  }

  bool may_share_cells(const ReadSummary& summary) const {
    return is_program_ && (summary.has_effect || summary.has_unknown_callee);
  }

  /// Returns the `cell` operand of a read interval, or nullptr if it would itself be a read.
  Expression* make_interval_operand(const ExpressionBuilder& builder, const CellName& cell) const {
    if (cell.global) {
      Expression* peek = make_global_peek(builder, cell);
      if (peek) peek->operands[1]->name = "%cell";  // No user's lambda is then its counterpart.
      return peek ? peek->operands[1] : nullptr;
    }
    if (!cell.variable ||
        (cell.is_box ? cell.variable->is_assigned : !cells_.contains(cell.variable)))
      return nullptr;
    Expression* load = builder.make_expression(cell.is_box ? kLocalReference : kLocalCell);
    load->variable = const_cast<Variable*>(cell.variable);
    ++load->variable->reference_count;
    return load;
  }

  /// Encloses `value` in a read interval for each stored cell that it may read and then share; see
  /// builtins/race_checks/read_intervals.cpp.
  Expression* add_read_intervals(Expression* value, const ReadSummary& summary) const {
    if (!may_share_cells(summary)) return value;
    const ExpressionBuilder builder = get_builder(*value);
    for (const CellName& cell : graph_.get_stored_cells()) {
      Expression* load =
          summary.cells.contains(cell) ? make_interval_operand(builder, cell) : nullptr;
      if (!load) continue;
      Variable* start = builder.make_variable("clock");
      Variable* had_flag = builder.make_variable("flag");
      Variable* result = builder.make_variable("result");
      Expression* end = builder.make_builtin_call(
          "%end-read-interval", {make_interval_operand(builder, cell),
                                 builder.make_reference(had_flag), builder.make_reference(start)});
      value = builder.make_let(
          {start, had_flag},
          {make_read_clock_load(builder),
           builder.make_builtin_call("%begin-read-interval", {load})},
          builder.make_let({result}, {value},
                           builder.make_sequence({end, builder.make_reference(result)})));
    }
    return value;
  }

  ReadSet get_reads(const void* key) const {
    const auto found = scope_.find(graph_.find_node(key));
    return found == scope_.end() ? ReadSet() : found->second;
  }

  /// Returns the reads that `expression` depends on through variables.
  ReadSet collect_variable_reads(Expression& expression) const {
    ReadSet reads;
    for (const Variable* variable : list_free_variables(expression))
      reads.add_reads(get_reads(variable));
    return reads;
  }

  /// Returns the reads of the variables in scope that `root` depends on. Sets `is_complete` unless
  /// it also depends on reads that are yet to be made.
  ReadSet collect_outer_reads(const Node& root, bool& is_complete) const {
    ReadSet reads;
    is_complete = true;
    std::unordered_set<const Node*> visited;
    for (std::vector<const Node*> pending{&root}; !pending.empty();) {
      const Node* node = pending.back();
      pending.pop_back();
      if (!node->is_tracked || !visited.insert(node).second) continue;
      if (scope_.contains(node)) {
        reads.add_reads(scope_.at(node));
      } else {
        is_complete &= !node->has_read;
        for (const Expression* value : node->values) add_named_reads(*value, entry_clock_, reads);
        append_elements(pending, node->inputs);
      }
    }
    is_complete &= !reads.is_mutable();
    return reads;
  }

  /// For a node with several values: returns its reads if they are known here, or else gives it a
  /// shadow variable.
  ReadSet declare_reads(const void* key, bool is_assigned) {
    const Node* node = graph_.find_node(key);
    if (!node) return {};
    bool is_complete = false;
    ReadSet reads = collect_outer_reads(*node, is_complete);
    if (is_complete) return reads;
    shadows_[key] = arena_.create(Variable{.name = "reads", .is_assigned = is_assigned});
    return {.shadows = {shadows_[key]}, .named_reads = std::move(reads.named_reads)};
  }

  void enter_scope(const void* key, ReadSet reads) {
    if (const Node* node = graph_.find_node(key)) scope_[node] = std::move(reads);
  }

  void leave_scope(const std::vector<Variable*>& variables) {
    for (const Variable* variable : variables) scope_.erase(graph_.find_node(variable));
  }

  /// Binds `variable` to the rewritten `value` in `binding`, and returns the reads of `value`.
  ReadSet append_tracked_binding(Expression& binding, Variable* variable, Expression* value,
                                 const ReadSet& tests) {
    ReadSet reads = collect_variable_reads(*value);
    Variable* start = graph_.may_read_cell(*value) ? append_clock_load(binding) : nullptr;
    const ReadSummary summary = start ? add_named_reads(*value, start, reads) : ReadSummary();
    append_binding(binding, variable,
                   add_read_intervals(rewrite_expression(value, tests), summary));
    if (start) reads.intervals.emplace_back(start, append_clock_load(binding));
    return reads;
  }

  Expression* rewrite_let(Expression& original, const ReadSet& tests) {
    const ExpressionBuilder builder = get_builder(original);
    Expression* binding = builder.make_expression(kLet);
    Expression* shadow_binding = builder.make_expression(kLet);
    std::vector<ReadSet> read_sets(original.variables.size());
    for (size_t index = 0; index < read_sets.size(); ++index) {
      Variable* variable = original.variables[index];
      Expression* value = original.operands[index];
      if (!graph_.find_node(variable)) {
        append_binding(*binding, variable, rewrite_expression(value, tests));
        continue;
      }
      const ReadSet reads = append_tracked_binding(*binding, variable, value, tests);
      const bool is_updated = variable->is_assigned || variable->is_holder;
      const bool is_kept =
          !is_updated && !reads.is_mutable() && reads.intervals.size() <= kMaxIntervalCount;
      read_sets[index] = is_kept ? reads : declare_reads(variable, is_updated);
      if (!shadows_.contains(variable)) continue;
      append_binding(*shadow_binding, shadows_[variable], reads.make_shadow_value(builder));
    }
    for (size_t index = 0; index < read_sets.size(); ++index)
      enter_scope(original.variables[index], std::move(read_sets[index]));
    Expression* body = rewrite_expression(original.get_body(), tests);
    leave_scope(original.variables);
    return finish_let(binding, finish_let(shadow_binding, body));
  }

  Expression* rewrite_shadowed_assignment(Expression& assignment, const ReadSet& tests) {
    const ExpressionBuilder builder = get_builder(assignment);
    Expression* binding = builder.make_expression(kLet);
    ReadSet reads = tests;
    if (assignment.builtin) reads.add_reads(get_reads(assignment.variable));
    for (Expression* operand : assignment.operands)
      reads.add_reads(collect_variable_reads(*operand));
    if (graph_.may_read_cell(assignment))
      reads.intervals.emplace_back(append_clock_load(*binding), nullptr);
    Expression* update =
        builder.make_expression(kLocalAssignment, {reads.make_shadow_value(builder)});
    update->variable = shadows_.at(find_updated_variable(assignment));
    return finish_let(binding,
                      builder.make_sequence({rewrite_operation(assignment, tests), update}));
  }

  /// Replaces the intervals and shadows of `reads` by one variable of `binding`.
  void compact_reads(Expression& binding, ReadSet& reads) const {
    const ExpressionBuilder builder = get_builder(binding);
    Variable* shadow = builder.append_binding(binding, "reads", reads.make_shadow_value(builder));
    // Each test precedes those of its enclosing tests, and the earliest start covers the others.
    std::map<CellName, Variable*> starts;
    std::vector<CellName> cells;
    for (const auto& [start, cell] : reads.named_reads) {
      if (starts.insert_or_assign(cell, start).second) cells.push_back(cell);
    }
    reads = {.shadows = {shadow}};
    for (const CellName& cell : cells) reads.named_reads.emplace_back(starts[cell], cell);
  }

  /// `start` is the clock before the tests that directly precede this one, as in a `cond`, or null.
  Expression* rewrite_if(Expression& branch, ReadSet outer_tests, Variable* start) {
    if (!graph_.find_node(&branch)) return rewrite_operation(branch, outer_tests);
    const ExpressionBuilder builder = get_builder(branch);
    Expression* binding = builder.make_expression(kLet);
    if (is_program_ && outer_tests.count_parts() > kMaxTestPartCount)
      compact_reads(*binding, outer_tests);
    Expression*& test = branch.operands[0];
    ReadSet tests = collect_variable_reads(*test);
    if (tests.is_mutable()) {
      tests.shadows = {builder.append_binding(*binding, "reads", tests.make_shadow_value(builder))};
      tests.intervals.clear();
    }
    ReadSet preceding_tests = outer_tests;
    if (start) preceding_tests.intervals.emplace_back(start, nullptr);
    ReadSummary summary;
    if (graph_.may_read_cell(*test)) {
      if (!start) start = append_clock_load(*binding);
      summary = add_named_reads(*test, start, tests);
    }
    tests.add_reads(outer_tests);
    test = add_read_intervals(rewrite_expression(test, preceding_tests), summary);
    for (Expression*& arm : std::span(branch.operands).subspan(1))
      arm = rewrite_arm(branch, *arm, tests, start);
    return finish_let(binding, &branch);
  }

  Expression* rewrite_arm(const Expression& branch, Expression& arm, ReadSet tests,
                          Variable* start) {
    if (arm.kind == kIf && graph_.find_node(&arm)) return rewrite_if(arm, tests, start);
    const ExpressionBuilder builder = get_builder(arm);
    Variable* end = builder.make_variable("clock");
    if (start) tests.intervals.emplace_back(start, end);
    enter_scope(&branch, tests);
    Expression* body = rewrite_expression(&arm, tests);
    scope_.erase(graph_.find_node(&branch));
    return bind_clock_if_used(end, body);
  }

  /// The shadows of a local procedure's parameters, and of the tests around its calls, are further
  /// parameters.
  void declare_parameters(Expression& lambda) {
    const auto [entry, is_new] = parameter_reads_.try_emplace(&lambda);
    if (!is_new) return;
    for (const Variable* parameter : lambda.variables)
      entry->second.emplace_back(parameter, declare_reads(parameter, parameter->is_assigned));
    if (!graph_.is_local_procedure(lambda)) return;
    entry->second.emplace_back(&lambda, declare_reads(&lambda, false));
    for (const auto& [key, reads] : entry->second) {
      if (shadows_.contains(key)) lambda.variables.push_back(shadows_[key]);
    }
  }

  Expression* rewrite_lambda(Expression& lambda, const ReadSet& tests) {
    if (!graph_.starts_procedure(lambda)) {
      // No shadow parameter can follow a rest parameter.
      return lambda.has_rest ? rewrite_callee(lambda, tests) : rewrite_lambda_body(lambda, tests);
    }
    auto outer_scope = std::exchange(scope_, {});
    Variable* outer_clock = std::exchange(entry_clock_, get_builder(lambda).make_variable("clock"));
    auto outer_callees = std::exchange(callees_, {});
    rewrite_callee(lambda, {});
    callees_ = std::move(outer_callees);
    lambda.get_body() =
        bind_clock_if_used(std::exchange(entry_clock_, outer_clock), lambda.get_body());
    scope_ = std::move(outer_scope);
    return &lambda;
  }

  /// Rewrites `lambda` so that it takes the reads behind the arguments that it stores.
  Expression* rewrite_callee(Expression& lambda, const ReadSet& tests) {
    callees_.push_back({.lambda = &lambda});
    const ExpressionBuilder builder = get_builder(lambda);
    if (is_program_ && !lambda.name.empty() &&
        !parameter_uses_.summarize_lambda(lambda).overwritten_cells.empty())
      callees_.back().argument_reads[kGuardParameterIndex] = builder.make_variable("reads");
    rewrite_lambda_body(lambda, tests);
    for (const auto& [index, reads] : callees_.back().argument_reads) {
      const ArgumentReadKey key{lambda.name, index, ArgumentReadKind::kForStore};
      lambda.get_body() = builder.make_let({reads}, {key.make_take(builder)}, lambda.get_body());
    }
    callees_.pop_back();
    return &lambda;
  }

  Expression* rewrite_lambda_body(Expression& lambda, ReadSet tests) {
    const ExpressionBuilder builder = get_builder(lambda);
    Expression* binding = builder.make_expression(kLet);
    declare_parameters(lambda);
    for (const auto& [key, reads] : parameter_reads_[&lambda]) {
      if (shadows_.contains(key) && !graph_.is_local_procedure(lambda)) {
        bool is_complete = false;
        const ReadSet initial_reads = collect_outer_reads(*graph_.find_node(key), is_complete);
        append_binding(*binding, shadows_[key], initial_reads.make_shadow_value(builder));
      }
    }
    for (const auto& [key, reads] : parameter_reads_[&lambda]) enter_scope(key, reads);
    tests.add_reads(get_reads(&lambda));
    lambda.get_body() = finish_let(binding, rewrite_expression(lambda.get_body(), tests));
    for (const auto& [key, reads] : parameter_reads_[&lambda]) scope_.erase(graph_.find_node(key));
    return &lambda;
  }

  Expression* rewrite_procedures(Expression& binding, const ReadSet& tests) {
    for (size_t index = 0; index < binding.variables.size(); ++index) {
      if (graph_.is_local_procedure(*binding.operands[index]))
        declare_parameters(*binding.operands[index]);
    }
    for (const Variable* variable : binding.variables) {
      bool is_complete = false;
      if (const Node* node = graph_.find_node(variable))
        enter_scope(variable, collect_outer_reads(*node, is_complete));
    }
    rewrite_operation(binding, tests);
    leave_scope(binding.variables);
    return &binding;
  }

  Expression* rewrite_local_call(Expression& call, const Expression& callee, const ReadSet& tests) {
    const auto arguments = std::span(call.operands).subspan(call.kind == kCall);
    if (arguments.size() == callee.variables.size()) return rewrite_operation(call, tests);
    const ExpressionBuilder builder = get_builder(call);
    Expression* binding = builder.make_expression(kLet);
    const bool has_read = std::ranges::any_of(
        arguments, [&](const Expression* argument) { return graph_.may_read_cell(*argument); });
    std::vector<ReadSet> read_sets;
    for (size_t index = 0; index < arguments.size(); ++index) {
      Expression*& argument = arguments[index];
      const bool has_shadow = shadows_.contains(callee.variables[index]);
      if (!has_read) {
        if (has_shadow) read_sets.push_back(collect_variable_reads(*argument));
        argument = rewrite_expression(argument, tests);
        continue;
      }
      Variable* variable = builder.make_variable("argument");
      if (has_shadow) {
        read_sets.push_back(append_tracked_binding(*binding, variable, argument, tests));
      } else {
        append_binding(*binding, variable, rewrite_expression(argument, tests));
      }
      argument = builder.make_reference(variable);
    }
    if (shadows_.contains(&callee)) read_sets.push_back(tests);
    for (const ReadSet& reads : read_sets)
      call.operands.push_back(reads.make_shadow_value(builder));
    return finish_let(binding, &call);
  }

  Expression* rewrite_higher_order_call(Expression& call, const ReadSet& tests) {
    const ExpressionBuilder builder = get_builder(call);
    Expression* binding = builder.make_expression(kLet);
    ReadSet reads;
    for (Expression*& argument : std::span(call.operands).subspan(1)) {
      if (argument->is_lambda()) continue;
      Variable* variable = builder.make_variable("argument");
      reads.add_reads(append_tracked_binding(*binding, variable, argument, tests));
      argument = builder.make_reference(variable);
    }
    enter_scope(&call, std::move(reads));
    rewrite_operation(call, tests);
    scope_.erase(graph_.find_node(&call));
    return finish_let(binding, &call);
  }

  /// Returns the variables with the caller's reads for the parameters that `value` depends on.
  std::vector<Variable*> list_argument_reads(Expression& value) {
    std::vector<Variable*> result;
    for (Callee& callee : callees_) {
      const std::vector<Variable*>& parameters = callee.lambda->variables;
      if (std::ranges::none_of(parameters, [&](const Variable* parameter) {
            return parameter_uses_.accepts_reads(parameter);
          }))
        continue;
      const VariableSet used_parameters = parameter_uses_.find_parameters(value);
      for (size_t index = 0; index < parameters.size(); ++index) {
        if (!used_parameters.contains(parameters[index])) continue;
        Variable*& reads = callee.argument_reads[index];
        if (!reads) reads = get_builder(value).make_variable("reads");
        result.push_back(reads);
      }
    }
    return result;
  }

  /// The same for the value of `store`.
  std::vector<Variable*> list_stored_argument_reads(const Expression& store) {
    if (!overwrites_outer_cell(store)) return {};
    return list_argument_reads(*store.operands.back());
  }

  /// Whether `store` overwrites a cell that the caller may have read.
  bool overwrites_outer_cell(const Expression& store) const {
    if (!is_overwriting_store(store)) return false;
    const CellName cell = find_stored_cell(store).value_or(kUnnamedBox);
    return callees_.size() != 1 || !parameter_uses_.is_created_by_binding(cell) ||
           graph_.is_outer_variable(cell.variable, callees_[0].lambda);
  }

  /// Returns the variables with the reads of the tests around the call of the current procedure.
  std::vector<Variable*> list_guard_reads() const {
    std::vector<Variable*> result;
    for (const Callee& callee : callees_) {
      if (callee.argument_reads.contains(kGuardParameterIndex))
        result.push_back(callee.argument_reads.at(kGuardParameterIndex));
    }
    return result;
  }

  /// Prepares `reads` for a callee, which checks them against each of its `cells`.
  void select_named_reads(ReadSet& reads, const std::set<CellName>& cells) const {
    for (const auto& [start, cell] : std::exchange(reads.named_reads, {})) {
      if (cells.contains(cell)) reads.add_reads({.named_reads = {{start, kUnnamedBox}}});
    }
    // Of the starts without an interval, the first applies to the shadows. The earliest of the
    // others covers the rest, which keeps the code of a call at a constant size.
    std::vector<Variable*> starts;
    std::erase_if(reads.named_reads, [&](const auto& read) {
      if (std::ranges::count(reads.intervals, read.first, &ReadSet::Interval::first) > 0)
        return false;
      starts.push_back(read.first);
      return starts.size() > 1;
    });
    if (starts.size() <= 1) return;
    Variable* earliest_start =
        std::ranges::min(std::span(starts).subspan(1), {}, [&](const Variable* start) {
          return clock_indexes_.contains(start) ? clock_indexes_.at(start) : 0;
        });
    reads.named_reads.emplace_back(earliest_start, kUnnamedBox);
  }

  /// Returns code that passes the guard reads to the callee of `summary`, or nullptr.
  Expression* make_guard_put(const ExpressionBuilder& builder, const ParameterSummary& summary,
                             ReadSet tests) const {
    if (summary.overwritten_cells.empty() || summary.procedure_name.empty()) return nullptr;
    select_named_reads(tests, summary.overwritten_cells);
    if (tests.named_reads.empty()) tests = {};
    const std::vector<Variable*> forwarded = list_guard_reads();
    if (tests.is_empty() && forwarded.empty()) return nullptr;
    const ArgumentReadKey key{arena_.copy_text(summary.procedure_name), kGuardParameterIndex,
                              ArgumentReadKind::kForStore};
    return make_conditional_put(
        builder, key.make_put(builder), tests, forwarded,
        make_sharing_test(builder, {.stored_cells = summary.overwritten_cells}, {}));
  }

  Expression* rewrite_setter_call(Expression& call, const ReadSet& tests) {
    ParameterSummary summary = parameter_uses_.summarize_call(call);
    const ExpressionBuilder builder = get_builder(call);
    Expression* binding = builder.make_expression(kLet);
    std::vector<Expression*> statements;
    std::vector<Variable*> variables(call.get_arguments().size());
    for (Variable*& variable : variables) variable = builder.make_variable("argument");
    const size_t callee_index = find_callee_index(call);
    // It is null if the name of the callee and the index of an argument identify the parameter.
    Variable* callee = callee_index > 0 ? variables[0] : nullptr;
    Expression*& procedure = call.operands[0];
    if (!callee && (summary.rest_index || !procedure->operands.empty())) {
      callee = builder.append_binding(*binding, "callee", rewrite_expression(procedure, tests));
      procedure = builder.make_reference(callee);
    }
    for (size_t index = 0; index < variables.size(); ++index) {
      Expression*& argument = call.operands[index + 1];
      const std::set<CellName>& cells = summary.uses[index].stored_cells;
      const auto forwarded =
          cells.empty() ? std::vector<Variable*>() : list_argument_reads(*argument);
      Variable* variable = variables[index];
      ReadSet reads;
      if (graph_.find_node(&argument)) {
        reads = append_tracked_binding(*binding, variable, argument, tests);
      } else {
        append_binding(*binding, variable, rewrite_expression(argument, tests));
      }
      argument = builder.make_reference(variable);
      if (reads.is_empty() && forwarded.empty()) continue;
      select_named_reads(reads, cells);
      const ArgumentReadKey key{arena_.copy_text(summary.procedure_name), index - callee_index,
                                ArgumentReadKind::kForStore};
      const bool is_spread = callee_index > 0 && index + 1 == variables.size();
      Expression* put =
          callee ? key.make_callee_put(builder, callee, is_spread) : key.make_put(builder);
      statements.push_back(
          make_conditional_put(builder, put, reads, forwarded,
                               make_sharing_test(builder, summary.uses[index], variables)));
    }
    if (Expression* put = make_guard_put(builder, summary, tests)) statements.push_back(put);
    statements.push_back(&call);
    return finish_let(binding, builder.make_sequence(std::move(statements)));
  }

  /// Returns a test that is true if a call with `arguments` may have `use` on a shared cell.
  static Expression* make_sharing_test(const ExpressionBuilder& builder, const ParameterUse& use,
                                       const std::vector<Variable*>& arguments) {
    Expression* cell = nullptr;
    if (use.box_index && *use.box_index < arguments.size()) {
      cell = builder.make_reference(arguments[*use.box_index]);
    } else if (use.stored_cells.size() == 1 && use.stored_cells.begin()->global) {
      cell = make_global_peek(builder, *use.stored_cells.begin());
    }
    return cell ? builder.make_builtin_call("%shared-cell?", {cell}) : builder.make_constant(kTrue);
  }

  /// Runs `put` with `reads` and `forwarded`, unless no cell has been read or shared for either, or
  /// `sharing_test` is false.
  static Expression* make_conditional_put(const ExpressionBuilder& builder, Expression* put,
                                          const ReadSet& reads,
                                          const std::vector<Variable*>& forwarded,
                                          Expression* sharing_test) {
    ReadSet extended_reads = reads;
    for (const auto& [start, cell] : reads.named_reads)
      extended_reads.add_reads({.intervals = {{start, nullptr}}});
    Expression* is_empty = extended_reads.make_emptiness_test(builder);
    std::vector<Expression*>& arguments = put->operands;
    if (!reads.is_empty()) arguments.push_back(reads.make_store_argument(builder, kUnnamedBox));
    for (Variable* variable : forwarded) {
      arguments.push_back(builder.make_reference(variable));
      is_empty = builder.make_unless(builder.make_reference(variable), is_empty);
    }
    return builder.make_unless(is_empty, builder.make_and(sharing_test, put));
  }

  Expression* rewrite_operation(Expression& expression, const ReadSet& tests) {
    if (graph_.is_store(expression) &&
        (graph_.find_node(&expression) || stores_literal(expression) ||
         uses_guard_reads(expression) || !list_stored_argument_reads(expression).empty()))
      return rewrite_store(expression, tests);
    for (Expression*& operand : expression.operands) operand = rewrite_expression(operand, tests);
    return &expression;
  }

  bool stores_literal(const Expression& store) const {
    return is_program_ && store.operands.back()->kind == kLiteral;
  }

  bool uses_guard_reads(const Expression& store) const {
    return !list_guard_reads().empty() && overwrites_outer_cell(store);
  }

  Expression* rewrite_store(Expression& store, const ReadSet& tests) {
    const ExpressionBuilder builder = get_builder(store);
    const CellName name = find_stored_cell(store).value_or(kUnnamedBox);
    std::vector<Expression*> bindings;
    const auto add_binding = [&]() -> Expression& {
      return *bindings.emplace_back(builder.make_expression(kLet));
    };
    const auto finish_bindings = [&](Expression* body) {
      for (Expression* binding : boost::adaptors::reverse(bindings))
        body = finish_let(binding, body);
      return body;
    };
    const auto bind_operand = [&](Expression*& operand) {
      Expression* value = rewrite_expression(operand, tests);
      operand = builder.make_reference(builder.append_binding(add_binding(), "operand", value));
    };
    const bool has_guard_reads = uses_guard_reads(store);
    ReadSet checked_reads = tests;
    const auto make_test_reads = [&](const ReadSet& value_reads,
                                     const std::vector<Variable*>& argument_reads) {
      Expression* own_reads = checked_reads.make_store_argument(builder, name);
      if (!has_guard_reads) return own_reads;
      Expression* call = builder.make_builtin_call(
          "%select-test-reads",
          {make_target(store), own_reads, builder.make_reference(list_guard_reads().back()),
           value_reads.make_store_argument(builder, name)});
      for (Variable* reads : argument_reads)
        call->operands.push_back(builder.make_reference(reads));
      return call;
    };
    if (store.kind == kCall) bind_operand(store.operands[1]);
    if (stores_literal(store)) {
      return finish_bindings(
          make_checked_store(store, kLiteralStoreName, {make_test_reads({}, {})}));
    }

    Expression*& value = store.operands.back();
    const std::vector<Variable*> argument_reads = list_stored_argument_reads(store);
    ReadSet operand_reads = collect_variable_reads(*value);
    ReadSet value_reads = operand_reads;
    std::vector<Expression*> statements;
    if (graph_.may_read_cell(*value)) {
      Variable* start = append_clock_load(add_binding());
      value_reads.intervals.emplace_back(start, nullptr);
      const ReadSummary summary = add_named_reads(*value, start, value_reads);
      if (may_share_cells(summary) &&
          (summary.has_unknown_callee || summary.cells.contains(name))) {
        const auto make_cell = [&] {
          return store.global ? make_interval_operand(builder, name) : make_target(store);
        };
        Variable* had_flag = builder.append_binding(
            add_binding(), "flag",
            builder.make_builtin_call("%begin-read-interval", {make_cell()}));
        statements.push_back(builder.make_builtin_call(
            "%end-read-interval",
            {make_cell(), builder.make_reference(had_flag), builder.make_reference(start)}));
      }
    }
    const Recomputation recomputation = extract_recomputation(arena_, *value, name);
    SnapshotPlan snapshot_plan(builder, is_program_ ? recomputation : Recomputation());
    std::vector<Expression*> snapshots;
    const auto add_snapshot = [&](const Expression& step) {
      Expression* root = snapshot_plan.take_root_before(step);
      if (!root) return;
      Expression* snapshot = make_sharing_branch(
          store, make_target(store), builder.make_builtin_call("%take-snapshot", {root}),
          builder.make_false());
      snapshots.push_back(
          builder.make_reference(builder.append_binding(add_binding(), "snapshot", snapshot)));
    };
    for (const auto& [variable, step_value, is_operand] : recomputation.steps) {
      if (is_operand) {
        // An operand uses no earlier step, so it can share the preceding clock load.
        Expression& binding = bindings.empty() ? add_binding() : *bindings.back();
        const bool names_cell =
            named_reads_.summarize_evaluation(*step_value, ReadFilter::kResultOnly)
                .cells.contains(name);
        const ReadSet reads = append_tracked_binding(binding, variable, step_value, tests);
        operand_reads.add_reads(reads);
        // In `value_reads`, a later read hides one that preceded the first send of the cell.
        if (names_cell && is_program_) checked_reads.add_reads(reads);
        snapshot_plan.add_operand(variable);
      } else {
        add_snapshot(*step_value);
        append_binding(add_binding(), variable, rewrite_expression(step_value, tests));
      }
    }
    add_snapshot(*value);
    bind_operand(value);
    if (recomputation.lambda) pass_empty_shadows(*recomputation.lambda);
    if (!recomputation.lambda) operand_reads = {};
    std::vector<Expression*> checks;
    checks.reserve(argument_reads.size());
    for (Variable* reads : argument_reads) {
      checks.push_back(builder.make_builtin_call("%check-argument-reads",
                                                 {make_target(store), builder.make_reference(reads),
                                                  value_reads.make_store_argument(builder, name),
                                                  tests.make_store_argument(builder, name)}));
    }
    std::vector<Expression*> arguments = {
        value_reads.make_store_argument(builder, name),
        make_test_reads(value_reads, argument_reads),
        recomputation.lambda ? recomputation.lambda : builder.make_false(),
        operand_reads.make_store_argument(builder, name)};
    arguments.insert(arguments.end(), snapshots.begin(), snapshots.end());
    statements.push_back(
        make_checked_store(store, snapshots.empty() ? kDependentStoreName : kSnapshotStoreName,
                           std::move(arguments), std::move(checks)));
    return finish_bindings(builder.make_sequence(std::move(statements)));
  }

  void pass_empty_shadows(Expression& lambda) const {
    visit_expressions(lambda, [&](Expression& call) {
      const Expression* callee = graph_.find_local_callee(call);
      while (callee && call.get_arguments().size() < callee->variables.size())
        call.operands.push_back(get_builder(call).make_constant(kNull));
    });
  }

  /// The operands of `store` are variable references or literals. `statements` precede it if its
  /// cell is shared.
  Expression* make_checked_store(Expression& store, std::string_view procedure,
                                 std::vector<Expression*> arguments,
                                 std::vector<Expression*> statements = {}) const {
    const ExpressionBuilder builder = get_builder(store);
    Expression* binding = builder.make_expression(kLet);
    Variable* cell = builder.append_binding(*binding, "cell", make_target(store));
    const auto make_cell = [&] { return builder.make_reference(cell); };
    const auto make_value = [&] { return arena_.create(*store.operands.back()); };
    arguments.insert(arguments.begin(), {make_cell(), make_value()});
    statements.push_back(builder.make_builtin_call(procedure, std::move(arguments)));
    // It is no tail call, so that a backtrace shows the store.
    statements.push_back(builder.make_constant(kUnspecified));
    Expression* shared_store = builder.make_sequence(std::move(statements));
    const bool is_box = store.kind == kCall;
    Expression* plain_store = builder.make_builtin_call(is_box ? "set-box!" : "%variable-set!",
                                                        {make_cell(), make_value()});
    if (procedure == kLiteralStoreName) {
      Expression* clear_flag = builder.make_builtin_call(
          is_box ? "%clear-box-read-flag" : "%clear-variable-read-flag", {make_cell()});
      plain_store = builder.make_sequence({clear_flag, plain_store});
    }
    return finish_let(binding, make_sharing_branch(store, make_cell(), shared_store, plain_store));
  }

  /// `cell` is the target of `store`.
  Expression* make_sharing_branch(const Expression& store, Expression* cell, Expression* if_shared,
                                  Expression* if_unshared) const {
    const ExpressionBuilder builder = get_builder(store);
    if (store.kind == kCall)
      return builder.make_if(builder.make_builtin_call("%shared-cell?", {cell}), if_shared,
                             if_unshared);
    return builder.make_if(builder.make_builtin_call("%unshared-variable?", {cell}), if_unshared,
                           if_shared);
  }

  Expression* make_target(const Expression& store) const {
    if (store.kind == kCall) return arena_.create(*store.operands[1]);
    Expression* cell = get_builder(store).make_expression(store.global ? kGlobalCell : kLocalCell);
    cell->variable = store.variable;
    cell->global = store.global;
    return cell;
  }

  struct Callee {
    const Expression* lambda = nullptr;
    std::map<size_t, Variable*> argument_reads;  ///< By the index of a parameter.
  };

  Arena& arena_;
  const VariableSet& cells_;
  const ReadDependence& graph_;
  const ParameterUseAnalysis& parameter_uses_;
  std::vector<Callee>
      callees_;  ///< The current procedure, and its entered lambdas with rest lists.
  NamedReadAnalysis named_reads_;
  const bool is_program_;
  Variable* last_clock_ = nullptr;   ///< Of append_clock_load, which merges consecutive loads.
  Variable* entry_clock_ = nullptr;  ///< The clock value when the current procedure was called.
  /// The results of append_clock_load in source order, from 1.
  std::unordered_map<const Variable*, size_t> clock_indexes_;
  std::unordered_map<const Node*, ReadSet> scope_;
  std::unordered_map<const void*, Variable*> shadows_;  ///< By the key of a node.
  std::unordered_map<const Expression*, std::vector<std::pair<const void*, ReadSet>>>
      parameter_reads_;
};

}  // namespace

bool add_store_checks(Arena& arena, Expression*& root, const VariableSet& cells, CodeOrigin origin,
                      const SetterValues& setter_values) {
  rebind_mutated_variables(arena, *root, cells, origin);
  const auto parameter_uses = origin == CodeOrigin::kProgram
                                  ? ParameterUseAnalysis(*root, setter_values.stores_argument)
                                  : ParameterUseAnalysis();
  const ReadDependence graph(*root, cells, parameter_uses);
  if (!graph.has_stores()) return false;
  root =
      StoreChecker(arena, graph, parameter_uses, *root, cells, origin).rewrite_expression(root, {});
  return true;
}

}  // namespace alate
