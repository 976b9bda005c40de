#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bytecode/builtin.h"
#include "bytecode/instruction.h"
#include "compiler/passes/expression.h"

// The built-in names: special forms, procedures written in C++, and the definitions in lib/. They
// form one namespace. A definition in lib/ is read and compiled when it is first needed, and is
// never freed. Every function here is thread-safe.

namespace alate {

class NamedProcedure;
struct LibraryForm;

/// What the optimizer knows about a variable of lib/ without expanding it again.
struct LibraryDefinitionInfo {
  ExpressionKind kind;
  size_t expression_count = 0;
  // For a kLambda.
  size_t required_count = 0;
  bool has_rest = false;
  bool is_recursive = false;
  std::vector<size_t> called_parameter_indexes;
  /// For a kCaseLambda. Each clause is a procedure of its own, named "NAME INDEX".
  std::vector<BuiltinDefinition*> clauses;
};

/// A built-in variable. One of `native`, `form` and `instruction` is set.
struct BuiltinDefinition {
  std::string name;
  const Builtin* native = nullptr;
  const LibraryForm* form = nullptr;
  std::optional<size_t> clause_index;
  /// For a name that may only be called, and stands for one instruction.
  std::optional<Opcode> instruction;

  // Caches, which the library's lock guards.
  std::optional<LibraryDefinitionInfo> info;
  const Expression* inlinable_value = nullptr;
  NamedProcedure* procedure = nullptr;
};

/// Only lib/ can see a private name.
inline bool is_private_name(std::string_view name) { return name.starts_with('%'); }

/// Returns NAME for "NAME INDEX", the name of a clause. Returns any other `name` unchanged.
inline std::string_view remove_clause_index(std::string_view name) {
  return name.substr(0, name.find(' '));
}

/// Makes find_named_procedure find the procedures of lib/.
void install_library_resolver();

Denotation find_builtin_denotation(std::string_view name);
BuiltinDefinition& get_builtin_definition(std::string_view name);
/// Returns an identifier that means the built-in `name` in every scope, even if it is private.
const Syntax* make_builtin_identifier(Arena& arena, std::string_view name);

/// Returns every built-in name, sorted.
std::vector<std::string_view> list_builtin_names();
/// Returns those that are not private.
std::vector<std::string_view> list_public_builtin_names();
std::vector<const SpecialForm*> list_special_forms();

/// Returns the closure of a built-in procedure, compiling it and what it names if necessary.
Value get_procedure_closure(BuiltinDefinition& definition);

// The next two require `definition.form`.

const LibraryDefinitionInfo& get_definition_info(BuiltinDefinition& definition);
/// Returns the expanded value of `definition`, which the optimizer copies into its callers.
const Expression& get_inlinable_value(BuiltinDefinition& definition);

/// Compiles all of lib/, and returns a message for each definition that is invalid or duplicated.
std::vector<std::string> find_library_errors();

}  // namespace alate
