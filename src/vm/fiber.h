#pragma once

#include <memory>

#include "heap/private_heap.h"

namespace alate {

/// The Scheme state of one process while no Machine is attached to it: its heap, dynamic registers
/// and innermost frames. It holds only Values, never a machine address.
class Fiber {
 public:
  /// In bytes, excluding sizeof(Fiber).
  size_t get_memory_size() const { return heap_.get_size() + capacity_ * sizeof(Value); }

  /// Calls `visit(Value)` on each pointer into the shared space, including those in garbage. To
  /// exclude those, first attach a Machine, run a major collection and detach.
  template <typename Visitor>
  void visit_shared_pointers(Visitor&& visit) const {
    heap_.visit_shared_pointers(visit);
    for (size_t index = 0; index < word_count_; ++index) {
      if (is_shared_pointer(words_[index])) visit(words_[index]);
    }
  }

 private:
  friend class Machine;

  struct WordsDeleter {
    void operator()(Value* words) const { std::free(words); }
  };

  /// Takes ownership of `memory`, which has room for `capacity` words.
  void replace_words(void* memory, size_t capacity) {
    if (memory == nullptr) throw std::bad_alloc();
    words_.reset(static_cast<Value*>(memory));
    capacity_ = capacity;
  }

  PrivateHeap heap_;
  /// The dynamic registers, then the slots of a FramesRef.
  std::unique_ptr<Value[], WordsDeleter> words_;
  uint32_t word_count_ = 0;
  uint16_t capacity_ = 0;  ///< A few callers and one frame of at most kMaxRegisterCount.
  uint16_t detach_count_ = 0;
};

}  // namespace alate
