#pragma once

#include <asmjit/x86.h>

#include <array>

#include "value/value.h"

// The conventions of native code.
//
// Frames are on the Machine's Stack, never on the C stack, and rsp is constant and 16-byte aligned.
// A caller advances kFrame and executes `call`; the callee pops the return address into its
// FrameLink, and pushes it again just before `ret`, so that the CPU predicts returns. The result is
// in rax, tagged. A call preserves only the four dedicated registers.
//
// rax, rcx, rdx, xmm0 and xmm1 are scratch registers: no slot is ever in one of them.
namespace alate::jit {

namespace x86 = asmjit::x86;
using Condition = x86::CondCode;

inline constexpr x86::Gp kFrame = x86::rbx;    ///< The address of slot 0.
inline constexpr x86::Gp kMachine = x86::r13;  ///< The Machine.
inline constexpr x86::Gp kFuel = x86::r14;     ///< Heap::Registers::fuel.
inline constexpr x86::Gp kHeapTop = x86::r15;  ///< Heap::Registers::top.

/// The registers that hold slots: rsi, rdi, r8 to r11, then rbp and r12, which C++ preserves.
inline constexpr std::array<int8_t, 8> kSlotGprs = {6, 7, 8, 9, 10, 11, 5, 12};
inline constexpr std::array<int8_t, 14> kSlotXmms = {2, 3,  4,  5,  6,  7,  8,
                                                     9, 10, 11, 12, 13, 14, 15};
constexpr bool is_callee_saved(int8_t gpr) { return gpr == 5 || gpr == 12; }

/// At Code::native_call_entry, this many of R[0], R[1]... are in kSlotGprs and the rest are on the
/// stack. The caller has already adapted the arguments to the parameter list.
inline constexpr int kRegisterArgumentCount = 5;

inline constexpr int kWordSize = sizeof(Value);

inline x86::Mem address_slot(int slot) { return x86::qword_ptr(kFrame, slot * kWordSize); }
inline x86::Mem address_return_link() { return address_slot(-1); }
inline x86::Mem address_machine_field(size_t offset) {
  return x86::qword_ptr(kMachine, static_cast<int32_t>(offset));
}
/// Word `index`, counting any header, of the object that the tagged `pointer` refers to.
inline x86::Mem address_word(const x86::Gp& pointer, uint64_t tag, size_t index) {
  return x86::qword_ptr(pointer, static_cast<int32_t>(index * kWordSize - tag));
}
/// `address` must be in the same CodeCache as the instruction.
inline x86::Mem address_relative(const void* address) {
  return x86::ptr_rel(reinterpret_cast<uint64_t>(address));
}

/// Every register that can hold a slot, as the stub routine saves them, indexed by number.
struct SavedRegisters {
  Value gprs[16];
  double xmms[16];
};

}  // namespace alate::jit
