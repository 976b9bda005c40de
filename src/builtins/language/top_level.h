#pragma once

#include "compiler/namespace.h"
#include "vm/call_context.h"

namespace alate {

enum class ProgramOrigin : uint8_t { kEvaluation, kLoadedFile };

/// The top level of the running process, which is created on first use and freed when the process
/// exits. Valid during one built-in call.
class ProcessTopLevel {
 public:
  explicit ProcessTopLevel(CallContext& call);

  Namespace& get_namespace() const { return *namespace_; }
  BindingTable get_bindings() const { return BindingTable(load_slot(state_, kBindings)); }
  Value get_id() const { return load_slot(state_, kId); }

  /// Returns a program for %run-program in lib/evaluation.scm. See Namespace::compile_forms.
  Value compile_program(Arena& arena, SyntaxSpan forms, const Syntax* import_sets = nullptr) const;
  /// Keeps the forms of `program` until the next call with the same `origin`, so that a copy of a
  /// continuation can finish it even if the original continuation has been collected.
  Value retain_program(ProgramOrigin origin, Value program) const;
  /// Returns #f if `index` is past the end, or if another process compiled `program`.
  Value get_program_form(Value program, size_t index) const;

 private:
  enum Slot : uint8_t {
    kId,
    kBindings,
    kPrograms,  ///< A list of ephemerons from a program's handle to the vector of its forms.
    kLatestEvaluation,
    kLatestLoadedFile,
  };

  Heap& heap_;
  Value state_;
  Namespace* namespace_;
};

}  // namespace alate
