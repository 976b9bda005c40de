#pragma once

#include <map>
#include <set>

#include "compiler/binding_table.h"
#include "compiler/definition_context.h"

namespace alate {

/// Compiled code refers directly to a built-in or a library's variable. When its name is defined or
/// imported again, each top-level procedure that uses it must be compiled again. This keeps the
/// sources of those procedures for one Namespace. Not thread-safe.
class RedefinitionTracker {
 public:
  /// Both ignore a `form` that is not a definition.
  void forget_previous_definition(const Expression& form);
  void record_definition(const TopLevelContext& context, Expression& form, bool is_in_main_scope);

  /// If `form` defines a recorded procedure, returns where the linker must store its Code.
  /// Otherwise returns nullptr.
  Pinned* find_code_slot(const Expression& form);

  /// Returns fresh definitions of the procedures that use any of `replaced`.
  std::vector<Expression*> expand_dependent_procedures(BindingTable bindings,
                                                       const std::vector<Denotation>& replaced);

  /// Adds to `forms` a warning for each closure that keeps using one of `replaced`.
  void add_stale_closure_warnings(Arena& arena, BindingTable bindings,
                                  const std::vector<Denotation>& replaced,
                                  std::vector<Expression*>& forms) const;

 private:
  struct ProcedureSource {
    std::shared_ptr<Arena> arena;
    const DefinitionContext::DeferredExpression* expand_definition;
    Expression* definition;  ///< Its latest result.
    std::set<Denotation> references;
    Pinned code;  ///< The source is obsolete once the variable holds other code.
  };

  std::map<const GlobalVariable*, ProcedureSource> procedure_sources_;

  /// What the lambdas inside any other definition use. Evaluating it again could repeat an effect.
  std::map<const GlobalVariable*, std::set<Denotation>> closure_references_;
};

}  // namespace alate
