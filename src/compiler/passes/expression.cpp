#include "compiler/passes/expression.h"

#include <unordered_map>

#include "compiler/top_level/builtin_library.h"

namespace alate {
namespace {

std::string format_variables(const Expression& expression) {
  std::string text;
  for (const Variable* variable : expression.variables) {
    if (!text.empty()) text += ' ';
    if (expression.has_rest && variable == expression.variables.back()) text += ". ";
    text += variable->name;
  }
  return " (" + text + ")";
}

/// Returns what precedes the operands of a compound `expression`.
std::string format_head(const Expression& expression) {
  using enum ExpressionKind;
  switch (expression.kind) {
    // clang-format off
    case kLocalAssignment: return "set! " + std::string(expression.variable->name);
    case kGlobalAssignment: return "set! " + expression.global->name;
    case kLocalCell: return "cell " + std::string(expression.variable->name);
    case kGlobalCell: return "cell " + expression.global->name;
    case kGlobalDefinition: return "define " + expression.global->name;
    case kIf: return "if";
    case kSequence: return "begin";
    case kLambda: return "lambda" + format_variables(expression);
    case kCaseLambda: return "case-lambda";
    case kLet: return "let" + format_variables(expression);
    case kFix: return "fix" + format_variables(expression);
    case kLabels: return "labels" + format_variables(expression);
    case kJump: return "jump " + std::string(expression.variable->name);
    default: return "";
      // clang-format on
  }
}

}  // namespace

std::string format_expression(const Expression& expression) {
  using enum ExpressionKind;
  if (expression.kind == kLiteral) return format_syntax(*expression.datum);
  if (expression.kind == kBuiltin) return expression.builtin->name;
  if (expression.kind == kLocalReference) return std::string(expression.variable->name);
  if (expression.kind == kGlobalReference) return expression.global->name;
  std::string text = format_head(expression);
  for (const Expression* operand : expression.operands) {
    text += (text.empty() ? "" : " ") + format_expression(*operand);
  }
  return "(" + text + ")";
}

Expression* clone_expression(Arena& arena, const Expression& expression,
                             std::optional<SourcePosition> position) {
  std::unordered_map<const Variable*, Variable*> copies;
  Expression* root = arena.create(expression);
  visit_expressions(*root, [&](Expression& part) {
    if (position) part.position = *position;
    // No form binds a variable that has a holder.
    if (part.variable != nullptr && copies.contains(part.variable->holder) &&
        !copies.contains(part.variable)) {
      Variable* copy = copies[part.variable] = arena.create(*part.variable);
      copy->holder = copies.at(copy->holder);
    }
    if (copies.contains(part.variable)) part.variable = copies[part.variable];
    for (Variable*& variable : part.variables) {
      Variable*& copy = copies[variable];
      variable = copy = arena.create(*variable);
    }
    for (Expression*& operand : part.operands) operand = arena.create(*operand);
  });
  return root;
}

Expression* find_result(Expression* expression) {
  while (expression->kind == ExpressionKind::kLet || expression->kind == ExpressionKind::kFix)
    expression = expression->get_body();
  return expression;
}

std::string_view get_called_builtin_name(const Expression& expression) {
  if (expression.kind != ExpressionKind::kCall) return {};
  const Expression& procedure = *expression.operands[0];
  return procedure.kind == ExpressionKind::kBuiltin ? procedure.builtin->name : std::string_view();
}

Expression* ExpressionBuilder::make_expression(ExpressionKind kind, Operands operands) const {
  return arena_.create(Expression{kind, position_, std::move(operands)});
}

Variable* ExpressionBuilder::make_variable(std::string_view name) const {
  return arena_.create(Variable{name});
}

Expression* ExpressionBuilder::make_literal(const Syntax& datum) const {
  if (datum.is_proper_list() && datum.items.empty()) return make_constant(kNull);
  Expression* literal = make_expression(ExpressionKind::kLiteral);
  literal->datum = &datum;
  return literal;
}

Expression* ExpressionBuilder::make_constant(Value value) const {
  return make_literal(*arena_.create(Syntax{.kind = SyntaxKind::kValue, .value = value}));
}

Expression* ExpressionBuilder::make_integer(size_t integer) const {
  return make_constant(Value::from_fixnum(static_cast<int64_t>(integer)));
}

Expression* ExpressionBuilder::make_symbol(std::string_view name) const {
  return make_literal(*arena_.create(Syntax{.kind = SyntaxKind::kIdentifier, .text = name}));
}

Expression* ExpressionBuilder::make_builtin(BuiltinDefinition& builtin) const {
  Expression* reference = make_expression(ExpressionKind::kBuiltin);
  reference->builtin = &builtin;
  return reference;
}

Expression* ExpressionBuilder::make_reference(Variable* variable) const {
  Expression* reference = make_expression(ExpressionKind::kLocalReference);
  reference->variable = variable;
  return reference;
}

Expression* ExpressionBuilder::make_if(Expression* test, Expression* consequent,
                                       Expression* alternative) const {
  return make_expression(ExpressionKind::kIf, {test, consequent, alternative});
}

Expression* ExpressionBuilder::make_sequence(Operands expressions) const {
  if (expressions.empty()) return make_constant(kUnspecified);
  if (expressions.size() == 1) return expressions[0];
  return make_expression(ExpressionKind::kSequence, std::move(expressions));
}

Expression* ExpressionBuilder::make_call(Expression* procedure, Operands arguments) const {
  arguments.insert(arguments.begin(), procedure);
  return make_expression(ExpressionKind::kCall, std::move(arguments));
}

Expression* ExpressionBuilder::make_builtin_call(std::string_view name, Operands arguments) const {
  return make_call(make_builtin(get_builtin_definition(name)), std::move(arguments));
}

Expression* ExpressionBuilder::make_call_on(std::string_view builtin_name,
                                            const std::vector<Variable*>& arguments) const {
  Expression* call = make_builtin_call(builtin_name, {});
  for (Variable* argument : arguments) call->operands.push_back(make_reference(argument));
  return call;
}

Variable* ExpressionBuilder::append_binding(Expression& binding, std::string_view name,
                                            Expression* value) const {
  binding.operands.push_back(value);
  return binding.variables.emplace_back(make_variable(name));
}

Expression* ExpressionBuilder::make_lambda(std::vector<Variable*> parameters, Expression* body,
                                           bool has_rest) const {
  Expression* lambda = make_expression(ExpressionKind::kLambda, {body});
  lambda->variables = std::move(parameters);
  lambda->has_rest = has_rest;
  return lambda;
}

Expression* ExpressionBuilder::make_let(std::vector<Variable*> variables, Operands initializers,
                                        Expression* body, ExpressionKind kind) const {
  if (variables.empty()) return body;
  initializers.push_back(body);
  Expression* binding = make_expression(kind, std::move(initializers));
  binding->variables = std::move(variables);
  return binding;
}

}  // namespace alate
