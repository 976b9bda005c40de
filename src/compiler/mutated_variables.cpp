// Makes the dependence of a value on its mutations visible as a dependence between variables.

#include "compiler/builtin_library.h"
#include "compiler/checked_stores.h"

namespace alate {
namespace {

using enum ExpressionKind;

/// Returns the constant variable whose data `call` mutates, judging by the callee's name.
Variable* find_mutated_variable(const Expression& call) {
  if (call.kind != kCall || call.operands.size() < 2 || call.operands[1]->kind != kLocalReference)
    return nullptr;
  const Expression& callee = *call.operands[0];
  std::string_view name = get_called_builtin_name(call);
  if (callee.global) name = callee.global->name;
  if (callee.variable) name = callee.variable->name;
  const bool is_cell_operation =
      name.starts_with("box-") || name.ends_with("-box!") || name == "%cell-combine!";
  Variable* variable = call.operands[1]->variable;
  return name.ends_with('!') && !is_cell_operation && !variable->is_assigned && !variable->is_holder
             ? variable
             : nullptr;
}

/// Returns the variables from outside `statement` whose data it mutates.
std::vector<Variable*> list_mutated_variables(Expression& statement) {
  std::vector<Variable*> variables;
  VariableSet excluded{nullptr};
  visit_expressions(statement, [&](const Expression& part) {
    excluded.insert(part.variables.begin(), part.variables.end());
    if (Variable* variable = find_mutated_variable(part); excluded.insert(variable).second)
      variables.push_back(variable);
  });
  return variables;
}

/// Returns (let ((result statement)) (let ((alias (begin result variable)) ...) rest ...)), or
/// nullptr if `rest` uses none of the variables that `statement` mutates.
Expression* try_bind_aliases(Arena& arena, Expression& statement, std::span<Expression*> rest) {
  const ExpressionBuilder builder(arena, statement.position);
  Variable* result = builder.make_variable("result");
  std::vector<Variable*> aliases;
  std::vector<Expression*> values;
  for (Variable* variable : list_mutated_variables(statement)) {
    Variable* alias = builder.make_variable(variable->name);
    for (Expression* later_statement : rest) {
      visit_expressions(*later_statement, [&](Expression& part) {
        if (part.variable != variable) return;
        part.variable = alias;
        ++alias->reference_count;
      });
    }
    if (alias->reference_count == 0) continue;
    aliases.push_back(alias);
    values.push_back(builder.make_expression(
        kSequence, {builder.make_reference(result), builder.make_reference(variable)}));
  }
  if (aliases.empty()) return nullptr;
  return builder.make_let(
      {result}, {&statement},
      builder.make_let(aliases, values, builder.make_sequence({rest.begin(), rest.end()})));
}

}  // namespace

void rebind_mutated_variables(Arena& arena, Expression& root, const VariableSet& cells) {
  const auto has_store = [&](const Expression* statement) {
    return contains_expression(*statement, [&](const Expression& part) {
      return is_non_atomic_store(part) && (!part.variable || cells.contains(part.variable));
    });
  };
  if (!has_store(&root)) return;
  visit_expressions(root, [&](Expression& sequence) {
    if (sequence.kind != kSequence) return;
    std::vector<Expression*>& statements = sequence.operands;
    const size_t end_index =
        statements.rend() - std::find_if(statements.rbegin(), statements.rend(), has_store);
    for (size_t index = 0; index + 1 < end_index; ++index) {
      if (Expression* binding = try_bind_aliases(arena, *statements[index],
                                                 std::span(statements).subspan(index + 1))) {
        statements.resize(index);
        return statements.push_back(binding);
      }
    }
  });
}

}  // namespace alate
