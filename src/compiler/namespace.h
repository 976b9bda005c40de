#pragma once

#include "compiler/binding_table.h"
#include "compiler/definition_context.h"
#include "compiler/libraries.h"

namespace alate {

/// The compile-time state of one process's top level: its names, macros and libraries. The values
/// are in the process's BindingTable. Not thread-safe.
class Namespace {
 public:
  /// `id` is a ref. Compiled definitions pass it to %define!, so that they affect only this
  /// namespace even if a continuation carries them to another process. The named variables of
  /// `bindings`, which a migrated process has brought along, are in the main scope.
  Namespace(Value id, BindingTable bindings);

  /// The scope of the program or REPL, and of (interaction-environment).
  TopLevelScope& get_main_scope() { return main_scope_; }

  /// Expands all of `forms`, which are in `arena`, and then compiles each. Returns a vector of
  /// thunks to call in order. `import_sets` is the list of an `environment`, or null for the main
  /// scope.
  VectorRef compile_forms(Heap& heap, BindingTable bindings, Arena& arena, SyntaxSpan forms,
                          const Syntax* import_sets = nullptr);

  /// Executes a compiled definition. The binding is a cell if `is_assigned` or
  /// GlobalVariable::is_always_cell.
  void define_variable(Heap& heap, BindingTable bindings, size_t binding_index, Value value,
                       bool is_assigned) const;

 private:
  class Linker;

  /// Built-ins are constants in compiled code. So that a top-level procedure still sees a later
  /// definition of a built-in's name, it is compiled again from this.
  struct ProcedureSource {
    std::shared_ptr<Arena> arena;
    const DefinitionContext::DeferredExpression* expand_definition;
    Expression* definition;  ///< Its latest result.
    std::set<const BuiltinDefinition*> builtins;
    Pinned code;  ///< The source is obsolete once the variable holds other code.
  };

  void record_procedure_source(const TopLevelContext& context, Expression& form);
  /// Returns fresh definitions of the procedures that name any of `builtins`.
  std::vector<Expression*> expand_dependent_procedures(
      BindingTable bindings, const std::vector<BuiltinDefinition*>& builtins);

  Value id_;
  LibraryRegistry libraries_;
  TopLevelScope main_scope_{libraries_, "", true};
  std::map<std::string, TopLevelScope*> environment_scopes_;
  std::map<const GlobalVariable*, ProcedureSource> procedure_sources_;
  std::vector<const GlobalVariable*> variables_;  // By binding index.
  /// An estimate of the memory that names and macros hold outside the heap. It reduces the quota
  /// of later compilations.
  size_t retained_bytes_ = 0;
};

}  // namespace alate
