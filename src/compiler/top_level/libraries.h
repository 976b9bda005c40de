#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <set>

#include "compiler/expander/scope.h"
#include "compiler/syntax/source_files.h"

// Finds R7RS libraries and resolves import sets. Their syntax is in library_forms.cpp.

namespace alate {

class TopLevelContext;

/// An index into LibraryDefinitions::versions, by library name.
using VersionIndexes = std::map<std::string, size_t>;

struct MacroVariable {
  GlobalVariable* variable = nullptr;
  std::set<std::string> rules;  ///< The text of each macro that names it.
  bool is_forwarder = false;    ///< See Scope::find_forwarder.

  /// Whether one of those macros is unchanged in the version that has `macro_rules`.
  bool has_unchanged_macro(const std::set<std::string>& macro_rules) const {
    return std::ranges::find_first_of(rules, macro_rules) != rules.end();
  }
};

/// One evaluation of a `define-library` form.
struct LibraryVersion {
  std::string path;  ///< Canonical; empty if the form is not in a file.
  std::map<std::string, GlobalVariable*> exported_variables;  ///< Those that it defines itself.
  /// Its variables that the expansions of its exported macros may refer to, by name.
  std::map<std::string, MacroVariable> macro_variables;
  std::set<std::string> macro_rules;  ///< The text of each macro that its exports reach.
  ExportMap exports;
  VersionIndexes imports;  ///< Direct and indirect, without the standard libraries.
  const GlobalVariable* completion_flag = nullptr;  ///< Defined after its body.

  /// Libraries of one name in different files are unrelated.
  bool has_same_origin(const std::string& other_path) const {
    return path.empty() || other_path.empty() || path == other_path;
  }
};

/// A variable that has the value of `source`, and follows its later versions.
struct VariableAlias {
  Denotation source;
  GlobalVariable* detached_flag = nullptr;  ///< Once this is defined, the alias no longer follows.
};

struct ImportedName {
  TopLevelEntry entry;
  std::string library_key;
  std::string export_name;
  std::string library_path;
};
using ImportMap = std::map<std::string, ImportedName, std::less<>>;

/// The earlier entries of LibraryDefinitions::aliases for some variables.
using AliasLog = std::map<GlobalVariable*, std::optional<VariableAlias>>;

/// What a new version of a library has changed; see import_log.h.
struct VersionLogEntry {
  const GlobalVariable* completion_flag;
  std::string library_key;
  AliasLog previous_aliases;
  std::optional<SourceHashes> previous_sources;
};

/// What an import into a program has changed for one name.
struct NameLogEntry {
  const GlobalVariable* completion_flag;  ///< Of the imported version.
  TopLevelScope* scope;
  std::string name;
  TopLevelEntry previous;
  AliasLog previous_aliases;
  std::optional<ImportedName> previous_import;
  Denotation imported;                      ///< The meaning of `name` after the import.
  std::optional<Denotation> final_meaning;  ///< That at the end of the compilation.
};

/// The libraries that one process has defined.
struct LibraryDefinitions {
  std::map<std::string, ExportMap> exports;  ///< By the written form of the library's name.
  /// For each library from a file: the files that it and its imports were expanded from.
  std::map<std::string, SourceHashes> sources;
  std::map<std::string, std::vector<LibraryVersion>> versions;  ///< Oldest first.
  std::map<GlobalVariable*, VariableAlias> aliases;
  /// The names that each program has imported from these libraries.
  std::map<const Scope*, ImportMap> program_imports;
  std::vector<VersionLogEntry> version_log;
  std::vector<NameLogEntry> name_log;
  /// Those whose new version has replaced an export that their importers cannot follow until they
  /// are loaded again: a built-in, another library's variable, or one of two names of a variable.
  std::set<std::string> incompatible_libraries;
};

/// A compilation changes the definitions in one transaction.
struct LibraryRegistry : LibraryDefinitions {
  /// Importers refer to a scope's variables even after its library has been redefined.
  std::list<TopLevelScope> scopes;
  /// The variables that a form outside their library assigns, directly or through a macro.
  std::set<const GlobalVariable*> externally_assigned_variables;
  /// Whether a variable is bound, or is new in the current compilation. Valid only during it.
  std::function<bool(const GlobalVariable&)> is_defined;
  /// The libraries that the current compilation has loaded from files.
  std::set<std::string> loading_names;
  /// The imports so far of each library that is being expanded.
  std::map<std::string, VersionIndexes> pending_imports;

  bool is_alias(GlobalVariable* variable, Denotation source) const;
  void set_alias(GlobalVariable& variable, Denotation source);
  /// Returns null unless `variable` is an alias.
  GlobalVariable* obtain_detached_flag(GlobalVariable& variable);

  /// Precedes each change of the definitions.
  void begin_change() {
    if (!committed_definitions_) committed_definitions_ = static_cast<LibraryDefinitions&>(*this);
  }
  const LibraryDefinitions& get_committed() const {
    return committed_definitions_ ? *committed_definitions_
                                  : static_cast<const LibraryDefinitions&>(*this);
  }
  bool has_changes() const { return committed_definitions_.has_value(); }
  void commit_changes() {
    committed_definitions_.reset();
    loading_names.clear();
    pending_imports.clear();
  }
  /// Forgets the libraries of a compilation that failed. Their bodies have not run, and a replay
  /// will not define them.
  void roll_back_changes() {
    if (committed_definitions_)
      static_cast<LibraryDefinitions&>(*this) = std::move(*committed_definitions_);
    commit_changes();
  }

 private:
  std::list<GlobalVariable> detached_flags_;
  std::optional<LibraryDefinitions> committed_definitions_;
};

/// Returns the key of LibraryRegistry::exports. Throws a syntax error unless `name` is a list.
std::string format_library_name(const Syntax& name);

/// Whether `name` is a standard library, is in `registry` (which may be null), or has a file.
bool is_library_available(const Syntax& name, const LibraryRegistry* registry);

/// Binds the names of `import_set` in `context`. A library (a b) is loaded from a/b.sld if it is
/// unknown, if its sources have changed, or if its body did not finish.
void import_library(TopLevelContext& context, const Syntax& import_set);

/// Registers the library that `form` defines in `scope`, whose body `context` has just added. Its
/// earlier versions' variables become those that it now exports, for closures and other libraries.
void add_library_version(TopLevelContext& context, const Syntax& form, TopLevelScope& scope,
                         ExportMap exports);

/// If the latest version of the library `name` is in the file that `import` would load, makes an
/// import load it again once that file or one of `hashes` has changed.
void record_library_sources(LibraryRegistry& registry, const Syntax& name,
                            const SourceHashes& hashes);

/// Updates LibraryRegistry::externally_assigned_variables for a `set!` of `variable` in `scope`.
void record_assignment(Scope& scope, const GlobalVariable& variable);

/// Returns the name of a standard library that exports the built-in `name`.
std::string find_exporting_library(std::string_view name);

/// The feature identifiers of `cond-expand`.
std::span<const std::string_view> get_features();

}  // namespace alate
