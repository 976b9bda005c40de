#pragma once

#include "jit/abi.h"
#include "jit/context.h"
#include "jit/samples.h"

namespace alate {
class Machine;
}

namespace alate::jit {

/// The values of a Context, while native code is stopped at a stub.
class InterruptedFrames {
 public:
  InterruptedFrames(const Context& context, Value* slots, SavedRegisters& registers)
      : context_(context), slots_(slots), registers_(registers) {}

  Samples read_samples() const;
  /// Stores the frames in the interpreter's form, and sets the stack's position.
  void publish(Machine& machine);
  /// Undoes `publish`, taking the values from the stack because a collection may have moved them.
  void reload();

 private:
  template <typename FloatAllocator>
  Value read_value(const Slot& slot, size_t index, FloatAllocator& allocator) const;

  const Context& context_;
  Value* slots_;
  SavedRegisters& registers_;
};

}  // namespace alate::jit
