// lambda and case-lambda.

#include "compiler/expander/expander.h"

namespace alate {
namespace {

const Syntax* get_rest_formal(const Syntax& formals) {
  return formals.is_list() ? formals.tail : &require_identifier(formals);
}

/// Binds the formals after #!optional to the elements of the lambda's rest list.
class OptionalParameters {
 public:
  OptionalParameters(const Expander& expander, const Syntax& formals, Expression& lambda)
      : expander_(expander),
        builder_(expander.get_builder(formals)),
        remaining_(lambda.variables.emplace_back(builder_.make_variable("optional"))),
        body_(&lambda.get_body()),
        max_count_(std::ssize(lambda.variables) - 1) {
    lambda.has_rest = true;
  }

  /// `formal` is `name` or `(name default)`.
  void bind_formal(const Syntax& formal) {
    const Syntax* name = &formal;
    Expression* default_value = builder_.make_constant(kFalse);
    if (!formal.is_identifier()) {
      name = require_list(formal, "(parameter default)", 2, 2)[0];
      default_value = expander_.expand_expression(*formal.items[1]);
    }
    Variable* next = builder_.make_variable("optional");
    *body_ = builder_.make_let(
        {expander_.bind_variable(*name), next},
        {select_part("car", default_value), select_part("cdr", builder_.make_constant(kNull))}, {});
    body_ = &(*body_)->get_body();
    remaining_ = next;
    ++max_count_;
  }

  /// Binds `rest` to the surplus arguments, or rejects them if it is null.
  void set_body(Variable* rest, Expression* body) {
    Expression* surplus = builder_.make_reference(remaining_);
    *body_ = rest ? builder_.make_let({rest}, {surplus}, body)
                  : select_part("%raise-surplus-argument-error", body,
                                {builder_.make_constant(Value::from_fixnum(max_count_))});
  }

 private:
  /// Applies `accessor` to the remaining arguments and `operands`, or evaluates `fallback` if none
  /// remain.
  Expression* select_part(std::string_view accessor, Expression* fallback,
                          std::vector<Expression*> operands = {}) const {
    operands.insert(operands.begin(), builder_.make_reference(remaining_));
    return builder_.make_if(
        builder_.make_builtin_call("pair?", {builder_.make_reference(remaining_)}),
        builder_.make_builtin_call(accessor, operands), fallback);
  }

  Expander expander_;
  ExpressionBuilder builder_;
  Variable* remaining_;
  Expression** body_;
  int64_t max_count_;
};

Expression* expand_case_lambda(const Expander& expander, const Syntax& form) {
  std::vector<Expression*> clauses;
  for (const Syntax* clause : form.items.subspan(1)) {
    const Syntax& formals = *require_list(*clause, "(formals body ...)", 2)[0];
    clauses.push_back(expand_lambda(expander, formals, *clause, 1));
  }
  return expander.get_builder(form).make_expression(ExpressionKind::kCaseLambda, clauses);
}

constexpr SpecialForm kLambdaForms[] = {
    {.signature = "(lambda formals body ...)",
     .summary = "Returns a procedure. Each formal after #!optional is `name`, which defaults to "
                "#f, or `(name default)`.",
     .min_operand_count = 2,
     .expand = [](const Expander& expander,
                  const Syntax& form) { return expand_lambda(expander, *form.items[1], form); }},
    {.signature = "(case-lambda (formals body ...) ...)",
     .summary = "Returns a procedure that runs the first clause that accepts its arguments.",
     .expand = expand_case_lambda},
};

}  // namespace

std::span<const SpecialForm> get_lambda_forms() { return kLambdaForms; }

Expression* expand_lambda(const Expander& expander, const Syntax& formals, const Syntax& form,
                          size_t body_index) {
  Expander inner = expander.enter_scope();
  const Syntax* rest_formal = get_rest_formal(formals);
  Expression* lambda = expander.get_builder(form).make_lambda({}, nullptr, rest_formal);
  std::optional<OptionalParameters> optional_parameters;
  for (const Syntax* formal : formals.items) {
    if (optional_parameters) {
      optional_parameters->bind_formal(*formal);
    } else if (formal->is_named("#!optional")) {
      optional_parameters.emplace(inner, formals, *lambda);
    } else {
      lambda->variables.push_back(inner.bind_variable(*formal));
    }
  }
  Variable* rest = rest_formal ? inner.bind_variable(*rest_formal) : nullptr;
  Expression* body = inner.expand_body(form, body_index);
  if (optional_parameters) {
    optional_parameters->set_body(rest, body);
  } else {
    if (rest) lambda->variables.push_back(rest);
    lambda->get_body() = body;
  }
  return lambda;
}

}  // namespace alate
