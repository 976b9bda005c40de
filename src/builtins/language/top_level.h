#pragma once

#include "compiler/top_level/namespace.h"
#include "vm/call_context.h"

namespace alate {

enum class ProgramOrigin : uint8_t { kEvaluation, kLoadedFile };

/// The arguments of `eval` or `load`.
struct ProgramSource {
  Value datum = kFalse;
  Value path = kFalse;  ///< A string to load that file in place of `datum`.
  Value import_sets = kFalse;
  Value files = kNull;  ///< A list of (path . text), which take precedence over the file system.
};

/// Compiles the program `path` in a temporary top level, for a SourceBundle. Needs no process.
void expand_program_file(Heap& heap, const std::string& path);

/// The top level of the running process, which is created on first use and freed when the process
/// exits. Valid during one built-in call.
class ProcessTopLevel {
 public:
  explicit ProcessTopLevel(CallContext& call);

  Namespace& get_namespace() const { return *namespace_; }
  BindingTable get_bindings() const { return BindingTable(load_slot(state_, kBindings)); }
  Value get_id() const { return load_slot(state_, kId); }

  // These return a program for %run-program in lib/evaluation.scm.

  /// For the main process, which does not migrate.
  Value compile_forms(Arena& arena, SyntaxSpan forms) const;
  /// As compile_forms, for one call that `key` identifies. Reuses its thunk until anything else is
  /// compiled or defined.
  Value compile_call(Arena& arena, SyntaxSpan forms, Value key) const;
  Value compile_source(ProgramSource source) const;

  /// Keeps the forms of `program` until the next call with the same `origin`, so that a copy of a
  /// continuation can finish it even if the original continuation has been collected.
  Value retain_program(ProgramOrigin origin, Value program) const;
  /// Returns #f if `index` is past the end, or if another process compiled `program`.
  Value get_program_form(Value program, size_t index) const;
  ExecutionState get_execution_state() const;
  void forget_compiled_calls() const { heap_.store_slot(state_, kCompiledCalls, kFalse); }

 private:
  enum Slot : uint8_t {
    kId,
    kBindings,
    kPrograms,  ///< A list of ephemerons from a program's handle to the vector of its forms.
    kLatestEvaluation,
    kLatestLoadedFile,
    kReplayLog,  ///< The compilations that rebuild the namespace after a migration, newest first.
    kUnprunedBytes,  ///< Added to the replay log since prune_log last ran.
    kCompiledCalls,  ///< A hash table of the results of compile_call, or #f.
  };

  /// The slots of an entry of the replay log.
  enum LogSlot : uint8_t {
    kReplayIndex,
    kSource,  ///< A vector of the fields of a ProgramSource, and CompiledForms::has_library.
    kTrackedCodes,
    kHasOnlyProcedures,
    kSerial,
  };

  /// Adds the files that it reads to `source`.
  CompiledForms run_compiler(ProgramSource& source, std::optional<Replay> replay) const;
  void log_compilation(const ProgramSource& source, const CompiledForms& compiled) const;
  /// Returns `log` without the entries that only defined procedures, of which none is left.
  Value prune_log(Value log) const;
  void replace_logged_codes(const CompiledForms& compiled) const;
  void replay_compilations() const;
  Value make_program(const CompiledForms& compiled) const;

  CallContext& call_;
  Heap& heap_;
  Value state_;
  Namespace* namespace_;
};

/// Runs the `%replace-closures!` of the latest compilation, if an interrupt has prevented that.
void finish_closure_replacement(CallContext& call);

}  // namespace alate
