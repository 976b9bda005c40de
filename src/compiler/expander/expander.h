#pragma once

#include <span>
#include <vector>

#include "compiler/passes/expression.h"

namespace alate {

class DefinitionContext;

/// Expands macros and resolves identifiers, in one scope. A small value: copy it freely.
/// Every method throws a syntax error for malformed input, and a limit error for an expansion that
/// is too deep or too large.
class Expander {
 public:
  Expander(Arena& arena, Scope& scope) : arena_(&arena), scope_(&scope) {}

  Expression* expand_expression(const Syntax& form) const;
  std::vector<Expression*> expand_expressions(SyntaxSpan forms) const;
  /// Expands the value of a binding. A lambda takes the name of `identifier`.
  Expression* expand_initializer(const Syntax& identifier, const Syntax& form) const;
  /// Expands the items of `form` from `start`, which may mix definitions and expressions.
  Expression* expand_body(const Syntax& form, size_t start) const;

  /// Expands `form` until it is not a macro use. Returns it with the special form that it uses, if
  /// any, after checking its operand count.
  std::pair<const Syntax*, const SpecialForm*> expand_macros(const Syntax& form) const;

  /// Returns the meaning of `identifier`. An unbound one becomes an undefined top-level variable.
  Denotation resolve_variable(const Syntax& identifier) const;

  /// Returns an expander for a new LocalScope inside this one.
  Expander enter_scope() const;
  /// Binds in the scope that enter_scope made, where `identifier` must not be bound yet.
  void bind_locally(const Syntax& identifier, Denotation denotation) const;
  Variable* bind_variable(const Syntax& identifier) const;

  ExpressionBuilder get_builder(const Syntax& form) const { return {*arena_, form.position}; }
  Arena& get_arena() const { return *arena_; }
  Scope& get_scope() const { return *scope_; }

 private:
  Expression* expand_reference(const Syntax& identifier) const;

  Arena* arena_;
  Scope* scope_;
};

/// Syntax that is implemented in C++. Its handlers get a proper list of a permitted length.
struct SpecialForm {
  static constexpr size_t kUnlimited = SIZE_MAX;

  std::string_view signature;
  std::string_view summary;
  size_t min_operand_count = 0;
  size_t max_operand_count = kUnlimited;
  /// Null if the form is not an expression.
  Expression* (*expand)(const Expander& expander, const Syntax& form) = nullptr;
  /// Null if the form cannot contain definitions.
  void (*scan)(DefinitionContext& context, const Syntax& form) = nullptr;

  std::string_view get_name() const {
    const std::string_view rest = signature.substr(signature.starts_with('(') ? 1 : 0);
    return rest.substr(0, rest.find_first_of(" )"));
  }
};

std::span<const SpecialForm> get_core_forms();
std::span<const SpecialForm> get_lambda_forms();
std::span<const SpecialForm> get_definition_forms();
std::span<const SpecialForm> get_record_forms();
std::span<const SpecialForm> get_match_forms();
std::span<const SpecialForm> get_library_forms();

/// Expands a procedure whose body is the items of `form` from `body_index`.
Expression* expand_lambda(const Expander& expander, const Syntax& formals, const Syntax& form,
                          size_t body_index = 2);

/// Returns the macro that `specification` describes or names.
Denotation make_transformer(const Expander& expander, const Syntax& specification);

/// Throw a syntax error unless `syntax` has the named shape.
const Syntax& require_identifier(const Syntax& syntax);
SyntaxSpan require_list(const Syntax& syntax, std::string_view expected_shape,
                        size_t min_length = 0, size_t max_length = SIZE_MAX);

}  // namespace alate
