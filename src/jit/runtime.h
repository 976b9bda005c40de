#pragma once

#include "jit/abi.h"
#include "vm/native_tier.h"

// The C++ functions that generated code calls.
namespace alate::jit {

struct Stub;

struct StubResult {
  const void* address;  ///< Where to continue, or nullptr to leave native code with `exit`.
  NativeTier::Exit exit;
};

/// Resolves `stub`, or polls. `slots` is the value of kFrame.
StubResult handle_stub(Machine& machine, Stub& stub, Value* slots, SavedRegisters& registers);

struct PreparedCall {
  /// If `entry` is null: the result of the call, kSignal, or kAbsent if it must be interpreted.
  Value result;
  /// The callee's Code::native_call_entry. Its registers are then on the stack.
  const void* entry;
};

/// The general case of the call instruction at the stack's `pc`.
PreparedCall prepare_call(Machine& machine);

/// Returns Code::native_call_entry, compiling it for the arguments in `registers` if necessary, or
/// nullptr if that is not possible.
const void* compile_call_entry(const Code& code, const Value* registers);

/// Arranges for CodeCache::forget_code to be called when `code` is destroyed.
void watch_code(const Code& code);

}  // namespace alate::jit
