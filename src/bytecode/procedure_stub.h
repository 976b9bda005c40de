#pragma once

#include "bytecode/closure.h"

// A *stub* stands for a stamped closure, its *target*, in the content of a shared cell. It has the
// name and arity of the target, and calls the version of it that has the newest definitions that
// the calling process knows; see compiler/top_level/relinking.h.

namespace alate {

/// Returns the procedure that the stub in its argument calls.
inline constexpr std::string_view kRelinkProcedureName = "%relink-procedure";

class StubRef : public ClosureRef {
 public:
  using ClosureRef::ClosureRef;
  static constexpr size_t kFreeCount = 2;
  static bool matches(Value value) {
    return value.is_closure() && ClosureRef(value).get_code().is_stub();
  }

  /// A closure, or else an immediate or symbol that names a missing definition. Each call then
  /// raises.
  Value get_target() const { return get_free_variable(0); }
  /// Whether the stub has replaced the target in the process that compiled it, where the target
  /// therefore reads the top-level variables themselves, and not the copies in its environment.
  bool has_replaced_original() const { return get_free_variable(1) == kTrue; }
};

/// Returns the code of the stubs for the closures of `target_code`. Thread-safe.
const Code& obtain_stub_code(const Code& target_code);

/// Whether `definition` is that of a result of obtain_stub_code, perhaps from another node.
bool is_stub_definition(const CodeDefinition& definition);

/// Whether `code` only calls the value of its global at `global_index`, and so cannot tell a stub
/// there from its target.
bool is_only_called(const Code& code, size_t global_index);

/// Returns the closure that `value` stands for, with the definitions that were stored, or `value`.
inline Value skip_stub(Value value) {
  if (!StubRef::matches(value)) return value;
  const Value target = StubRef(value).get_target();
  return target.is_closure() ? target : value;
}

inline bool is_stamped_environment(Value value) {
  return EnvironmentRef::matches(value) && !load_slot(value, EnvironmentRef::kStampSlot).is_false();
}

inline bool is_stamped_closure(Value value) {
  return value.is_closure() && ClosureRef(value).get_code().is_stamped() &&
         is_stamped_environment(ClosureRef(value).get_environment());
}

}  // namespace alate
