#pragma once

#include "compiler/passes/expression.h"
#include "compiler/passes/letrec.h"

// The passes between the expander and the code generator. Each may modify its input.

namespace alate {

/// Recomputes Variable::reference_count for the variables that `expression` binds.
void count_references(Expression& expression);

/// Hides from find_atomic_updates each update whose other operands may depend on its cell, as in
/// (set! x (+ x (* x rate))), so that it becomes a checked store.
/// If `may_be_redefined`, the Expression::name of each other one that depends on a top-level
/// procedure is that of its update site; see kUpdateSitePrefix.
void exclude_dependent_updates(Arena& arena, Expression& expression, bool may_be_redefined);

/// Returns the atomic update of `store` on a cell that may be shared. `arguments` are those of
/// %cell-combine!.
Expression* make_combination(const ExpressionBuilder& builder, const Expression& store,
                             std::vector<Expression*> arguments);

/// Marks each (set! x (op ... x ...)) as atomic, and replaces the same form on a box with a call
/// of %cell-combine!. It runs first, so that no optimization changes which forms are atomic.
void find_atomic_updates(Arena& arena, Expression& expression);

/// Moves the statements after a conditional escape or raise under its test, if they store to a
/// cell, so that add_store_checks finds the test around them. It runs before inlining, so that the
/// argument checks of lib/ do not count, and needs the reference counts. `setter_values` is null
/// for lib/.
void nest_stores_after_exits(Arena& arena, Expression& expression,
                             const SetterValues* setter_values);
/// Removes the tests that nest_stores_after_exits added for exits in loops and callees.
void remove_guard_markers(Expression& expression);

/// Propagates constants and copies, removes unused bindings, inlines local procedures that are
/// called once, and specializes the higher-order procedures of lib/ for each call site.
Expression* simplify_expression(Arena& arena, Expression* expression);

/// Turns local procedures that are only called in tail position into labels, and the self tail
/// calls of the others into loops. A continuation that is only called in its own frame is a label
/// too.
void convert_tail_calls_to_jumps(Arena& arena, Expression& expression);

/// Puts assigned variables in cells. One stays in a register, and keeps its kLocalAssignment, if
/// neither a closure nor a continuation can capture it. Also runs add_store_checks.
Expression* introduce_cells(Arena& arena, Expression* expression, CodeOrigin origin,
                            const SetterValues& setter_values);

/// Runs the passes that simplify_expression requires, on the output of the expander.
inline void prepare_expression(Arena& arena, Expression& expression) {
  find_atomic_updates(arena, expression);
  redirect_references_to_holders(arena, expression);
  count_references(expression);
}

inline Expression* optimize_expression(Arena& arena, Expression* expression,
                                       CodeOrigin origin = CodeOrigin::kProgram,
                                       const SetterValues& setter_values = {},
                                       bool may_be_redefined = false) {
  if (origin == CodeOrigin::kProgram)
    exclude_dependent_updates(arena, *expression, may_be_redefined);
  prepare_expression(arena, *expression);
  nest_stores_after_exits(arena, *expression,
                          origin == CodeOrigin::kProgram ? &setter_values : nullptr);
  expression = simplify_expression(arena, expression);
  convert_tail_calls_to_jumps(arena, *expression);
  return introduce_cells(arena, expression, origin, setter_values);
}

}  // namespace alate
