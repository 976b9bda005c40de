#include "compiler/passes/optimizer.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/library_index.h"

namespace alate {
namespace {

using enum ExpressionKind;
using Arguments = std::span<Expression* const>;

/// Limits, in expressions, on a procedure of lib/ that is inlined: any one, and a higher-order one.
constexpr size_t kMaxInlinedSize = 16;
constexpr size_t kMaxSpecializedSize = 120;
constexpr size_t kMaxInlineDepth = 16;
/// A call with more arguments is not rewritten as nested binary calls.
constexpr size_t kMaxChainLength = 16;

/// Returns whether `expression` is a literal that `eq?` compares as `equal?` does.
bool is_atomic_literal(const Expression* expression) {
  return expression->is_immediate() ||
         (expression->kind == kLiteral && expression->datum->is_identifier());
}

/// Whether `eqv?` is `eq?` for `expression`. Inside `gradient`, an object can equal a float.
bool is_identity_literal(const Expression* expression) {
  return is_atomic_literal(expression) &&
         !(expression->is_immediate() && expression->datum->value.is_immediate_float());
}

/// Returns whether a copy of `expression` may replace each reference to a variable bound to it.
bool is_substitutable(const Expression& expression) {
  return is_atomic_literal(&expression) || expression.kind == kBuiltin ||
         (expression.kind == kLocalReference && !expression.variable->is_assigned);
}

bool has_no_effect(const Expression* expression) {
  const ExpressionKind kind = expression->kind;
  return kind == kLiteral || kind == kBuiltin || kind == kLocalReference || kind == kLambda;
}

bool accepts_arguments(size_t required_count, bool has_rest, size_t argument_count) {
  return has_rest ? argument_count >= required_count : argument_count == required_count;
}

bool is_applicable_lambda(const Expression& procedure, size_t argument_count) {
  return procedure.is_lambda() && accepts_arguments(procedure.variables.size() - procedure.has_rest,
                                                    procedure.has_rest, argument_count);
}

/// Simplifies each expression once. Invariant: reference_count is never below the true count.
class Simplifier {
 public:
  explicit Simplifier(Arena& arena) : arena_(arena) {}

  Expression* simplify(Expression* expression) {
    check_stack_depth(expression->position);
    switch (expression->kind) {
      // clang-format off
      case kBuiltin: return simplify_builtin(expression);
      case kLocalReference: return simplify_reference(expression);
      case kIf: return simplify_if(expression);
      case kSequence: return simplify_sequence(expression);
      case kCall: return simplify_call(expression);
      case kLet: return simplify_let(expression);
      // clang-format on
      default:
        for (Expression*& operand : expression->operands) operand = simplify(operand);
        return expression;
    }
  }

 private:
  ExpressionBuilder get_builder(const Expression* expression) const {
    return {arena_, expression->position};
  }

  /// Returns a fresh copy of the value of `definition`, located at `site`.
  Expression* instantiate_definition(BuiltinDefinition& definition, const Expression* site) {
    check_expansion_size(arena_, site->position);
    return clone_expression(arena_, get_inlinable_value(definition), site->position);
  }

  /// A variable of lib/ that is not a procedure stands for the expression that defines it.
  Expression* simplify_builtin(Expression* reference) {
    if (!reference->builtin->form) return reference;
    if (is_procedure_kind(get_definition_info(*reference->builtin).kind)) return reference;
    return simplify(instantiate_definition(*reference->builtin, reference));
  }

  Expression* simplify_reference(Expression* reference) {
    const Variable& variable = *reference->variable;
    if (!variable.known_value || variable.known_value->is_lambda()) return reference;
    Expression* copy = arena_.create(*variable.known_value);
    copy->position = reference->position;
    return copy;
  }

  Expression* simplify_if(Expression* branch) {
    std::vector<Expression*>& operands = branch->operands;
    operands[0] = simplify(operands[0]);
    while (get_called_builtin_name(*operands[0]) == "not" && operands[0]->operands.size() == 2) {
      operands[0] = operands[0]->operands[1];
      std::swap(operands[1], operands[2]);
    }
    if (operands[0]->is_immediate()) {
      return simplify(operands[operands[0]->datum->value.is_false() ? 2 : 1]);
    }
    operands[1] = simplify(operands[1]);
    operands[2] = simplify(operands[2]);
    return branch;
  }

  Expression* simplify_sequence(Expression* sequence) {
    std::vector<Expression*> operands;
    for (Expression* operand : sequence->operands) {
      if (!operands.empty() && has_no_effect(operands.back())) operands.pop_back();
      operands.push_back(simplify(operand));
    }
    return get_builder(sequence).make_sequence(std::move(operands));
  }

  Expression* simplify_let(Expression* binding) {
    const size_t count = binding->variables.size();
    for (size_t index = 0; index < count; ++index) {
      simplify_initializer(*binding->variables[index], binding->operands[index]);
    }
    Expression* body = simplify(binding->get_body());
    std::vector<Variable*> variables;
    std::vector<Expression*> initializers;
    for (size_t index = 0; index < count; ++index) {
      Variable* variable = binding->variables[index];
      Expression* initializer = binding->operands[index];
      const bool is_deferred = std::exchange(variable->known_value, nullptr);
      if (is_deferred && !initializer->is_lambda()) continue;
      if (variable->reference_count == 0 && has_no_effect(initializer)) continue;
      variables.push_back(variable);
      initializers.push_back(is_deferred ? simplify(initializer) : initializer);
    }
    return get_builder(binding).make_let(std::move(variables), std::move(initializers), body);
  }

  /// A lambda with at most one reference is left for its call site to simplify.
  void simplify_initializer(Variable& variable, Expression*& initializer) {
    if (!variable.is_assigned && initializer->is_lambda() && variable.reference_count <= 1) {
      variable.known_value = initializer;
      return;
    }
    initializer = simplify(initializer);
    if (variable.is_assigned || !is_substitutable(*initializer)) return;
    variable.known_value = initializer;
    if (Variable* source = initializer->variable) {
      source->reference_count += std::max(variable.reference_count, 1U) - 1;
    }
  }

  Expression* simplify_call(Expression* call) {
    Expression*& procedure = call->operands[0];
    const size_t argument_count = call->operands.size() - 1;
    if (is_applicable_lambda(*procedure, argument_count)) return inline_lambda(*procedure, call);
    procedure = simplify(procedure);
    if (procedure->kind == kLocalReference) {
      Variable& variable = *procedure->variable;
      if (variable.known_value && variable.reference_count == 1 &&
          is_applicable_lambda(*variable.known_value, argument_count)) {
        variable.reference_count = 0;
        return inline_lambda(*variable.known_value, call);
      }
    }
    if (procedure->kind == kBuiltin && procedure->builtin->form) {
      if (Expression* inlined = inline_library_call(call)) return inlined;
    }
    for (Expression*& argument : std::span(call->operands).subspan(1))
      argument = simplify(argument);
    return rewrite_native_call(call);
  }

  Expression* inline_lambda(Expression& lambda, const Expression* call) {
    const ExpressionBuilder builder = get_builder(call);
    const auto rest = call->operands.begin() + 1 + lambda.variables.size() - lambda.has_rest;
    std::vector<Expression*> initializers(call->operands.begin() + 1, rest);
    if (lambda.has_rest) {
      initializers.push_back(builder.make_builtin_call("list", {rest, call->operands.end()}));
    }
    return simplify(builder.make_let(lambda.variables, initializers, lambda.get_body()));
  }

  /// Also selects the clause of a case-lambda. Returns nullptr if the call remains a call.
  Expression* inline_library_call(Expression* call) {
    BuiltinDefinition*& definition = call->operands[0]->builtin;
    const Arguments arguments = call->get_arguments();
    if (definition->name == "call-with-values") return inline_call_with_values(call);
    auto is_applicable = [&](BuiltinDefinition* candidate) {
      const LibraryDefinitionInfo& info = get_definition_info(*candidate);
      return info.kind == kLambda &&
             accepts_arguments(info.required_count, info.has_rest, arguments.size());
    };
    const auto& clauses = get_definition_info(*definition).clauses;
    const auto clause = std::ranges::find_if(clauses, is_applicable);
    if (clause != clauses.end()) definition = *clause;
    if (!is_applicable(definition) || !should_inline(*definition)) return nullptr;
    Expression* lambda = instantiate_definition(*definition, call);
    // Backtraces and error messages show the name that the user called.
    const std::string_view outer_name = call->operands[0]->inlined_procedure_name;
    const std::string_view name =
        outer_name.empty() ? remove_clause_index(definition->name) : outer_name;
    visit_expressions(*lambda,
                      [&](Expression& part) { part.name = part.inlined_procedure_name = name; });
    ++inline_depth_;
    Expression* result = inline_lambda(*lambda, call);
    --inline_depth_;
    return result;
  }

  bool should_inline(BuiltinDefinition& definition) const {
    const LibraryDefinitionInfo& info = get_definition_info(definition);
    // The other files use instructions that need a frame of their own, or create closures to send.
    const std::string& file = *definition.form->position.file;
    if (!file.starts_with("lib/data/") && !file.starts_with("lib/srfi/")) return false;
    if (info.is_recursive || info.has_rest || inline_depth_ == kMaxInlineDepth) return false;
    const bool is_higher_order = !info.called_parameter_indexes.empty();
    return info.expression_count <= (is_higher_order ? kMaxSpecializedSize : kMaxInlinedSize);
  }

  Expression* inline_call_with_values(Expression* call) {
    const Arguments arguments = call->get_arguments();
    if (arguments.size() != 2 || !arguments[1]->is_lambda()) return {};
    const ExpressionBuilder builder = get_builder(call);
    if (arguments[1]->has_rest) {
      Expression* list =
          builder.make_builtin_call("%values->list", {builder.make_call(arguments[0])});
      return simplify(builder.make_builtin_call("apply", {arguments[1], list}));
    }
    const std::vector<Variable*>& parameters = arguments[1]->variables;
    if (parameters.empty()) return nullptr;  // No %values-ref would check the count.
    Variable* values = builder.make_variable("values");
    values->reference_count = parameters.size() + 1;
    std::vector<Expression*> elements(parameters.size());
    for (size_t index = 0; index < elements.size(); ++index) {
      elements[index] = builder.make_builtin_call(
          "%values-ref", {builder.make_reference(values), builder.make_integer(elements.size()),
                          builder.make_integer(index)});
    }
    Expression* consumer = builder.make_let(parameters, elements, arguments[1]->get_body());
    return simplify(builder.make_let({values}, {builder.make_call(arguments[0])}, consumer));
  }

  /// Replaces a call, whose operands are simplified, with calls that have instructions.
  Expression* rewrite_native_call(Expression* call) const {
    const std::string_view name = get_called_builtin_name(*call);
    const ExpressionBuilder builder = get_builder(call);
    const Arguments arguments = call->get_arguments();
    if (arguments.size() > kMaxChainLength) return call;
    Expression* result = call;
    if (arguments.size() > 2 && (name == "+" || name == "-" || name == "*" || name == "/")) {
      result = arguments[0];
      for (Expression* argument : arguments.subspan(1)) {
        result = builder.make_builtin_call(name, {result, argument});
      }
    } else if (name == "list") {
      result = builder.make_constant(kNull);
      for (size_t index = arguments.size(); index-- > 0;) {
        result = builder.make_builtin_call("cons", {arguments[index], result});
      }
    } else if ((name == "eqv?" || name == "equal?") && arguments.size() == 2 &&
               std::ranges::any_of(arguments, is_identity_literal)) {
      result = builder.make_builtin_call("eq?", {arguments[0], arguments[1]});
    }
    return result;
  }

  Arena& arena_;
  size_t inline_depth_ = 0;
};

}  // namespace

void count_references(Expression& expression) {
  visit_expressions(expression, [](const Expression& part) {
    for (Variable* variable : part.variables) variable->reference_count = 0;
    if (part.variable) ++part.variable->reference_count;
  });
}

Expression* simplify_expression(Arena& arena, Expression* expression) {
  return Simplifier(arena).simplify(expression);
}

}  // namespace alate
