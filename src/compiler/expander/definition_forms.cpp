// Bodies, and the forms that define variables and keywords.

#include "compiler/expander/definition_context.h"
#include "compiler/expander/syntax_rules.h"
#include "compiler/passes/letrec.h"
#include "compiler/top_level/builtin_library.h"

namespace alate {

void DefinitionContext::scan_forms(SyntaxSpan forms) {
  for (const Syntax* form : forms) {
    check_stack_depth(form->position);
    auto [expanded, special_form] = expander_.expand_macros(*form);
    if (special_form && special_form->scan) {
      special_form->scan(*this, *expanded);
    } else {
      add_expression(*expanded);
    }
  }
}

namespace {

/// A lambda or let body, whose definitions mean letrec*.
class BodyContext final : public DefinitionContext {
 public:
  using DefinitionContext::DefinitionContext;

  void add_definition(const Syntax& identifier, DeferredExpression value) override {
    // An expression before a definition initializes an unused variable.
    for (const Syntax* form : std::exchange(trailing_forms_, {})) {
      Variable* variable = get_expander().get_builder(*form).make_variable("_");
      variable->is_discarded = true;
      group_.add_variable(*variable);
      initializers_.emplace_back([this, form] { return get_expander().expand_expression(*form); });
    }
    group_.add_variable(*get_expander().bind_variable(identifier));
    initializers_.push_back(std::move(value));
  }

  void add_keyword(const Syntax& identifier, Denotation transformer) override {
    get_expander().bind_locally(identifier, transformer);
  }

  void add_expression(const Syntax& form) override { trailing_forms_.push_back(&form); }

  Expression* expand_deferred_forms(const ExpressionBuilder& builder) {
    for (const DeferredExpression& expand : initializers_) group_.add_initializer(expand());
    Expression* body = builder.make_sequence(get_expander().expand_expressions(trailing_forms_));
    return lower_letrec(builder, group_, body);
  }

 private:
  RecursiveGroup group_;
  std::vector<DeferredExpression> initializers_;
  std::vector<const Syntax*> trailing_forms_;
};

Expression* expand_procedure(const Expander& expander, const Syntax& header, const Syntax& form) {
  Expression* lambda = expand_lambda(expander, *drop_items(expander.get_arena(), header, 1), form);
  lambda->name = header.items[0]->text;
  return lambda;
}

/// Rewrites (define (header . formals) . body) as (define header (lambda formals . body)).
const Syntax& uncurry_definition(Arena& arena, const Syntax& form) {
  const Syntax* lambda[] = {make_builtin_identifier(arena, "lambda"),
                            drop_items(arena, *form.items[1], 1)};
  const Syntax* definition[] = {
      form.items[0], form.items[1]->items[0],
      make_list_syntax(arena, form.position, lambda, drop_items(arena, form, 2))};
  return *make_list_syntax(arena, form.position, definition);
}

void scan_define(DefinitionContext& context, const Syntax& form) {
  Expander expander = context.get_expander();
  const Syntax& target = *form.items[1];
  if (target.is_pair() && target.items[0]->is_pair()) {
    check_stack_depth(form.position);
    return scan_define(context, uncurry_definition(expander.get_arena(), form));
  }
  if (target.is_pair()) {
    context.add_definition(require_identifier(*target.items[0]),
                           [&, expander] { return expand_procedure(expander, target, form); });
    return;
  }
  require_list(form, "(define name expression)", 3, 3);
  context.add_definition(require_identifier(target), [&, expander] {
    return expander.expand_initializer(target, *form.items[2]);
  });
}

void scan_define_values(DefinitionContext& context, const Syntax& form) {
  Expander expander = context.get_expander();
  ExpressionBuilder builder = expander.get_builder(form);
  const Syntax& formals = *form.items[1];
  const Syntax* rest = formals.is_list() ? formals.tail : &formals;
  std::vector<const Syntax*> identifiers(formals.items.begin(), formals.items.end());
  if (rest) identifiers.push_back(rest);

  // All uses at top level share one temporary variable, so that old values are not retained.
  Syntax temporary = make_identifier("%defined-values");
  temporary.position = form.position;
  const Syntax* values = expander.get_arena().create(temporary);
  if (!context.get_top_level()) {
    values = make_alias(expander.get_arena(), *values, expander.get_scope(), form.position);
  }
  context.add_definition(*values, [=, &form] {
    std::vector<Variable*> parameters;
    std::vector<Expression*> elements;
    for (const Syntax* identifier : identifiers) {
      parameters.push_back(builder.make_variable(identifier->text));
      elements.push_back(builder.make_reference(parameters.back()));
    }
    Expression* producer = builder.make_lambda({}, expander.expand_expression(*form.items[2]));
    Expression* consumer =
        builder.make_lambda(parameters, builder.make_builtin_call("vector", elements), rest);
    consumer->name = "define-values";
    return builder.make_builtin_call("call-with-values", {producer, consumer});
  });
  for (size_t index = 0; index < identifiers.size(); ++index) {
    context.add_definition(require_identifier(*identifiers[index]), [=] {
      return builder.make_builtin_call(
          "vector-ref", {expander.expand_expression(*values), builder.make_integer(index)});
    });
  }
}

void scan_define_syntax(DefinitionContext& context, const Syntax& form) {
  context.add_keyword(require_identifier(*form.items[1]),
                      make_transformer(context.get_expander(), *form.items[2]));
}

constexpr SpecialForm kDefinitionForms[] = {
    {.signature = "(define name expression)",
     .summary = "Makes a new binding. (define (name parameter ...) body ...) defines a procedure.",
     .min_operand_count = 2,
     .scan = scan_define},
    {.signature = "(define-values formals expression)",
     .summary = "Defines the variables in `formals` as the values of `expression`.",
     .min_operand_count = 2,
     .max_operand_count = 2,
     .scan = scan_define_values},
    {.signature = "(define-syntax keyword (syntax-rules (literal ...) rule ...))",
     .summary = "Defines a hygienic macro.",
     .min_operand_count = 2,
     .max_operand_count = 2,
     .scan = scan_define_syntax},
    {.signature = "(syntax-rules [ellipsis] (literal ...) (pattern template) ...)",
     .summary = "Specifies a macro that rewrites a form by the first `pattern` that matches it."},
};

}  // namespace

std::span<const SpecialForm> get_definition_forms() { return kDefinitionForms; }

Expression* Expander::expand_body(const Syntax& form, size_t start) const {
  if (form.items.size() <= start) throw_syntax_error(form, "the body is empty");
  BodyContext context(enter_scope());
  context.scan_forms(form.items.subspan(start));
  return context.expand_deferred_forms(get_builder(form));
}

Denotation make_transformer(const Expander& expander, const Syntax& specification) {
  Arena& arena = expander.get_arena();
  auto [expanded, special_form] = expander.expand_macros(specification);
  if (special_form && special_form->get_name() == "syntax-rules") {
    const SyntaxRules* macro = arena.create(SyntaxRules(*expanded, expander.get_scope(), arena));
    return macro;
  }
  if (expanded->is_identifier()) {
    Denotation denotation = resolve_identifier(*expanded, expander.get_scope()).denotation;
    if (const auto* macro = get_denoted<const SyntaxRules>(denotation)) {
      arena.retain(macro->get_arena());
    }
    if (is_keyword_denotation(denotation)) return denotation;
  }
  throw_syntax_error(specification, "expected (syntax-rules (literal ...) rule ...)");
}

}  // namespace alate
