// Makes the dependence of a value on its mutations visible as a dependence between variables.

#include "compiler/race_checks/checked_stores.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/library_index.h"

namespace alate {
namespace {

using enum ExpressionKind;

bool is_box_operation(std::string_view name) {
  return name.starts_with("box-") || name.ends_with("-box!") || name == "unbox" ||
         name.starts_with("%cell-combine") || name == "%filter-cell";
}

/// If `expression` calls a built-in accessor, returns the operand that its value is a part of.
const Expression* find_container(const Expression& expression) {
  const std::string_view name = remove_clause_index(get_called_builtin_name(expression));
  const bool is_pair_accessor = name.size() > 2 && name.starts_with('c') && name.ends_with('r') &&
                                name.find_first_not_of("ad", 1) == name.size() - 1;
  const bool is_search = name == "assq" || name == "assv" || name == "assoc";
  if (!is_pair_accessor && !is_search && name.find("-ref") == std::string_view::npos)
    return nullptr;
  const size_t index = is_search ? 2 : 1;
  return index < expression.operands.size() ? expression.operands[index] : nullptr;
}

class MutationAnalysis {
 public:
  MutationAnalysis(const Expression& root, CodeOrigin origin)
      : is_program_(origin == CodeOrigin::kProgram) {
    if (is_program_) scan_expression(root, &root);
  }

  /// Returns the constant variables from outside `statement` whose data it mutates.
  std::vector<Variable*> list_mutated_variables(Expression& statement) const {
    std::vector<Variable*> variables;
    VariableSet excluded;
    visit_expressions(statement, [&](const Expression& part) {
      excluded.insert(part.variables.begin(), part.variables.end());
      for (const Expression* data = find_mutated_operand(part); data; data = find_origin(*data)) {
        if (data->kind == kLocalReference && !data->variable->is_assigned &&
            !data->variable->is_holder && excluded.insert(data->variable).second)
          variables.push_back(data->variable);
      }
    });
    return variables;
  }

  /// Returns the variable of the source code that `variable` is an alias of, or else `variable`.
  const Variable* get_original(const Variable* variable) const {
    return originals_.contains(variable) ? originals_.at(variable) : variable;
  }
  void add_alias(const Variable* alias, const Variable* variable) {
    originals_[alias] = get_original(variable);
  }

 private:
  void scan_expression(const Expression& expression, const Expression* procedure) {
    check_stack_depth(expression.position);
    private_boxes_.erase(expression.variable);
    for (size_t index = 0; expression.kind == kLet && index < expression.variables.size();
         ++index) {
      initializers_[expression.variables[index]] = expression.operands[index];
      if (get_called_builtin_name(*expression.operands[index]) == "box")
        private_boxes_[expression.variables[index]] = procedure;
    }
    for (const Expression* operand : expression.operands) {
      const auto box = private_boxes_.find(operand->variable);
      if (box != private_boxes_.end() && box->second == procedure &&
          is_box_operation(get_called_builtin_name(expression)) &&
          operand == expression.operands[1])
        continue;
      scan_expression(*operand,
                      operand->is_lambda() && !has_inner_lambdas(expression) ? operand : procedure);
    }
  }

  /// Returns the operand whose data `call` mutates, judging by the callee's name, or nullptr.
  const Expression* find_mutated_operand(const Expression& call) const {
    if (call.kind != kCall || call.operands.size() < 2) return nullptr;
    const Expression& callee = *call.operands[0];
    std::string_view name = get_called_builtin_name(call);
    if (callee.global) name = callee.global->name;
    if (callee.variable) name = callee.variable->name;
    const bool may_be_shared_cell =
        is_box_operation(name) &&
        !private_boxes_.contains(get_original(call.operands[1]->variable));
    return name.ends_with('!') && !may_be_shared_cell ? call.operands[1] : nullptr;
  }

  /// Returns the expression whose value is or contains that of `data`, or nullptr.
  const Expression* find_origin(const Expression& data) const {
    if (data.kind != kLocalReference) return is_program_ ? find_container(data) : nullptr;
    const auto initializer = initializers_.find(get_original(data.variable));
    return initializer == initializers_.end() ? nullptr : initializer->second;
  }

  const bool is_program_;
  std::unordered_map<const Variable*, const Expression*> initializers_;
  std::unordered_map<const Variable*, const Variable*> originals_;
  /// The procedure of each box that cannot be sent, since only box operations there use it.
  std::unordered_map<const Variable*, const Expression*> private_boxes_;
};

/// Returns (let ((result statement)) (let ((alias (begin result variable)) ...) rest ...)), or
/// nullptr if `rest` uses none of the variables that `statement` mutates.
Expression* try_bind_aliases(Arena& arena, MutationAnalysis& analysis, Expression& statement,
                             std::span<Expression*> rest) {
  const ExpressionBuilder builder(arena, statement.position);
  Variable* result = builder.make_variable("result");
  VariableSet originals;
  std::vector<Variable*> aliases;
  std::vector<Expression*> values;
  for (Variable* variable : analysis.list_mutated_variables(statement)) {
    const Variable* original = analysis.get_original(variable);
    if (!originals.insert(original).second) continue;
    Variable* alias = builder.make_variable(variable->name);
    for (Expression* later_statement : rest) {
      visit_expressions(*later_statement, [&](Expression& part) {
        if (analysis.get_original(part.variable) != original) return;
        variable = std::exchange(part.variable, alias);  // It may be an earlier alias.
        ++alias->reference_count;
      });
    }
    if (alias->reference_count == 0) continue;
    analysis.add_alias(alias, variable);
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

void rebind_mutated_variables(Arena& arena, Expression& root, const VariableSet& cells,
                              CodeOrigin origin) {
  const auto has_store = [&](const Expression* statement) {
    return contains_expression(*statement, [&](const Expression& part) {
      return is_non_atomic_store(part) && (!part.variable || cells.contains(part.variable));
    });
  };
  if (!has_store(&root)) return;
  MutationAnalysis analysis(root, origin);
  visit_expressions(root, [&](Expression& sequence) {
    if (sequence.kind != kSequence) return;
    std::vector<Expression*>& statements = sequence.operands;
    const size_t end_index =
        statements.rend() - std::find_if(statements.rbegin(), statements.rend(), has_store);
    for (size_t index = 0; index + 1 < end_index; ++index) {
      if (Expression* binding = try_bind_aliases(arena, analysis, *statements[index],
                                                 std::span(statements).subspan(index + 1))) {
        statements.resize(index);
        return statements.push_back(binding);
      }
    }
  });
}

}  // namespace alate
