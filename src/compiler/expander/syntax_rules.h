#pragma once

#include "compiler/expander/scope.h"

namespace alate {

/// A `syntax-rules` transformer. Each expansion replaces the identifiers that a template inserts
/// with fresh aliases, which makes it hygienic. Immutable, so threads may share it.
class SyntaxRules {
 public:
  /// `specification` is the whole `(syntax-rules ...)` form, which appears in `scope`. `arena`
  /// must keep both alive. Throws a syntax error if the form is malformed.
  SyntaxRules(const Syntax& specification, Scope& scope, Arena& arena);

  /// Rewrites `form` by the first rule that matches, or throws a syntax error.
  const Syntax* expand_form(const Syntax& form, Scope& use_scope, Arena& output_arena) const;

  Arena& get_arena() const { return *arena_; }
  /// Returns what the identifiers in its templates mean where it was defined.
  std::vector<Denotation> list_template_denotations() const;
  std::string format_rules() const;

 private:
  class Expansion;

  bool is_literal(const Syntax& identifier) const;
  bool is_auxiliary_keyword(const Syntax& identifier, std::string_view name) const;
  bool is_ellipsis(const Syntax& syntax) const;
  void validate_pattern(const Syntax& pattern) const;

  Scope* scope_;
  Arena* arena_;
  const Syntax* custom_ellipsis_ = nullptr;
  SyntaxSpan literals_;
  SyntaxSpan rules_;
};

}  // namespace alate
