#pragma once

#include <functional>

#include "bytecode/closure.h"
#include "bytecode/frames.h"
#include "heap/heap.h"
#include "vm/native_tier.h"

namespace alate {

/// The two words below R[0] of a frame on the stack.
struct FrameLink {
  /// The caller's kCall instruction, whose operand b is the distance to the caller's R[0]. Null in
  /// the oldest frame. Not initialized if the link is native.
  const Instruction* call;
  /// NativeTier::interpreter_return_address, or else the link is native.
  const void* return_address;
};

/// The innermost frames of the running process, which grow upwards in a worker's buffer. Older
/// frames are in FramesRef objects, and come back a few at a time as the process returns to them.
/// Both tiers use this layout.
class Stack {
 public:
  /// The initial distance from `bottom` to `limit`.
  static constexpr size_t kCapacityWords = size_t{1} << 17;

  explicit Stack(const NativeTier* native_tier);
  Stack(const Stack&) = delete;
  Stack& operator=(const Stack&) = delete;
  ~Stack();

  static FrameLink& get_link(Value* registers) {
    return reinterpret_cast<FrameLink*>(registers)[-1];
  }
  static const Code& get_code(const Value* registers) {
    return ClosureRef(registers[0]).get_code();
  }

  /// Drops every frame. Afterwards `pc` is null.
  void clear() {
    frame = bottom;
    pc = nullptr;
    parent_ = kFalse;
    parent_end_ = 0;
    restored_word_count_ = 0;
  }

  /// Raises `limit`, unless it is already raised. Returns whether it did.
  bool try_extend();
  /// Undoes try_extend and frees the extra memory. No frame may be beyond the initial limit.
  void release_extension() {
    if (limit != bottom + kCapacityWords) [[unlikely]]
      shrink_buffer();
  }
  /// Call before a collection. Spills frames that several collections in a row have had to scan.
  void spill_if_persistently_deep(Heap& heap);

  /// Moves all frames but the current one to the heap.
  void spill_callers(Heap& heap);
  /// A lower bound, in bytes, on the frames in the heap. It is exact unless they are in thousands
  /// of objects.
  size_t estimate_spilled_size() const;
  /// Spills, and returns a FramesRef for the frames that the current one returns to.
  Value capture_callers(Heap& heap);
  /// Drops every frame; the next restore_caller continues with `frames`.
  void replace_callers(FramesRef frames);
  /// After the oldest frame has returned: makes its caller current, with `pc` at the kCall. Returns
  /// false if there is none. Throws SchemeError if the saved frames are malformed.
  bool restore_caller();

  /// The number of words that save_frames writes.
  size_t get_saved_word_count() const;
  /// Writes the slots of a FramesRef whose last frame is the current one, stopped before `pc`.
  /// Returns whether one of them may point into the nursery of `heap`.
  bool save_frames(std::span<Value> slots, const Heap& heap) const;
  /// The common case of save_frames: one small frame with no young word. Returns the number of
  /// slots that it has written, or 0 if the general case is needed.
  size_t try_save_only_frame(std::span<Value> slots, const Heap& heap) const {
    if (frame != bottom || pc == nullptr || heap.is_young(parent_)) return 0;
    const Code& code = get_code(frame);
    if (code.register_count > 64) return 0;
    const size_t instruction_index = pc - code.instructions;
    uint64_t live_bits = code.get_live_registers(0).data()[instruction_index];
    const size_t frame_size = std::bit_width(live_bits) + kLinkWords;
    if (FramesRef::kFirstFrameSlot + frame_size > slots.size()) return 0;
    Value* __restrict word = slots.data() + FramesRef::kFirstFrameSlot;
    for (const Value* source = frame; live_bits != 0; live_bits >>= 1, ++source) {
      const Value content = (live_bits & 1) != 0 ? *source : Value{};
      if (heap.is_young(content)) return 0;
      *word++ = content;
    }
    word[0] = Value::from_fixnum(instruction_index);
    word[1] = Value::from_fixnum(frame_size);
    slots[FramesRef::kParentSlot] = parent_;
    slots[FramesRef::kParentEndSlot] = Value::from_fixnum(parent_end_);
    return FramesRef::kFirstFrameSlot + frame_size;
  }
  /// The inverse of save_frames, for trusted `slots`.
  void load_frames(std::span<const Value> slots);
  /// Throws SchemeError unless load_frames may be called on `slots`.
  static void validate_frames(std::span<const Value> slots);

  void scan_roots(Collector& collector);

  /// Calls `visit(code, instruction_index)` on each frame, innermost first, until it returns false.
  void visit_frames(const std::function<bool(const Code&, size_t)>& visit) const;

  Value* frame;                     ///< R[0] of the current frame.
  const Instruction* pc = nullptr;  ///< The instruction that the current frame executes next.
  Value* const bottom;              ///< R[0] of the oldest frame.
  /// A frame may be entered only if its R[0] is at most here. Beyond it there is room for the frame
  /// itself and for what native code inlines into it.
  Value* limit;
  const void* const interpreter_return_address;

 private:
  friend struct MachineLayout;

  bool restore_callers();
  void pop_exhausted_parent();
  const Instruction* get_call(Value* registers) const;
  bool save_callers(Value* slots, const Heap& heap) const;
  void shrink_buffer();
  void link_frames(std::span<const Value> words);

  const NativeTier* native_tier_;
  Value parent_ = kFalse;  ///< A FramesRef, or #f.
  size_t parent_end_ = 0;
  /// Since frames were last moved to the heap. restore_caller brings back one frame at first, so
  /// that capturing again is cheap, and then more in proportion to this.
  size_t restored_word_count_ = 0;
  int deep_collection_count_ = 0;
};

}  // namespace alate
