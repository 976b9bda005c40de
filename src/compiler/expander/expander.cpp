#include "compiler/expander/expander.h"

#include "compiler/expander/syntax_rules.h"
#include "compiler/passes/letrec.h"
#include "compiler/top_level/builtin_library.h"

namespace alate {

const Syntax& require_identifier(const Syntax& syntax) {
  if (!syntax.is_identifier()) throw_syntax_error(syntax, "expected an identifier");
  return syntax;
}

SyntaxSpan require_list(const Syntax& syntax, std::string_view expected_shape, size_t min_length,
                        size_t max_length) {
  size_t length = syntax.items.size();
  if (!syntax.is_proper_list() || length < min_length || length > max_length) {
    throw_syntax_error(syntax, "expected " + std::string(expected_shape));
  }
  return syntax.items;
}

std::pair<const Syntax*, const SpecialForm*> Expander::expand_macros(const Syntax& form) const {
  const Syntax* current = &form;
  while (current->is_pair() && current->items[0]->is_identifier()) {
    Denotation head = resolve_identifier(*current->items[0], *scope_).denotation;
    if (const auto* special_form = get_denoted<const SpecialForm>(head)) {
      size_t operand_count = current->items.size() - 1;
      if (current->tail || operand_count < special_form->min_operand_count ||
          operand_count > special_form->max_operand_count) {
        throw_syntax_error(*current, "expected " + std::string(special_form->signature));
      }
      return {current, special_form};
    }
    const auto* macro = get_denoted<const SyntaxRules>(head);
    if (!macro) break;
    // The copy makes every step allocate, so the size limit also ends a loop of expansions.
    current = macro->expand_form(*arena_->create(*current), *scope_, *arena_);
    check_expansion_size(*arena_, form.position);
  }
  return {current, nullptr};
}

Expression* Expander::expand_expression(const Syntax& form) const {
  check_stack_depth(form.position);
  check_expansion_size(*arena_, form.position);
  auto [expanded, special_form] = expand_macros(form);
  if (special_form) {
    if (special_form->expand) return special_form->expand(*this, *expanded);
    throw_syntax_error(*expanded, special_form->scan
                                      ? "a definition is not allowed in an expression"
                                      : "auxiliary syntax is not allowed in an expression");
  }
  if (expanded->is_identifier()) return expand_reference(*expanded);
  if (expanded->kind == SyntaxKind::kBackReference) {
    throw_syntax_error(form.position, "a circular datum is allowed only inside a literal");
  }
  if (!expanded->is_list()) return get_builder(*expanded).make_literal(*expanded);
  SyntaxSpan items = require_list(*expanded, "(procedure argument ...) or a quoted list", 1);
  return get_builder(*expanded).make_expression(ExpressionKind::kCall, expand_expressions(items));
}

std::vector<Expression*> Expander::expand_expressions(SyntaxSpan forms) const {
  std::vector<Expression*> expressions;
  expressions.reserve(forms.size());
  for (const Syntax* form : forms) expressions.push_back(expand_expression(*form));
  return expressions;
}

Expression* Expander::expand_initializer(const Syntax& identifier, const Syntax& form) const {
  Expression* value = expand_expression(form);
  if (value->kind == ExpressionKind::kCaseLambda) {
    for (Expression* clause : value->operands) clause->name = identifier.text;
  }
  value->name = identifier.text;
  return value;
}

Denotation Expander::resolve_variable(const Syntax& identifier) const {
  Resolution resolution = resolve_identifier(identifier, *scope_);
  if (!is_bound(resolution.denotation)) {
    return resolution.scope->resolve_unbound_identifier(*resolution.identifier);
  }
  if (is_keyword_denotation(resolution.denotation)) {
    throw_syntax_error(identifier, "a syntactic keyword is not a variable");
  }
  auto* variable = get_denoted<Variable>(resolution.denotation);
  if (variable && variable->group) variable->group->add_dependency(*variable);
  return resolution.denotation;
}

Expression* Expander::expand_reference(const Syntax& identifier) const {
  ExpressionBuilder builder = get_builder(identifier);
  Denotation denotation = resolve_variable(identifier);
  if (auto* variable = get_denoted<Variable>(denotation)) return builder.make_reference(variable);
  Expression* reference = nullptr;
  if (auto* builtin = get_denoted<BuiltinDefinition>(denotation)) {
    reference = builder.make_builtin(*builtin);
  } else {
    reference = builder.make_expression(ExpressionKind::kGlobalReference);
    reference->global = std::get<GlobalVariable*>(denotation);
  }
  const Resolution resolution = resolve_identifier(identifier, *scope_);
  reference->name_scope = resolution.scope;
  reference->forwarder = resolution.scope->find_forwarder(*resolution.identifier);
  return reference;
}

Expander Expander::enter_scope() const { return {*arena_, *arena_->create(LocalScope(scope_))}; }

void Expander::bind_locally(const Syntax& identifier, Denotation denotation) const {
  if (is_bound(scope_->find_denotation(require_identifier(identifier)))) {
    throw_syntax_error(identifier, "duplicate binding in one scope");
  }
  static_cast<LocalScope*>(scope_)->bind_identifier(identifier, denotation);
}

Variable* Expander::bind_variable(const Syntax& identifier) const {
  Variable* variable = get_builder(identifier).make_variable(identifier.text);
  bind_locally(identifier, variable);
  return variable;
}

}  // namespace alate
