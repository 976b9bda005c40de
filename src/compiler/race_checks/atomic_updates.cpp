#include <optional>

#include "bytecode/stamp.h"
#include "compiler/passes/optimizer.h"
#include "compiler/race_checks/message_reads.h"
#include "compiler/top_level/builtin_library.h"

namespace alate {
namespace {

using enum ExpressionKind;

constexpr std::string_view kAtomicOperations[] = {"+", "-", "*", "min", "max", "cons"};
constexpr std::string_view kResultUseName = "%use-result";

/// Returns whether `reference` reads the variable that `other` reads or assigns.
bool is_reference_to(const Expression& reference, const Expression& other) {
  return (reference.kind == kLocalReference || reference.kind == kGlobalReference) &&
         reference.variable == other.variable && reference.global == other.global;
}

/// If `value` calls an atomic operation and exactly one argument reads the cell, returns its index.
template <typename Predicate>
std::optional<size_t> find_cell_argument(const Expression& value, const Predicate& reads_cell) {
  if (std::ranges::count(kAtomicOperations, get_called_builtin_name(value)) == 0) return {};
  const auto arguments = value.get_arguments();
  const Builtin* operation = value.operands[0]->builtin->native;
  if (!operation || !operation->accepts(arguments.size())) return {};
  if (std::ranges::count_if(arguments, reads_cell) != 1) return {};
  return std::ranges::find_if(arguments, reads_cell) - arguments.begin();
}

std::vector<Expression*> get_other_arguments(const Expression& call, size_t excluded_index) {
  std::vector<Expression*> arguments(call.operands.begin() + 1, call.operands.end());
  arguments.erase(arguments.begin() + excluded_index);
  return arguments;
}

void convert_assignment(Expression& assignment) {
  const Expression& value = *assignment.operands[0];
  const auto index = find_cell_argument(
      value, [&](const Expression* argument) { return is_reference_to(*argument, assignment); });
  if (!index) return;
  assignment.builtin = value.operands[0]->builtin;
  assignment.cell_operand_index = *index;
  assignment.operands = get_other_arguments(value, *index);
}

bool is_unbox_call(const Expression* expression) {
  return get_called_builtin_name(*expression) == "unbox" && expression->operands.size() == 2;
}

Expression* make_box_combination(const ExpressionBuilder& builder, const Expression& store,
                                 Expression* box, const Expression& value, size_t index) {
  std::vector<Expression*> arguments = get_other_arguments(value, index);
  arguments.insert(arguments.begin(), {box, value.operands[0], builder.make_integer(index)});
  return make_combination(builder, store, std::move(arguments));
}

/// For (set-box! target (op ... (unbox source) ...)), which is atomic if the boxes are the same.
Expression* make_aliased_box_update(const ExpressionBuilder& builder, const Expression& call,
                                    size_t index) {
  const Expression& value = *call.operands[2];
  std::vector<Expression*> initializers = value.operands;
  initializers[0] = call.operands[1];
  initializers[1 + index] = initializers[1 + index]->operands[1];
  std::vector<Variable*> variables(initializers.size());
  std::ranges::generate(variables, [&] { return builder.make_variable("operand"); });
  auto make_target = [&] { return builder.make_reference(variables[0]); };
  auto make_source = [&] { return builder.make_reference(variables[1 + index]); };
  auto make_alias_test = [&] {
    return builder.make_builtin_call("eq?", {make_target(), make_source()});
  };
  auto make_value = [&](Expression* source_content) {
    std::vector<Expression*> arguments;
    for (Variable* variable : std::span(variables).subspan(1))
      arguments.push_back(builder.make_reference(variable));
    arguments[index] = source_content;
    return builder.make_builtin_call(get_called_builtin_name(value), arguments);
  };
  // Another box is read in its turn, before the remaining operands.
  Variable* source_content = builder.make_variable("content");
  Expression* read =
      builder.make_unless(make_alias_test(), builder.make_builtin_call("unbox", {make_source()}));
  // The variable keeps this store from being converted again.
  Variable* content = builder.make_variable("content");
  Expression* store = builder.make_let(
      {content}, {make_value(builder.make_reference(source_content))},
      builder.make_builtin_call("set-box!", {make_target(), builder.make_reference(content)}));
  Expression* update = builder.make_if(
      make_alias_test(),
      make_box_combination(builder, call, make_target(), *make_value(make_source()), index), store);
  const auto bind_operands = [&](size_t begin, size_t end, Expression* body) {
    return builder.make_let({variables.begin() + begin, variables.begin() + end},
                            {initializers.begin() + begin, initializers.begin() + end}, body);
  };
  update = bind_operands(index + 2, variables.size(), update);
  return bind_operands(0, index + 2, builder.make_let({source_content}, {read}, update));
}

void convert_box_update(Arena& arena, Expression& call) {
  const ExpressionBuilder builder(arena, call.position);
  Expression* box = call.operands[1];
  const Expression& value = *call.operands[2];
  auto reads_box = [&](const Expression* argument) {
    return is_unbox_call(argument) && box->operands.empty() &&
           is_reference_to(*argument->operands[1], *box);
  };
  if (const auto index = find_cell_argument(value, reads_box)) {
    call = *make_box_combination(builder, call, box, value, *index);
  } else if (const auto alias_index = find_cell_argument(value, is_unbox_call)) {
    call = *make_aliased_box_update(builder, call, *alias_index);
  }
}

/// The new content of a remote box, which may be large, is not fetched if it is unused.
void discard_update_results(Expression& sequence) {
  for (Expression* form : std::span(sequence.operands).first(sequence.operands.size() - 1)) {
    if (get_called_builtin_name(*form) == "box-update!" && form->operands.size() == 3)
      form->operands[0]->builtin = &get_builtin_definition("%update-box-without-result!");
  }
}

bool is_atomic_form_name(std::string_view name) {
  return name == "box-add!" || name == "box-swap!" || name == "box-update!";
}

/// Whether `expression` is (apply atomic-form argument ... list).
bool is_applied_atomic_call(const Expression& expression) {
  return remove_clause_index(get_called_builtin_name(expression)) == "apply" &&
         expression.operands.size() >= 3 && expression.operands[1]->kind == kBuiltin &&
         is_atomic_form_name(expression.operands[1]->builtin->name);
}

bool is_atomic_call(const Expression& expression) {
  return (is_atomic_form_name(get_called_builtin_name(expression)) &&
          expression.operands.size() == 3) ||
         is_applied_atomic_call(expression);
}

/// Whether `form` binds, tests or passes on the value of operand `index`.
bool may_use_operand(const Expression& form, size_t index) {
  if (form.kind == kIf) return index == 0;
  if (form.kind == kLet) return index < form.variables.size();
  return form.kind != kSequence && form.kind != kFix && !form.is_lambda() &&
         get_called_builtin_name(form) != kResultUseName;
}

/// Whether the body of the kLet `form` uses variable `index`, and does not only return it.
bool uses_variable(const Expression& form, size_t index) {
  return form.get_body().kind != kLocalReference &&
         contains_expression(form.get_body(), [&](const Expression& part) {
           return part.variable == form.variables[index];
         });
}

/// Adds the atomic forms whose result can be the value of `expression`.
void find_result_sources(Expression*& expression, std::vector<Expression**>& calls) {
  check_stack_depth(expression->position);
  std::vector<Expression*>& operands = expression->operands;
  const ExpressionKind kind = expression->kind;
  if (is_atomic_call(*expression)) {
    calls.push_back(&expression);
  } else if (kind == kIf) {
    find_result_sources(operands[1], calls);
    find_result_sources(operands[2], calls);
  } else if (kind == kSequence || kind == kLet || kind == kFix) {
    for (size_t index = 0; index < expression->variables.size(); ++index) {
      if (operands.back()->kind == kLocalReference &&
          operands.back()->variable == expression->variables[index]) {
        find_result_sources(operands[index], calls);
      }
    }
    find_result_sources(operands.back(), calls);
  }
}

/// Makes each result of an atomic form that `form` uses count as a read.
void mark_used_results(Arena& arena, Expression& form) {
  std::vector<Expression**> calls;
  for (size_t index = 0; index < form.operands.size(); ++index) {
    const size_t old_count = calls.size();
    if (!may_use_operand(form, index)) continue;
    find_result_sources(form.operands[index], calls);
    if (calls.size() > old_count && form.kind == kLet && !uses_variable(form, index))
      calls.resize(old_count);
  }
  for (Expression** operand : calls) {
    Expression*& call = *operand;
    const ExpressionBuilder builder(arena, call->position);
    // It is the box, or the only list of `apply`, which starts with the box.
    Variable* variable = builder.make_variable("box");
    const bool is_applied = is_applied_atomic_call(*call);
    Expression* initializer = call->operands[is_applied ? 2 : 1];
    Expression* box = builder.make_reference(variable);
    if (is_applied && call->operands.size() == 3) box = builder.make_builtin_call("car", {box});
    call->operands[is_applied ? 2 : 1] = builder.make_reference(variable);
    call = builder.make_let({variable}, {initializer},
                            builder.make_builtin_call(kResultUseName, {box, call}));
  }
}

/// Finds the updates with the shape of an atomic form whose other operands depend on their cell.
class DependentOperandSearch {
 public:
  /// `site_count` is null if no update needs a site.
  DependentOperandSearch(Arena& arena, const NamedReadAnalysis& named_reads, size_t* site_count)
      : arena_(arena), named_reads_(named_reads), site_count_(site_count) {}

  /// The operands of a call that starts processes get a search of their own.
  void rewrite_updates(Expression& root) {
    scan_expression(root);
    for (Expression* store : stores_) rewrite_update(*store);
  }

 private:
  void scan_expression(Expression& form) {
    check_stack_depth(form.position);
    if (is_non_atomic_store(form)) stores_.push_back(&form);
    if (form.kind == kLocalAssignment) values_[form.variable].push_back(form.operands[0]);
    for (size_t index = 0; form.kind == kLet && index < form.variables.size(); ++index)
      values_[form.variables[index]].push_back(form.operands[index]);
    for (Expression* operand : form.operands) {
      if (starts_processes(form)) {
        DependentOperandSearch(arena_, named_reads_, site_count_).rewrite_updates(*operand);
      } else {
        scan_expression(*operand);
      }
    }
  }

  void rewrite_update(Expression& store) {
    Expression*& value = store.operands.back();
    const std::optional<CellName> cell = find_stored_cell(store);
    auto index = find_cell_argument(*value, [&](const Expression* argument) {
      return cell && find_read_cell(*argument) == cell;
    });
    const bool may_be_other_box = !index && store.kind == kCall;
    if (may_be_other_box) index = find_cell_argument(*value, is_unbox_call);
    if (!index || subtracts_earlier_content(*value, *index)) return;
    const Expression* read = value->get_arguments()[*index];
    const std::vector<Expression*> operands = get_other_arguments(*value, *index);
    const std::string_view name = get_called_builtin_name(*value);
    has_callee_ = false;
    const bool is_dependent = name == "min" || name == "max"
                                  ? computes_with_content(operands, *read)
                                  : depends_on_cell(operands, *read);
    // Every compilation of a form gives an update the same number.
    const size_t site_number = site_count_ ? ++*site_count_ : 0;
    if (!is_dependent) {
      if (site_count_ && has_callee_)
        store.name = arena_.copy_text(std::string(kUpdateSitePrefix) + std::to_string(site_number));
      return;
    }
    const ExpressionBuilder builder(arena_, value->position);
    if (may_be_other_box) {
      value = builder.make_expression(kSequence, {value});
      return;
    }
    // As in an atomic form, the cell is read last.
    std::vector<Variable*> variables;
    for (Expression*& argument : std::span(value->operands).subspan(1)) {
      if (argument != read)
        argument = builder.make_reference(variables.emplace_back(builder.make_variable("operand")));
    }
    value = builder.make_let(variables, operands, value);
  }

  /// (let ((count x)) ... (set! x (- x count))) keeps exactly what other processes have added.
  bool subtracts_earlier_content(const Expression& value, size_t cell_index) {
    if (get_called_builtin_name(value) != "-" || cell_index != 0 || value.operands.size() != 3)
      return false;
    const std::vector<Expression*>& values = values_[value.operands[2]->variable];
    const std::optional<CellName> cell = find_read_cell(*value.operands[1]);
    return cell && values.size() == 1 && find_read_cell(*values[0]) == cell;
  }

  /// Whether one of `pending` applies only built-ins to `read` or to a getter without arguments.
  /// Other code may use a minimum or a maximum as the bound of a search, which may be stale.
  bool computes_with_content(std::vector<Expression*> pending, const Expression& read) {
    const std::optional<CellName> cell = find_read_cell(read);
    for (size_t index = 0; cell && index < pending.size(); ++index) {
      if (index == kMaxValueCount) return true;
      const Expression& value = *pending[index];
      const bool is_thunk_call = value.kind == kCall && value.get_arguments().empty();
      if (is_thunk_call ? list_read_cells(value).contains(*cell) : find_read_cell(value) == cell)
        return true;
      if (!get_called_builtin_name(value).empty()) {
        append_elements(pending, value.get_arguments());
      } else if (value.kind == kLet || value.kind == kSequence) {
        pending.push_back(value.operands.back());
      } else if (value.kind == kLocalReference && !value.variable->is_assigned) {
        append_elements(pending, values_[value.variable]);
      }
    }
    return false;
  }

  /// Whether the value of one of `pending` may depend on the cell that `read` reads.
  bool depends_on_cell(std::vector<Expression*> pending, const Expression& read) {
    const std::optional<CellName> cell = find_read_cell(read);
    const auto is_same_read = [&](const Expression& part) {
      return is_unbox_call(&part) && format_expression(part) == format_expression(read);
    };
    VariableSet visited{nullptr};
    for (size_t index = 0; index < pending.size(); ++index) {
      if (index == kMaxValueCount) return true;
      const std::set<CellName>& cells = list_read_cells(*pending[index]);
      if (cell ? cells.contains(*cell) : contains_expression(*pending[index], is_same_read))
        return true;
      for (const CellName& input : cells) {
        if (visited.insert(input.variable).second)
          append_elements(pending, values_[input.variable]);
      }
    }
    return false;
  }

  /// Omits the cells that callees both read and update, as a recursion does with a cache or a
  /// count.
  const std::set<CellName>& list_read_cells(const Expression& value) {
    const auto [entry, is_new] = read_cells_.try_emplace(&value);
    ReadSummary& summary = entry->second;
    if (is_new) summary = summarize_operand(value);
    has_callee_ |= !summary.callees.empty();
    return summary.cells;
  }

  ReadSummary summarize_operand(const Expression& value) const {
    ReadSummary summary = named_reads_.summarize_evaluation(value, ReadFilter::kWithoutReports);
    for (const CellName& cell : summary.stored_cells) {
      if (!contains_expression(
              value, [&](const Expression& part) { return find_read_cell(part) == cell; }))
        summary.cells.erase(cell);
    }
    return summary;
  }

  /// An update with more values counts as dependent, which keeps the time linear in the number of
  /// updates.
  static constexpr size_t kMaxValueCount = 1024;

  Arena& arena_;
  const NamedReadAnalysis& named_reads_;
  size_t* site_count_;
  bool has_callee_ = false;  ///< Whether the current update depends on a top-level procedure.
  std::vector<Expression*> stores_;
  std::unordered_map<const Variable*, std::vector<Expression*>> values_;
  std::unordered_map<const Expression*, ReadSummary> read_cells_;
};

}  // namespace

void exclude_dependent_updates(Arena& arena, Expression& expression, bool may_be_redefined) {
  if (!contains_expression(expression, is_non_atomic_store)) return;
  size_t site_count = 0;
  DependentOperandSearch(arena, NamedReadAnalysis(expression),
                         may_be_redefined ? &site_count : nullptr)
      .rewrite_updates(expression);
}

Expression* make_combination(const ExpressionBuilder& builder, const Expression& store,
                             std::vector<Expression*> arguments) {
  if (store.name.empty()) return builder.make_builtin_call("%cell-combine!", std::move(arguments));
  Expression* site = builder.make_lambda({}, builder.make_false());
  site->name = store.name;
  arguments.insert(arguments.begin() + 1, site);
  return builder.make_builtin_call("%cell-combine-at-site!", std::move(arguments));
}

void find_atomic_updates(Arena& arena, Expression& expression) {
  visit_expressions(expression, [&](Expression& form) {
    if (form.kind == kLocalAssignment || form.kind == kGlobalAssignment) {
      convert_assignment(form);
    } else if (get_called_builtin_name(form) == "set-box!" && form.operands.size() == 3) {
      convert_box_update(arena, form);
    } else if (form.kind == kSequence) {
      discard_update_results(form);
    }
    mark_used_results(arena, form);
  });
}

}  // namespace alate
