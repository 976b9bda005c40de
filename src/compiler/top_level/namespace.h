#pragma once

#include "compiler/passes/expression.h"
#include "compiler/race_checks/pending_summaries.h"
#include "compiler/top_level/binding_table.h"
#include "compiler/top_level/libraries.h"
#include "compiler/top_level/redefinition_tracker.h"

namespace alate {

struct CompiledForms {
  VectorRef thunks;  ///< To be called in order.
  /// Set if the forms changed macros, imports or libraries, which the BindingTable does not hold.
  std::optional<size_t> replay_index;
  bool has_library = false;  ///< Whether they defined or loaded one.
  /// Whether `replay_index` is set only so that a redefinition can compile their procedures again.
  bool has_only_procedures = false;
  /// For each form, its FormCodeRef if a redefinition may compile it again, or else #f.
  std::vector<Value> tracked_codes;
  /// The old key and the new FormCodeRef of each earlier form that has been compiled again.
  std::vector<std::pair<Value, Value>> replaced_codes;
  /// The argument of `%replace-closures!` in one of the first thunks, or else #f.
  Value replacements = kFalse;
};

/// What the original of a repeated compilation returned.
struct Replay {
  size_t index;
  int64_t serial;                        ///< See BindingTable::get_serial.
  std::span<const Value> tracked_codes;  ///< With the replacements of later compilations.
};

/// The compile-time state of one process's top level: its names, macros and libraries. The values
/// are in the process's BindingTable. Not thread-safe.
class Namespace {
 public:
  /// `id` is a ref. Compiled definitions pass it to %define!, so that they affect only this
  /// namespace even if a continuation carries them to another process.
  ///
  /// A process that has migrated passes its existing `bindings`. Before it compiles anything new,
  /// it repeats each compilation that had a CompiledForms::replay_index, and calls finish_replay.
  Namespace(Value id, BindingTable bindings);

  /// The scope of the program or REPL, and of (interaction-environment).
  TopLevelScope& get_main_scope() { return main_scope_; }

  /// Expands all of `forms`, which are in `arena`, and then compiles each. `import_sets` is the
  /// list of an `environment`, or null for the main scope. With no `forms`, it is imported again.
  CompiledForms compile_forms(Heap& heap, BindingTable bindings, Arena& arena, SyntaxSpan forms,
                              const ExecutionState& state = {}, const Syntax* import_sets = nullptr,
                              std::optional<Replay> replay = std::nullopt);

  /// An upper bound of the syntax and scopes that it keeps outside the heap.
  size_t get_retained_bytes() const { return retained_bytes_; }

  bool has_migrated() const { return has_migrated_; }
  bool needs_replay() const { return needs_replay_; }
  void finish_replay(BindingTable bindings);

  /// Executes a compiled definition. The binding is a cell if `is_assigned` or
  /// BindingRef::is_always_cell. May throw as BindingTable::check_unstamped_use does.
  void define_variable(Heap& heap, BindingTable bindings, size_t binding_index, Value value,
                       bool is_assigned);

  /// Declares that the next compilation is of the process's whole program.
  void mark_program_complete() { is_program_complete_ = true; }

  /// Forgets each library version whose body did not finish, and undoes its imports. The next
  /// compilation expands the users of those names again. It also undoes the summaries of
  /// definitions that did not run. No file may be running.
  void undo_failed_imports(BindingTable bindings);

 private:
  class Linker;

  /// Binds the names that the compilations before `serial` defined, unless they are bound.
  void bind_variable_names(BindingTable bindings, int64_t serial);
  size_t allocate_binding_index(const GlobalVariable& variable, bool is_named);

  /// Runs the second pass of `context`, and returns a thunk for each form. Earlier thunks replace
  /// the closures that the forms make out of date.
  CompiledForms link_forms(Heap& heap, BindingTable bindings, TopLevelContext& context,
                           const ExecutionState& state);

  Value id_;
  LibraryRegistry libraries_;
  TopLevelScope main_scope_{libraries_, "", true};
  std::map<std::string, TopLevelScope*> environment_scopes_;
  RedefinitionTracker redefinitions_;
  PendingSummaries pending_summaries_;
  /// What the compilations that loaded a library have replaced since undo_failed_imports. They
  /// expanded the users of these variables again.
  std::set<Denotation> import_replaced_variables_;
  /// Those whose users may have the expansion of a macro that has since been restored.
  std::set<Denotation> stale_expansion_variables_;
  /// For names of the main scope, the earlier variables that stamped code may use, and that are
  /// aliases of the present one. The view records each as replaced once it is no longer such an
  /// alias.
  std::map<std::string, std::set<GlobalVariable*>> earlier_meanings_;
  /// By binding index. After a migration, one with no name in the main scope is null until the
  /// compilation that made it is replayed.
  std::vector<const GlobalVariable*> variables_;
  size_t unnamed_variable_count_ = 0;
  std::optional<Replay> replay_;  ///< The search for the next null variable starts at its index.
  bool has_migrated_ = false;
  bool needs_replay_ = true;
  bool is_program_complete_ = false;
  /// Its code can compile more code, or repeat a definition by calling a continuation.
  bool has_dynamic_definitions_ = false;
  /// The name keys in the stamps of all that it has compiled on this node.
  std::set<uint32_t> used_name_keys_;
  /// An estimate of the memory that names and macros hold outside the heap. It reduces the quota
  /// of later compilations.
  size_t retained_bytes_ = 0;
};

}  // namespace alate
