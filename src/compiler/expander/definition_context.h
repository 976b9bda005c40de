#pragma once

#include <functional>

#include "compiler/expander/expander.h"

namespace alate {

struct LibraryRegistry;
class TopLevelContext;

/// A sequence of forms that may contain definitions: a body, a program or a library. It is
/// expanded in two passes. The first finds every definition, and the second expands the deferred
/// expressions, which therefore see later definitions.
class DefinitionContext {
 public:
  using DeferredExpression = std::function<Expression*()>;

  explicit DefinitionContext(Expander expander) : expander_(expander) {}
  virtual ~DefinitionContext() = default;

  /// Runs the first pass.
  void scan_forms(SyntaxSpan forms);

  virtual void add_definition(const Syntax& identifier, DeferredExpression value) = 0;
  virtual void add_keyword(const Syntax& identifier, Denotation transformer) = 0;
  /// `form` is not a macro use.
  virtual void add_expression(const Syntax& form) = 0;

  /// Returns nullptr in a body.
  virtual TopLevelContext* get_top_level() { return nullptr; }
  /// Returns the library that identifies record types defined here, or nullptr in a body.
  virtual const std::string* get_library_name() const { return nullptr; }

  const Expander& get_expander() const { return expander_; }

 private:
  Expander expander_;
};

}  // namespace alate
