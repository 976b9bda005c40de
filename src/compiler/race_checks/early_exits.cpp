// Moves the code after a conditional exit into the branches that do not exit.

#include "compiler/passes/optimizer.h"
#include "compiler/race_checks/exit_guards.h"
#include "compiler/race_checks/message_reads.h"

namespace alate {
namespace {

using enum ExpressionKind;

class ExitNesting {
 public:
  ExitNesting(Arena& arena, Expression& root, const SetterValues* setter_values)
      : arena_(arena),
        analysis_(root),
        parameter_uses_(setter_values ? ParameterUseAnalysis(root) : ParameterUseAnalysis()) {
    if (setter_values)
      add_pinned_cells(root, parameter_uses_.list_pinned_cells(root, *setter_values));
  }

  /// Code cannot move into a loop or a callee, so it goes under a marker of their guards instead.
  /// Returns the cells that `expression` stores to, with kUnnamedBox for every box.
  std::set<CellName> add_markers(Expression& expression) {
    check_stack_depth(expression.position);
    std::set<CellName> stored_cells;
    enter_scope(expression);
    const bool is_ordered = expression.kind == kSequence || expression.kind == kLet;
    for (size_t index = expression.operands.size(); index-- > 0;) {
      Expression& operand = *expression.operands[index];
      if (is_ordered && !stored_cells.empty()) add_marker(expression, index, stored_cells);
      // The variables of a kLet are in scope only in its body, where its markers are.
      if (expression.kind == kLet && index < expression.variables.size()) leave_scope(expression);
      stored_cells.merge(add_markers(operand));
      if (expression.kind == kLet) enter_scope(expression);
    }
    leave_scope(expression);
    stored_cells.merge(list_stored_cells(expression));
    return stored_cells;
  }

  void nest_statements(Expression& expression) {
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
  /// Adds those of `cells` that are local, or that code of `root` reads by name.
  void add_pinned_cells(Expression& root, const std::set<CellName>& cells) {
    if (cells.empty()) return;
    std::ranges::copy_if(cells, std::inserter(pinned_cells_, pinned_cells_.end()),
                         &CellName::variable);
    const NamedReadAnalysis named_reads(root);
    visit_expressions(root, [&](const Expression& part) {
      if (&part != &root && !part.is_lambda()) return;
      const Expression& body = part.is_lambda() ? part.get_body() : part;
      for (const CellName& cell : named_reads.summarize_evaluation(body).cells) {
        if (const CellName name = cell.is_box ? kUnnamedBox : cell; cells.contains(name))
          pinned_cells_.insert(name);
      }
    });
  }

  /// Returns the cells that `expression` itself may store to, with kUnnamedBox for every box. A
  /// call that may reach a procedure value counts for `pinned_cells_`.
  std::set<CellName> list_stored_cells(const Expression& expression) const {
    if (is_non_atomic_store(expression))
      return {{expression.variable, expression.global, expression.kind == kCall}};
    if (expression.kind != kCall) return {};
    std::set<CellName> cells;
    if (!expression.operands[0]->builtin || calls_arguments_synchronously(expression) ||
        find_awaited_call(expression))
      cells = pinned_cells_;
    for (const CellName& cell : parameter_uses_.summarize_call(expression).overwritten_cells)
      cells.insert(cell.is_box ? kUnnamedBox : cell);
    return cells;
  }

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
                                 return !list_stored_cells(part).empty() ||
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
  const ExitGuardAnalysis analysis_;
  VariableSet scope_;
  const ParameterUseAnalysis parameter_uses_;
  std::set<CellName> pinned_cells_;
  VariableSet joins_;  ///< Each is bound to a thunk of the statements after an exit.
};

}  // namespace

void nest_stores_after_exits(Arena& arena, Expression& expression,
                             const SetterValues* setter_values) {
  const auto may_store = [&](const Expression& part) {
    return is_non_atomic_store(part) ||
           (part.global && !part.global->parameter_uses.overwritten_cells.empty());
  };
  if ((!setter_values || setter_values->overwritten_cells.empty()) &&
      !contains_expression(expression, may_store))
    return;
  ExitNesting nesting(arena, expression, setter_values);
  nesting.add_markers(expression);
  visit_expressions(expression, [&](Expression& part) { nesting.nest_statements(part); });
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
