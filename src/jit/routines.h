#pragma once

#include <optional>

#include "jit/assembler.h"
#include "vm/native_tier.h"

namespace alate::jit {

/// The permanent code through which C++ enters and leaves native code.
struct Trampoline {
  /// Returns nothing if the OS refuses executable memory.
  static std::optional<Trampoline> create();

  /// Jumps to `address` with `result` in rax, and the dedicated registers loaded from `machine`.
  NativeTier::Result (*enter)(Machine& machine, const void* address, Value result);
  /// Returns rax through a link that is not native: to the caller's native code if it has any,
  /// else by making `enter` return Exit::kReturn. If rax is kSignal, `enter` returns the Exit in
  /// ecx.
  const uint8_t* return_address;
};

/// Slow paths that all code in one CodeCache shares.
struct Routines {
  Trampoline trampoline;
  /// Jump target. Leaves native code with the Exit in ecx, at the instruction address in rax.
  const uint8_t* exit;
  /// Jump target. Calls handle_stub on the Stub in rax, and continues where it says.
  const uint8_t* handle_stub;
  /// Replaces rax, a result of Value::encode_float that is not immediate, with a boxed float.
  const uint8_t* box_float;
  /// The write barrier for the word at rax, in an old object. Preserves rdx and every slot.
  const uint8_t* remember_slot;
};

Routines emit_routines(Assembler& code, const Trampoline& trampoline);

/// Copies kHeapTop and kFuel to the Machine, before a call to C++ that may use them.
void emit_heap_store(Assembler& code);
/// The inverse of emit_heap_store.
void emit_heap_load(Assembler& code);
/// Sets the zero flag if `pointer`, which this overwrites, is in the nursery.
void emit_nursery_test(Assembler& code, const x86::Gp& pointer);

}  // namespace alate::jit
