#pragma once

#include "bytecode/code.h"

namespace alate {

class Machine;

/// Makes native code continue past the head of the armed loop of `site`, `iteration_count` times.
struct LoopCountdown {
  const void* site = nullptr;
  int64_t iteration_count = 0;
};

/// What the VM needs from the compiler to machine code. Implementations are thread-safe.
class NativeTier {
 public:
  /// Why native code gave control back. The Machine's stack and the Heap's registers are then up to
  /// date, and every live register of every frame holds a Value.
  enum class Exit : uint8_t {
    kInterpret,  ///< Interpret from the stack's `pc`, without first re-entering native code.
    kResume,     ///< Continue at the stack's `pc` in either tier.
    kPoll,       ///< The fuel or the stack is exhausted; poll, then resume at `pc`.
    kSignal,     ///< The built-in procedure that the instruction at `pc` called returned kSignal.
    kReturn,     ///< `frame` returns `result`, and its link is not native.
  };
  struct Result {
    Exit exit;
    Value result;
  };

  /// Called once Code::entry_count reaches `threshold`, for an instruction that has no entry in
  /// Code::native_entries: instruction 0, a kLoop, the one after a kCall, or one that is resumed.
  /// Returns an address for `enter`, or nullptr to keep interpreting.
  virtual const void* compile_entry(Machine& machine, const Code& code, size_t index) = 0;

  /// The kCall instruction that a native return address belongs to.
  virtual const Instruction* get_call_instruction(const void* return_address) const = 0;

  /// Runs the stack's current frame from `address`: an entry, or the return address in the frame's
  /// native link, which receives `result`.
  Result (*enter)(Machine& machine, const void* address, Value result) = nullptr;
  uint32_t threshold = 0;
  /// The return address in a link that is not native. Code there exits with Exit::kReturn.
  const void* interpreter_return_address = nullptr;

 protected:
  ~NativeTier() = default;
};

}  // namespace alate
