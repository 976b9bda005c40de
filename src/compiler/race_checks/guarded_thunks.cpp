#include "compiler/race_checks/guarded_thunks.h"

#include "compiler/race_checks/message_reads.h"
#include "compiler/top_level/builtin_library.h"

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

/// Whether the code of `callee` is part of the expression, or is a built-in. A top-level procedure
/// may be redefined.
bool is_fixed_callee(const Expression& callee) {
  return callee.is_lambda() || callee.kind == kBuiltin;
}

/// Whether `part`, apart from its operands, may exchange anything with another process other than
/// by the use of a cell.
bool may_communicate(const Expression& part) {
  if (part.kind == kBuiltin) return !is_isolated_builtin(*part.builtin);
  if (part.kind != kCall) return false;
  const Expression& callee = *part.operands[0];
  if (!is_fixed_callee(callee)) return true;
  const bool is_library_call =
      callee.kind == kBuiltin && callee.builtin->form && is_isolated_builtin(*callee.builtin);
  for (size_t index = 1; is_library_call && index < part.operands.size(); ++index) {
    if (is_procedure_operand(part, index) && !is_fixed_callee(*part.operands[index])) return true;
  }
  return false;
}

/// Whether `part`, apart from its operands, may write a cell or cause another process to do so.
bool may_cause_store(const Expression& part) {
  return updates_cell(part) || may_communicate(part) ||
         (part.kind == kGlobalReference &&
          part.global->parameter_uses.callee_kind == CalleeKind::kKnown);
}

/// Whether `procedure` is a thunk that runs all of its stores itself.
bool is_isolated_thunk(const Expression& procedure) {
  return procedure.is_lambda() && procedure.variables.empty() &&
         !contains_expression(procedure, [](const Expression& part) {
           const bool is_box_store = part.kind == kBuiltin && part.builtin->name == "set-box!";
           return !is_box_store && may_communicate(part);
         });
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
  explicit GuardedThunkSearch(Expression& root) : named_reads_(root), parameter_uses_(root) {}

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
    if (!guards_.empty()) mark_awaited_call(expression);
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

  void mark_awaited_call(const Expression& expression) {
    Expression* call = find_awaited_call(expression);
    if (!call) return;
    Expression& thunk = *call->operands.back();
    call->is_guarded =
        is_isolated_thunk(thunk) && is_only_storing_operand(*call, &thunk) &&
        is_first_guarded_store(parameter_uses_.summarize_procedure(thunk).overwritten_cells);
  }

  const NamedReadAnalysis named_reads_;
  const ParameterUseAnalysis parameter_uses_;
  std::vector<Guard> guards_;  ///< The enclosing tests of the current lambda, outermost first.
  size_t store_count_ = 0;     ///< Of the expressions on the current path that may cause a store.
};

}  // namespace

void mark_guarded_thunks(Expression& root) {
  if (contains_expression(root, [](const Expression& part) { return find_awaited_call(part); }))
    GuardedThunkSearch(root).scan_expression(root);
}

}  // namespace alate
