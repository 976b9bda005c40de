#include "compiler/guarded_thunks.h"

#include "compiler/builtin_library.h"
#include "compiler/message_reads.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// Returns the call of `async` whose task `expression` awaits without a timeout, or nullptr.
Expression* find_awaited_call(const Expression& expression) {
  if (get_called_builtin_name(expression) != "await" || expression.get_arguments().size() != 1)
    return nullptr;
  Expression* call = expression.get_arguments()[0];
  const bool is_async = remove_clause_index(get_called_builtin_name(*call)) == "async";
  return is_async && !call->get_arguments().empty() ? call : nullptr;
}

/// Whether `expression` is a store or an atomic form.
bool updates_cell(const Expression& expression) {
  constexpr std::string_view kNames[] = {"set-box!",
                                         "box-add!",
                                         "box-swap!",
                                         "box-cas!",
                                         "box-update!",
                                         "%cell-combine!",
                                         "%update-box-without-result!"};
  return expression.kind == kLocalAssignment || expression.kind == kGlobalAssignment ||
         (std::ranges::count(kNames, get_called_builtin_name(expression)) > 0 &&
          !expression.get_arguments().empty());
}

/// Whether `builtin` neither writes a cell nor exchanges anything with another process.
bool is_isolated_builtin(const BuiltinDefinition& builtin) {
  constexpr std::string_view kNames[] = {"display", "write", "write-string", "newline", "sleep",
                                         "error",   "raise", "dynamic-wind", "unbox",   "not"};
  const std::string_view name = remove_clause_index(builtin.name);
  return std::ranges::count(kNames, name) > 0 ||
         (is_pure_builtin(builtin) && name != "apply" && !name.starts_with("call") &&
          !name.starts_with('%'));
}

/// Whether `callee` is a procedure whose code is part of the expression, or is known as isolated.
/// `parameters` count as such.
bool is_isolated_callee(const Expression& callee, const VariableSet& parameters) {
  if (callee.kind == kGlobalReference)
    return !callee.global->is_assigned && callee.global->parameter_uses.is_isolated;
  if (callee.kind == kLocalReference) return parameters.contains(callee.variable);
  return callee.is_lambda() || callee.kind == kBuiltin;
}

/// Whether `part`, apart from its operands, may exchange anything with another process other than
/// by the use of a cell.
bool may_communicate(const Expression& part, const VariableSet& parameters = {}) {
  if (part.kind == kBuiltin) return !is_isolated_builtin(*part.builtin);
  if (part.kind != kCall) return false;
  const Expression& callee = *part.operands[0];
  if (!is_isolated_callee(callee, parameters)) return true;
  const bool is_library_call =
      callee.kind == kBuiltin && callee.builtin->form && is_isolated_builtin(*callee.builtin);
  const std::vector<Expression*> called_arguments = list_called_arguments(part);
  for (size_t index = 1; index < part.operands.size(); ++index) {
    const Expression& argument = *part.operands[index];
    const bool is_called = std::ranges::count(called_arguments, &argument) > 0 ||
                           (is_library_call && is_procedure_operand(part, index));
    if (is_called && !is_isolated_callee(argument, parameters)) return true;
  }
  return false;
}

/// Whether `part`, apart from its operands, may write a cell or cause another process to do so.
bool may_cause_store(const Expression& part) {
  return updates_cell(part) || may_communicate(part) ||
         (part.kind == kGlobalReference && part.global->parameter_uses.may_store);
}

/// Whether `procedure` is a thunk that runs all of its stores itself.
bool is_isolated_thunk(const Expression& procedure) {
  if (procedure.is_lambda()) return procedure.variables.empty() && is_isolated_procedure(procedure);
  if (procedure.kind != kGlobalReference || procedure.global->is_assigned) return false;
  const ParameterSummary& summary = procedure.global->parameter_uses;
  return summary.is_isolated && summary.required_count == 0 && !summary.rest_index;
}

/// Whether `thunk` is the only operand of `call` that may cause a store.
bool is_only_storing_operand(const Expression& call, const Expression* thunk) {
  return std::ranges::none_of(call.get_arguments(), [&](const Expression* argument) {
    return argument != thunk && contains_expression(*argument, may_cause_store);
  });
}

/// Visits the expressions of one top-level form in the order of evaluation.
class GuardedThunkSearch {
 public:
  GuardedThunkSearch(Arena& arena, Expression& root)
      : arena_(arena), named_reads_(root), parameter_uses_(root) {}

  void scan_expression(Expression& expression) {
    check_stack_depth(expression.position);
    if (expression.is_lambda()) {
      // It may be the body of a loop, whose stores follow those of the previous iteration.
      auto outer_guards = std::exchange(guards_, {});
      scan_expression(*expression.get_body());
      guards_ = std::move(outer_guards);
      return;
    }
    if (expression.kind == kIf) return scan_branches(expression);
    if (!guards_.empty()) mark_thunks(expression);
    for (Expression* operand : expression.operands) scan_expression(*operand);
    store_count_ += may_cause_store(expression);
  }

 private:
  struct Guard {
    const Expression* test;
    size_t store_count;  ///< At the start of `test`.
    std::optional<std::set<CellName>> read_cells;
  };

  void scan_branches(Expression& branch) {
    const size_t initial_count = store_count_;
    scan_expression(*branch.operands[0]);
    guards_.push_back({.test = branch.operands[0], .store_count = initial_count});
    const size_t test_count = store_count_;
    scan_expression(*branch.operands[1]);
    const size_t consequent_count = std::exchange(store_count_, test_count);
    scan_expression(*branch.operands[2]);
    store_count_ = std::max(store_count_, consequent_count);
    guards_.pop_back();
  }

  /// Whether an enclosing test reads one of `cells`, and nothing since such a test may have caused
  /// a store.
  bool is_first_guarded_store(const std::set<CellName>& cells) {
    bool is_guarded = false;
    for (const CellName& cell : cells) {
      for (Guard& guard : guards_) {
        if (!guard.read_cells)
          guard.read_cells = named_reads_.summarize_evaluation(*guard.test).cells;
        if (!guard.read_cells->contains(cell)) continue;
        if (store_count_ > guard.store_count) return false;
        is_guarded = true;
      }
    }
    return is_guarded;
  }

  void mark_thunks(Expression& call) {
    const auto list_overwritten_cells = [&](Expression& procedure) {
      return parameter_uses_.summarize_procedure(procedure).overwritten_cells;
    };
    if (Expression* task_call = find_awaited_call(call)) {
      Expression& thunk = *task_call->operands.back();
      task_call->is_guarded = is_isolated_thunk(thunk) &&
                              is_only_storing_operand(*task_call, &thunk) &&
                              is_first_guarded_store(list_overwritten_cells(thunk));
    }
    for (Expression* thunk : list_called_arguments(call)) {
      if (!is_isolated_thunk(*thunk) || may_communicate(call) ||
          may_cause_store(*call.operands[0]) || !is_only_storing_operand(call, thunk))
        continue;
      const std::set<CellName> cells = list_overwritten_cells(*thunk);
      if (!is_first_guarded_store(cells)) continue;
      // A thunk may repeat the test.
      const ExpressionBuilder builder(arena_, thunk->position);
      Expression* thunk_call = builder.make_call(arena_.create(*thunk));
      const std::set<CellName> read_cells = named_reads_.summarize_evaluation(*thunk_call).cells;
      if (std::ranges::any_of(cells,
                              [&](const CellName& cell) { return read_cells.contains(cell); }))
        continue;
      // The callee cannot tell a procedure that it only calls from a wrapper.
      if (!thunk->is_lambda()) *thunk = *builder.make_lambda({}, thunk_call);
      thunk->is_guarded = true;
    }
  }

  Arena& arena_;
  const NamedReadAnalysis named_reads_;
  const ParameterUseAnalysis parameter_uses_;
  std::vector<Guard> guards_;  ///< The enclosing tests of the current lambda, outermost first.
  size_t store_count_ = 0;     ///< Of the expressions on the current path that may cause a store.
};

}  // namespace

bool is_isolated_procedure(const Expression& lambda, const std::set<size_t>& called_parameters) {
  VariableSet parameters;
  for (const size_t index : called_parameters) parameters.insert(lambda.variables[index]);
  return !contains_expression(lambda, [&](const Expression& part) {
    const bool is_box_store = part.kind == kBuiltin && part.builtin->name == "set-box!";
    return !is_box_store && may_communicate(part, parameters);
  });
}

bool contains_store(const Expression& lambda) {
  return contains_expression(lambda, [](const Expression& part) {
    return updates_cell(part) || (part.global && part.global->parameter_uses.may_store);
  });
}

void mark_guarded_thunks(Arena& arena, Expression& root) {
  if (contains_expression(root, [](const Expression& part) {
        return find_awaited_call(part) || !list_called_arguments(part).empty();
      }))
    GuardedThunkSearch(arena, root).scan_expression(root);
}

}  // namespace alate
