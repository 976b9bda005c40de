#pragma once

#include <cstddef>

#include "value/record_type.h"
#include "vm/machine.h"

namespace alate {

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"  // Machine has no virtual base class.

/// The byte offsets, within a Machine, of the members that native code uses.
struct MachineLayout {
  static constexpr size_t kHeapTop = offsetof(Machine, heap_.registers.top);
  static constexpr size_t kFuel = offsetof(Machine, heap_.registers.fuel);
  static constexpr size_t kNurseryBegin = offsetof(Machine, heap_.registers.nursery_begin);
  static constexpr size_t kRememberedRange = offsetof(Machine, heap_.registers.remembered_range);
  static constexpr size_t kDynamicRegisters = offsetof(Machine, dynamic_);
  static constexpr size_t kFrame = offsetof(Machine, stack_.frame);
  static constexpr size_t kPc = offsetof(Machine, stack_.pc);
  static constexpr size_t kTape = offsetof(Machine, heap_.registers.tape);
  static constexpr size_t kStackLimit = offsetof(Machine, stack_.limit);
  static constexpr size_t kStackBottom = offsetof(Machine, stack_.bottom);
  static constexpr size_t kParentFrames = offsetof(Machine, stack_.parent_);
  static constexpr size_t kParentEnd = offsetof(Machine, stack_.parent_end_);
  static constexpr size_t kRestoredWordCount = offsetof(Machine, stack_.restored_word_count_);
  static constexpr size_t kIsInterrupted = offsetof(Machine, is_interrupted_);
  static constexpr size_t kCountedSite = offsetof(Machine, loop_countdown_.site);
  static constexpr size_t kCountdown = offsetof(Machine, loop_countdown_.iteration_count);
};

/// The byte offsets of members of a Code from its tagged Value.
struct CodeLayout {
  static constexpr int kValueOffset = NodeObject::kHeaderOffset + Value::kObjectTag;
  static constexpr int kFixedArity = offsetof(Code, fixed_arity) - kValueOffset;
  static constexpr int kInstructions = offsetof(Code, instructions) - kValueOffset;
  static constexpr int kNativeEntries = offsetof(Code, native_entries) - kValueOffset;
  static constexpr int kNativeCallEntry = offsetof(Code, native_call_entry) - kValueOffset;
};

/// Likewise for a RecordType.
struct RecordTypeLayout {
  static constexpr int kFieldCount = offsetof(RecordType, field_count_) - CodeLayout::kValueOffset;
  static constexpr int kUnqualifiedType =
      offsetof(RecordType, unqualified_type_) - CodeLayout::kValueOffset;
  /// The flag is the low byte of the word at this offset.
  static constexpr int kHasQualifiedForm =
      offsetof(RecordType, has_qualified_form_) - CodeLayout::kValueOffset;
  static_assert(offsetof(RecordType, has_qualified_form_) % sizeof(Value) == 0);
};

#pragma GCC diagnostic pop

}  // namespace alate
