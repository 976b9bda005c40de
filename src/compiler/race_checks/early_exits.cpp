// Moves the code after a conditional exit into the branches that do not exit.

#include "compiler/passes/optimizer.h"
#include "compiler/race_checks/exit_guards.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// Returns the cells that `expression` overwrites, if it calls a top-level procedure.
const std::set<CellName>& list_callee_stores(const Expression& expression) {
  static const std::set<CellName> kNoCells;
  const GlobalVariable* callee =
      expression.kind == kCall ? expression.operands[0]->global : nullptr;
  return callee ? callee->parameter_uses.overwritten_cells : kNoCells;
}

bool is_store_or_setter_call(const Expression& expression) {
  return is_non_atomic_store(expression) || !list_callee_stores(expression).empty();
}

/// Code cannot move into a loop or a callee, so it goes under a marker of their guards instead.
class GuardMarking {
 public:
  GuardMarking(Arena& arena, const ExitGuardAnalysis& analysis)
      : arena_(arena), analysis_(analysis) {}

  /// Returns the cells that `expression` stores to, with kUnnamedBox for every box.
  std::set<CellName> rewrite_expression(Expression& expression) {
    check_stack_depth(expression.position);
    std::set<CellName> stored_cells;
    enter_scope(expression);
    const bool is_ordered = expression.kind == kSequence || expression.kind == kLet;
    for (size_t index = expression.operands.size(); index-- > 0;) {
      Expression& operand = *expression.operands[index];
      if (is_ordered && !stored_cells.empty()) add_marker(expression, index, stored_cells);
      // The variables of a kLet are in scope only in its body, where its markers are.
      if (expression.kind == kLet && index < expression.variables.size()) leave_scope(expression);
      stored_cells.merge(rewrite_expression(operand));
      if (expression.kind == kLet) enter_scope(expression);
    }
    leave_scope(expression);
    if (is_non_atomic_store(expression)) {
      stored_cells.insert({expression.variable, expression.global, expression.kind == kCall});
    }
    const std::set<CellName>& callee_stores = list_callee_stores(expression);
    stored_cells.insert(callee_stores.begin(), callee_stores.end());
    return stored_cells;
  }

 private:
  void enter_scope(const Expression& binding) {
    scope_.insert(binding.variables.begin(), binding.variables.end());
  }
  void leave_scope(const Expression& binding) {
    for (const Variable* variable : binding.variables) scope_.erase(variable);
  }

  /// Puts what follows operand `index` of `parent` under the guards of that operand.
  void add_marker(Expression& parent, size_t index, const std::set<CellName>& stored_cells) const {
    std::vector<Expression*>& operands = parent.operands;
    ExitGuardAnalysis::Guards guards = analysis_.find_guards(*operands[index]);
    // A parameter of a local procedure leads to the arguments of its other calls too.
    std::erase_if(guards.outer_variables,
                  [&](const Variable* variable) { return !scope_.contains(variable); });
    const ReadSummary& reads = guards.summary.guard_reads;
    const bool reads_stored_cell =
        reads.has_unknown_callee || std::ranges::any_of(stored_cells, [&](const CellName& cell) {
          return reads.cells.contains(cell);
        });
    if (!guards.is_indirect || (!reads_stored_cell && guards.outer_variables.empty())) return;
    const ExpressionBuilder builder(arena_, parent.position);
    Expression* marker = builder.make_builtin_call(kGuardMarkerName, {});
    if (reads_stored_cell && parent.kind == kLet)
      guards.outer_variables.push_back(parent.variables[index]);
    for (Variable* variable : guards.outer_variables) {
      ++variable->reference_count;
      marker->operands.push_back(builder.make_reference(variable));
    }
    if (parent.kind == kSequence) {
      Expression* rest = builder.make_sequence({operands.begin() + index + 1, operands.end()});
      if (reads_stored_cell) marker->operands.push_back(operands[index]);
      operands.resize(reads_stored_cell ? index : index + 1);
      operands.push_back(rest);
    }
    operands.back() = builder.make_if(marker, operands.back(), builder.make_constant(kUnspecified));
  }

  Arena& arena_;
  const ExitGuardAnalysis& analysis_;
  VariableSet scope_;
};

class ExitNesting {
 public:
  ExitNesting(Arena& arena, const ExitGuardAnalysis& analysis)
      : arena_(arena), analysis_(analysis) {}

  void rewrite_expression(Expression& expression) {
    const bool is_statement_binding = expression.kind == kLet && expression.variables.size() == 1 &&
                                      expression.variables[0]->reference_count == 0 &&
                                      !expression.variables[0]->is_assigned;
    if (expression.kind != kSequence && !is_statement_binding) return;
    std::vector<Expression*>& statements = expression.operands;
    const auto exiting = std::find_if(statements.begin(), statements.end() - 1,
                                      [&](const Expression* part) { return may_exit(*part); });
    if (std::none_of(exiting + 1, statements.end(),
                     [&](const Expression* part) { return may_store(*part); })) {
      return;
    }
    const ExpressionBuilder builder(arena_, expression.position);
    Variable* join = builder.make_variable("join");
    joins_.insert(join);
    append_call(*exiting, join);
    Expression* rest = builder.make_sequence({exiting + 1, statements.end()});
    expression = *builder.make_let({join}, {builder.make_lambda({}, rest)},
                                   builder.make_sequence({statements.begin(), exiting + 1}));
  }

 private:
  bool may_exit(const Expression& statement) const {
    check_stack_depth(statement.position);
    if (statement.kind != kIf && statement.kind != kLet && statement.kind != kSequence)
      return analysis_.is_exit(statement);
    return std::ranges::any_of(statement.operands,
                               [&](const Expression* part) { return may_exit(*part); });
  }

  bool may_store(const Expression& statement) const {
    return contains_expression(statement,
                               [&](const Expression& part) {
                                 return is_store_or_setter_call(part) ||
                                        joins_.contains(part.variable);
                               }) &&
           !(statement.kind == kCall && joins_.contains(statement.operands[0]->variable));
  }

  /// Makes each branch of `statement` that does not exit end with a call of `join`.
  void append_call(Expression*& statement, Variable* join) const {
    if (analysis_.is_exit(*statement)) {
      if (!analysis_.may_return(*statement)) return;
    } else if (may_exit(*statement)) {
      if (statement->kind == kIf) append_call(statement->operands[1], join);
      return append_call(statement->operands.back(), join);
    }
    const ExpressionBuilder builder(arena_, statement->position);
    ++join->reference_count;
    statement = builder.make_sequence({statement, builder.make_call(builder.make_reference(join))});
  }

  Arena& arena_;
  const ExitGuardAnalysis& analysis_;
  VariableSet joins_;  ///< Each is bound to a thunk of the statements after an exit.
};

}  // namespace

void nest_stores_after_exits(Arena& arena, Expression& expression) {
  if (!contains_expression(expression, is_store_or_setter_call)) return;
  const ExitGuardAnalysis analysis(expression);
  GuardMarking(arena, analysis).rewrite_expression(expression);
  ExitNesting nesting(arena, analysis);
  visit_expressions(expression, [&](Expression& part) { nesting.rewrite_expression(part); });
}

void remove_guard_markers(Expression& expression) {
  visit_expressions(expression, [](Expression& branch) {
    if (branch.kind != kIf || get_called_builtin_name(*branch.operands[0]) != kGuardMarkerName)
      return;
    std::vector<Expression*> statements;
    std::ranges::copy_if(branch.operands[0]->get_arguments(), std::back_inserter(statements),
                         [](const Expression* part) { return part->kind != kLocalReference; });
    statements.push_back(branch.operands[1]);
    branch.kind = kSequence;
    branch.operands = std::move(statements);
  });
}

}  // namespace alate
