#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "compiler/syntax/syntax.h"

namespace alate {

struct BuiltinDefinition;
struct GlobalVariable;
struct LibraryRegistry;
struct SpecialForm;
struct Variable;
class SyntaxRules;

/// Names a variable's cell, or the box that is the variable's value.
struct CellName {
  const Variable* variable;
  const GlobalVariable* global;
  bool is_box;

  auto operator<=>(const CellName&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// What calling a procedure may read by name; see named_reads.h.
struct ReadSummary {
  std::set<CellName> cells;
  std::set<CellName> stored_cells;
  std::set<const GlobalVariable*> callees;
  bool has_unknown_callee = false;  ///< A procedure that is passed as a value may read any cell.
  /// Whether it may do more than compute a result and print, apart from its `callees`.
  bool has_effect = false;
  bool has_non_report_effect = false;  ///< Likewise, if a *report*, a raise or a send, is none.
  bool observes_reports = false;       ///< Whether it may handle an exception or take a message.
  bool starts_task = false;            ///< By `async`.
  bool redirects_output = false;       ///< Printed text may then become part of a result.
  bool writes_port = false;            ///< Whether it may print to a port that is not current.
  bool captures_output = false;        ///< Whether it may take the content of such a port.
  bool is_result_only = false;         ///< Whether it omits the reads that no result depends on.
  bool omits_reports = false;          ///< Whether those include the reads of reports.
  /// Those of the omitted statements, which count again if a callee gains an effect.
  std::set<CellName> omitted_cells;
  std::set<const GlobalVariable*> omitted_callees;

  bool operator==(const ReadSummary&) const = default;
};

/// How a call may raise in place of returning; see compiler/race_checks/exit_guards.h.
struct ExitSummary {
  ReadSummary guard_reads;  ///< Without callees, and with kUnnamedBox for every box.
  bool tests_parameters = false;
  bool always_exits = false;

  bool operator==(const ExitSummary&) const = default;
};

/// What a procedure does with values that depend on one parameter; see
/// compiler/race_checks/parameter_uses.h.
struct ParameterUse {
  std::set<CellName> stored_cells;
  std::optional<size_t> box_index;  ///< Of the parameter that is the only stored cell, if one is.
  bool is_sent = false;
  bool is_captured = false;  ///< Whether it is sent with the procedure of a new process or task.

  bool operator==(const ParameterUse&) const = default;
};

enum class CalleeKind : uint8_t {
  kUndefined,  ///< A top-level variable that no compiled form defines.
  kValue,      ///< Any procedure may be the callee.
  kKnown,
};

struct ParameterSummary {
  CalleeKind callee_kind = CalleeKind::kUndefined;
  std::string procedure_name;
  std::optional<size_t> rest_index;
  std::map<size_t, ParameterUse> uses;  ///< By the index of the parameter.
  /// The cells that a call may overwrite, also in the procedures that it calls by name.
  std::set<CellName> overwritten_cells;
  size_t required_count = 0;
  /// Those of a `case-lambda`, for which the other fields describe a call of any clause.
  std::vector<ParameterSummary> clauses;
  /// For a top-level variable, the parameter objects whose values its tasks store in cells.
  std::set<const GlobalVariable*> task_parameter_objects;
};

/// Describes the latest definition of a top-level variable.
struct DefinitionSummaries {
  ReadSummary call_reads{.has_unknown_callee = true};
  ReadSummary result_reads{.has_unknown_callee = true};   ///< For the result of a call.
  ReadSummary operand_reads{.has_unknown_callee = true};  ///< The same without reports.
  ReadSummary value_reads;                                ///< To compute its value.
  ExitSummary call_exits;
  ParameterSummary parameter_uses;
};

/// The compile-time view of a top-level variable. Its value is in the heap of the process.
struct GlobalVariable : DefinitionSummaries {
  std::string name;
  /// Its index in the BindingTable, from the first time that compiled code names it.
  std::optional<size_t> binding_index;
  /// The built-in that the name meant before it was defined. It is the variable's initial value.
  BuiltinDefinition* shadowed_builtin = nullptr;
  bool is_assigned = false;  ///< By code that has been compiled.
};

/// What an identifier means; std::monostate if it is unbound.
using Denotation = std::variant<std::monostate, Variable*, GlobalVariable*, BuiltinDefinition*,
                                const SyntaxRules*, const SpecialForm*>;

inline bool is_bound(const Denotation& denotation) { return denotation.index() != 0; }

/// Returns the alternative of type `T*`, or nullptr.
template <typename T>
T* get_denoted(const Denotation& denotation) {
  T* const* pointer = std::get_if<T*>(&denotation);
  return pointer ? *pointer : nullptr;
}

inline bool is_keyword_denotation(const Denotation& denotation) {
  return get_denoted<const SyntaxRules>(denotation) || get_denoted<const SpecialForm>(denotation);
}

/// A compile-time environment: one set of bindings and a link to the enclosing scope.
class Scope {
 public:
  explicit Scope(Scope* parent) : parent_(parent) {}
  virtual ~Scope() = default;

  /// Searches this scope only, and does not unwrap aliases.
  virtual Denotation find_denotation(const Syntax& identifier) = 0;
  /// Returns the variable that an unbound `identifier` refers to. By default it is an error.
  virtual Denotation resolve_unbound_identifier(const Syntax& identifier) {
    throw_syntax_error(identifier, "unbound variable");
  }
  /// Returns the variable through which the expansions of this scope's macros read the imported
  /// `identifier`, or nullptr. A new version of the library can redefine it.
  virtual GlobalVariable* find_forwarder(const Syntax& /*identifier*/) { return nullptr; }
  /// Returns the libraries that a top-level scope may import, or nullptr.
  virtual LibraryRegistry* get_libraries() const { return nullptr; }
  Scope* get_parent() const { return parent_; }

 private:
  Scope* parent_;
};

struct Resolution {
  Denotation denotation;
  Scope* scope;              ///< Where the search ended.
  const Syntax* identifier;  ///< The identifier under which `scope` was searched.
};

/// Finds the meaning of `identifier`, continuing in the macro's own scope for an unbound alias.
Resolution resolve_identifier(const Syntax& identifier, Scope& scope);

/// Returns whether `input` matches the literal `keyword` of a macro. Top-level identifiers match
/// by name too, so defining a variable named `after` or `else` breaks no macro.
bool matches_literal(const Syntax& input, Scope& input_scope, const Syntax& keyword,
                     Scope& keyword_scope);

/// Returns whether `syntax` is the auxiliary keyword `name` and has no local binding.
bool is_keyword(const Syntax& syntax, Scope& scope, std::string_view name);

/// The bindings of one lambda, let or body. It lives in an arena.
class LocalScope final : public Scope {
 public:
  using Scope::Scope;

  Denotation find_denotation(const Syntax& identifier) override;
  void bind_identifier(const Syntax& identifier, Denotation denotation) {
    bindings_[{identifier.get_mark(), identifier.text}] = denotation;
  }

 private:
  std::map<std::pair<uint64_t, std::string_view>, Denotation> bindings_;
};

/// A top-level denotation, which keeps the arena of a macro alive.
struct TopLevelEntry {
  TopLevelEntry() = default;
  explicit TopLevelEntry(Denotation denotation);

  Denotation denotation;
  std::shared_ptr<Arena> macro_arena;
};

using ExportMap = std::map<std::string, TopLevelEntry, std::less<>>;

/// The outermost scope of a program, a library or an `environment`.
class TopLevelScope final : public Scope {
 public:
  /// `library_name` is empty for a program.
  TopLevelScope(LibraryRegistry& libraries, std::string library_name, bool has_all_builtins)
      : Scope(nullptr),
        libraries_(libraries),
        library_name_(std::move(library_name)),
        has_all_builtins_(has_all_builtins) {}

  Denotation find_denotation(const Syntax& identifier) override;
  Denotation resolve_unbound_identifier(const Syntax& identifier) override {
    return &get_variable(identifier);
  }
  /// Binding to std::monostate removes the binding.
  void bind_identifier(const Syntax& identifier, Denotation denotation);

  /// Returns this scope's own variable for `identifier`, creating it if necessary. Does not bind.
  GlobalVariable& get_variable(const Syntax& identifier);

  GlobalVariable* find_forwarder(const Syntax& identifier) override;
  /// Makes the own variable of the imported `name` its forwarder, and returns it.
  GlobalVariable& add_forwarder(const std::string& name);

  LibraryRegistry* get_libraries() const override { return &libraries_; }
  const std::string& get_library_name() const { return library_name_; }
  void hide_builtins() { has_all_builtins_ = false; }
  size_t get_binding_count() const { return entries_.size(); }
  std::vector<std::string> list_bound_names() const;

 private:
  using Key = std::pair<uint64_t, std::string>;

  LibraryRegistry& libraries_;
  std::string library_name_;
  bool has_all_builtins_;
  std::map<Key, TopLevelEntry> entries_;
  std::map<Key, GlobalVariable> variables_;
  std::set<std::string, std::less<>> forwarded_names_;
};

}  // namespace alate
