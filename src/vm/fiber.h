#pragma once

#include "base/prefetch.h"
#include "heap/private_heap.h"

namespace alate {

/// The Scheme state of one process while no Machine is attached to it: its heap, dynamic registers
/// and innermost frames. It holds no address of native code that could be discarded.
class Fiber {
 public:
  Fiber() = default;
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber() { replace_words(nullptr, 0); }

  /// Frees the heap and the frames.
  void clear() {
    heap_.clear();
    clear_frames();
  }
  void clear_frames() {
    replace_words(nullptr, 0);
    word_count_ = 0;
    detach_count_ = 0;
  }

  /// Starts to load what Machine::attach and the first instructions will read.
  void prefetch_state() const {
    __builtin_prefetch(words_);
    __builtin_prefetch(words_ + word_count_);
    heap_.prefetch_objects();
  }

  /// In bytes, excluding sizeof(Fiber).
  size_t get_memory_size() const {
    return heap_.get_size() + heap_.get_tape_size() + capacity_ * sizeof(Value);
  }
  /// Whether the process is inside `gradient`, so that its state cannot leave the node.
  bool has_tape() const { return heap_.get_tape_size() != 0; }

  void prefetch_frames() const { prefetch_bytes(words_, 3 * kCacheLineSize); }

  /// Calls `visit(Value)` on each pointer into the shared space, including those in garbage. To
  /// exclude those, first attach a Machine, run a major collection and detach.
  template <typename Visitor>
  void visit_shared_pointers(Visitor&& visit) const {
    heap_.visit_shared_pointers(visit);
    for (size_t index = 0; index < word_count_; ++index) {
      if (is_shared_pointer(words_[index])) visit(words_[index]);
    }
  }

  /// Calls `visit(Value)` on each root of the heap.
  template <typename Visitor>
  void visit_roots(Visitor&& visit) const {
    heap_.visit_overlay(visit);
    std::for_each_n(words_, word_count_, visit);
  }

 private:
  friend class Machine;

  /// Takes ownership of `memory`, a block of `capacity` words from the BlockAllocator.
  void replace_words(void* memory, size_t capacity) {
    if (words_ != nullptr) BlockAllocator::free_block(words_, capacity_ * sizeof(Value));
    words_ = static_cast<Value*>(memory);
    capacity_ = capacity;
    is_packed_ = false;
  }

  PrivateHeap heap_;
  /// The dynamic registers, then the result of Stack::pack_frames or the slots of a FramesRef.
  Value* words_ = nullptr;
  uint32_t word_count_ = 0;
  uint16_t capacity_ = 0;  ///< A few callers and one frame of at most kMaxRegisterCount.
  uint8_t detach_count_ = 0;
  bool is_packed_ : 1 = false;
};

}  // namespace alate
