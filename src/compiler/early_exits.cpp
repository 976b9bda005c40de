// Moves the code after a conditional exit into the branches that do not exit.

#include "compiler/optimizer.h"
#include "compiler/read_dependence.h"

namespace alate {
namespace {

using enum ExpressionKind;

class ExitNesting {
 public:
  explicit ExitNesting(Arena& arena) : arena_(arena) {}

  void rewrite_expression(Expression& expression) {
    add_continuation(expression);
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
  void add_continuation(const Expression& call) {
    const std::string_view name = get_called_builtin_name(call);
    if (name != "call/cc" && name != "call-with-current-continuation") return;
    const Expression& receiver = *call.operands.back();
    if (receiver.is_lambda() && receiver.variables.size() == 1 &&
        !receiver.variables[0]->is_assigned) {
      continuations_.insert(receiver.variables[0]);
    }
  }

  bool is_exit(const Expression& expression) const {
    if (expression.kind != kCall) return false;
    const std::string_view name = get_called_builtin_name(expression);
    const Expression& callee = *expression.operands[0];
    return name == "error" || name == "raise" ||
           (callee.kind == kLocalReference && continuations_.contains(callee.variable));
  }

  bool may_exit(const Expression& statement) const {
    check_stack_depth(statement.position);
    if (statement.kind != kIf && statement.kind != kLet && statement.kind != kSequence)
      return is_exit(statement);
    return std::ranges::any_of(statement.operands,
                               [&](const Expression* part) { return may_exit(*part); });
  }

  bool may_store(const Expression& statement) const {
    return contains_expression(statement,
                               [&](const Expression& part) {
                                 return is_non_atomic_store(part) || joins_.contains(part.variable);
                               }) &&
           !(statement.kind == kCall && joins_.contains(statement.operands[0]->variable));
  }

  /// Makes each branch of `statement` that does not exit end with a call of `join`.
  void append_call(Expression*& statement, Variable* join) const {
    if (is_exit(*statement)) return;
    if (may_exit(*statement)) {
      if (statement->kind == kIf) append_call(statement->operands[1], join);
      return append_call(statement->operands.back(), join);
    }
    const ExpressionBuilder builder(arena_, statement->position);
    ++join->reference_count;
    statement = builder.make_sequence({statement, builder.make_call(builder.make_reference(join))});
  }

  Arena& arena_;
  VariableSet continuations_;
  VariableSet joins_;  ///< Each is bound to a thunk of the statements after an exit.
};

}  // namespace

void nest_stores_after_exits(Arena& arena, Expression& expression) {
  ExitNesting nesting(arena);
  visit_expressions(expression, [&](Expression& part) { nesting.rewrite_expression(part); });
}

}  // namespace alate
