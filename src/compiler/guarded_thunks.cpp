#include "compiler/guarded_thunks.h"

#include <map>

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

/// Whether `procedure` is a thunk that runs all of its stores itself.
bool is_leaf_thunk(const Expression& procedure) {
  if (procedure.is_lambda()) return procedure.variables.empty() && is_leaf_procedure(procedure);
  if (procedure.kind != kGlobalReference || procedure.global->is_assigned) return false;
  const ParameterSummary& summary = procedure.global->parameter_uses;
  return summary.is_leaf && summary.required_count == 0 && !summary.rest_index;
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
    if (!guards_.empty()) mark_thunks(expression);
    for (Expression* operand : expression.operands) {
      scan_expression(*operand);
      if (expression.kind == kIf && operand == expression.operands[0])
        guards_.push_back({.test = operand, .store_count = store_count_});
    }
    if (expression.kind == kIf) guards_.pop_back();
    record_stores(expression);
  }

 private:
  struct Guard {
    const Expression* test;
    size_t store_count;  ///< At the end of `test`.
    std::optional<std::set<CellName>> read_cells;
  };

  void record_stores(Expression& expression) {
    const auto record_store = [&](const CellName& cell) { last_stores_[cell] = ++store_count_; };
    if (updates_cell(expression)) record_store(find_stored_cell(expression).value_or(kUnnamedBox));
    if (expression.kind != kCall) return;
    for (Expression* operand : expression.operands) {
      const bool is_callee = operand == expression.operands[0];
      const ParameterSummary summary = is_callee ? parameter_uses_.summarize_call(expression)
                                                 : parameter_uses_.summarize_procedure(*operand);
      std::ranges::for_each(summary.overwritten_cells, record_store);
      if (operand->kind == kGlobalReference)
        std::ranges::for_each(operand->global->call_reads.stored_cells, record_store);
      if (is_callee && summary.callee_kind != CalleeKind::kKnown) record_store(kAnyCell);
    }
  }

  /// Whether an enclosing test reads one of `cells`, and no store to such a cell has followed one.
  bool is_first_guarded_store(const std::set<CellName>& cells) {
    bool is_guarded = false;
    for (const CellName& cell : cells) {
      const size_t last_store = std::max({last_stores_[cell], last_stores_[kAnyCell],
                                          cell.is_box ? last_stores_[kUnnamedBox] : 0});
      for (Guard& guard : guards_) {
        if (!guard.read_cells)
          guard.read_cells = named_reads_.summarize_evaluation(*guard.test).cells;
        if (!guard.read_cells->contains(cell)) continue;
        if (last_store > guard.store_count) return false;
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
      task_call->is_guarded =
          is_leaf_thunk(thunk) && is_first_guarded_store(list_overwritten_cells(thunk));
    }
    for (Expression* thunk : list_called_arguments(call)) {
      if (!is_leaf_thunk(*thunk)) continue;
      const std::set<CellName> cells = list_overwritten_cells(*thunk);
      if (!is_first_guarded_store(cells)) continue;
      // A thunk may repeat the test, under a lock that the callee takes. The callee may also store
      // to the cell first.
      const ExpressionBuilder builder(arena_, thunk->position);
      Expression* thunk_call = builder.make_call(arena_.create(*thunk));
      const std::set<CellName> read_cells = named_reads_.summarize_evaluation(*thunk_call).cells;
      const std::set<CellName> callee_cells = list_overwritten_cells(*call.operands[0]);
      if (std::ranges::any_of(cells, [&](const CellName& cell) {
            return read_cells.contains(cell) || callee_cells.contains(cell);
          }))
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
  size_t store_count_ = 0;
  std::map<CellName, size_t> last_stores_;  ///< `store_count_` after the last store to each cell.
};

}  // namespace

void mark_guarded_thunks(Arena& arena, Expression& root) {
  if (contains_expression(root, [](const Expression& part) {
        return find_awaited_call(part) || !list_called_arguments(part).empty();
      }))
    GuardedThunkSearch(arena, root).scan_expression(root);
}

}  // namespace alate
