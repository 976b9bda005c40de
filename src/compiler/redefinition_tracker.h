#pragma once

#include <deque>
#include <map>
#include <set>

#include "compiler/binding_table.h"
#include "compiler/definition_context.h"

namespace alate {

/// Compiled code refers directly to a built-in or a library's variable. When its name is defined or
/// imported again, each top-level form whose closures use it must be compiled again. This keeps the
/// sources of the forms with lambdas for one Namespace. Not thread-safe.
class RedefinitionTracker {
 public:
  struct FormSource {
    const GlobalVariable* defined_variable = nullptr;
    std::set<Denotation> references;  ///< What its lambdas use.
    std::shared_ptr<Arena> arena;
    /// Null for a form from `eval`, which may point into the heap.
    const DefinitionContext::DeferredExpression* expand_form = nullptr;
    Pinned code;  ///< Of its thunk.
    size_t arena_bytes = 0;
  };

  /// Describes the expanded `form`. The caller sets FormSource::code.
  static FormSource describe_form(const TopLevelContext& context, Expression& form);
  static void add_lambda_references(Expression& expression, std::set<Denotation>& references);

  void add_source(FormSource source);

  /// Returns the forms that use any of `replaced` and have closures, until the next add_source.
  std::vector<FormSource*> list_dependents(BindingTable bindings,
                                           const std::vector<Denotation>& replaced);

 private:
  void add_recent_source(FormSource source);

  std::map<const GlobalVariable*, FormSource> definitions_;
  /// The latest expressions and superseded definitions.
  std::deque<FormSource> recent_sources_;
  size_t recent_bytes_ = 0;
};

}  // namespace alate
