#pragma once

#include <functional>

#include "base/lowest_bit.h"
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
  bool try_extend(size_t memory_limit);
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
  void save_frames(std::span<Value> slots) const;
  /// The inverse of save_frames, for trusted `slots`.
  void load_frames(std::span<const Value> slots);
  /// Throws SchemeError unless load_frames may be called on `slots`.
  static void validate_frames(std::span<const Value> slots);

  // The packed form is a faster alternative to save_frames for a shallow stack, valid only on this
  // node: a header, then only the live words. Its instruction and return addresses point into no
  // heap, so every word may be scanned as a Value.

  /// A bit for each live word from `bottom` on, or 0 if the stack is too deep to be packed. Makes
  /// each link interpreted, so native code must not be running.
  uint64_t prepare_packing() {
    if (pc == nullptr) return 0;
    const Code& code = get_code(frame);
    if (frame - bottom + code.register_count > kMaxPackedDepth) return 0;
    const uint64_t live_mask = code.get_live_registers(0).data()[pc - code.instructions];
    return frame == bottom ? live_mask : prepare_callers(live_mask);
  }
  static size_t get_packed_word_count(uint64_t live_mask) {
    return kPackedHeaderWords + std::popcount(live_mask);
  }
  /// Returns the number of `words` written, or 0 if they are too few or a live word may point into
  /// the nursery of `heap`.
  size_t pack_frames(uint64_t live_mask, std::span<Value> words, const Heap& heap) const {
    if (words.size() <= kPackedHeaderWords || heap.is_young(parent_)) return 0;
    Value* __restrict word = words.data();
    new (word) PackedHeader{parent_, parent_end_ << 8 | (frame - bottom) << 1, live_mask << 1, pc};
    word += kPackedHeaderWords;
    const Value* const registers = bottom;
    const Heap::YoungRange young = heap.get_young_range();
    do {
      const Value content = registers[find_lowest_bit(live_mask)];
      if (young.contains(content) || word == words.data() + words.size()) return 0;
      *word++ = content;
    } while ((live_mask &= live_mask - 1) != 0);
    return word - words.data();
  }
  /// The common case of pack_frames: the only frame has stopped where it did when `words` were
  /// packed, as a server's loop does. After a failure, `words` must be written anew.
  bool try_repack_frame(Value* words, const Heap& heap) const {
    const auto& header = *reinterpret_cast<const PackedHeader*>(words);
    const Value* const registers = frame;
    if (header.pc != pc || registers != bottom || header.positions != parent_end_ << 8 ||
        header.parent != parent_)
      return false;
    const Heap::YoungRange young = heap.get_young_range();
    uint64_t live_mask = header.live_mask >> 1;
    words += kPackedHeaderWords;
    do {
      const Value content = registers[find_lowest_bit(live_mask)];
      *words++ = content;
      if (young.contains(content)) return false;
    } while ((live_mask &= live_mask - 1) != 0);
    return true;
  }
  void unpack_frames(const Value* words) {
    const PackedHeader header = *reinterpret_cast<const PackedHeader*>(words);
    Value* const registers = bottom;
    parent_ = header.parent;
    parent_end_ = header.positions >> 8;
    frame = registers + (static_cast<uint8_t>(header.positions) >> 1);
    pc = header.pc;
    restored_word_count_ = 0;
    words += kPackedHeaderWords;
    uint64_t live_mask = header.live_mask >> 1;
    do {
      registers[find_lowest_bit(live_mask)] = *words++;
    } while ((live_mask &= live_mask - 1) != 0);
  }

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

  /// The integers are shifted left by one, so that they read as fixnums.
  struct PackedHeader {
    Value parent;
    uint64_t positions;  ///< `parent_end_`, above 7 bits of the distance from `bottom` to `frame`.
    uint64_t live_mask;
    const Instruction* pc;
  };
  static constexpr size_t kPackedHeaderWords = sizeof(PackedHeader) / sizeof(Value);
  static constexpr ptrdiff_t kMaxPackedDepth = 63;

  uint64_t prepare_callers(uint64_t live_mask);
  bool restore_callers();
  void pop_exhausted_parent();
  const Instruction* get_call(Value* registers) const;
  void save_callers(Value* slots) const;
  void shrink_buffer();
  void link_frames(std::span<const Value> words, bool ends_with_caller);

  const NativeTier* native_tier_;
  Value parent_ = kFalse;  ///< A FramesRef, or #f.
  size_t parent_end_ = 0;
  /// Since frames were last moved to the heap. restore_caller brings back one frame at first, so
  /// that capturing again is cheap, and then more in proportion to this.
  size_t restored_word_count_ = 0;
  int deep_collection_count_ = 0;
};

}  // namespace alate
