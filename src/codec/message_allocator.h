#pragma once

#include <array>
#include <cstdlib>
#include <new>
#include <utility>

namespace alate {

/// One thread's free lists of small blocks, in front of malloc. Sizes are multiples of 8.
class MessageAllocator {
 public:
  MessageAllocator() = default;
  MessageAllocator(const MessageAllocator&) = delete;
  MessageAllocator& operator=(const MessageAllocator&) = delete;
  ~MessageAllocator() {
    for (FreeBlock* block : free_lists_) {
      while (block != nullptr) std::free(std::exchange(block, block->next));
    }
  }

  /// Makes the calling thread use this object, which must outlive the thread.
  void attach_thread() { current_ = this; }

  static void* allocate_block(size_t size) {
    if (FreeBlock** list = find_list(size); list != nullptr && *list != nullptr) {
      return std::exchange(*list, (*list)->next);
    }
    void* block = std::malloc(size);
    if (block == nullptr) throw std::bad_alloc();
    return block;
  }

  static void free_block(void* block, size_t size) {
    FreeBlock** list = find_list(size);
    const size_t length = list != nullptr && *list != nullptr ? (*list)->length : 0;
    if (list == nullptr || length == kMaxListLength) return std::free(block);
    *list = new (block) FreeBlock{*list, length + 1};
  }

 private:
  static constexpr size_t kMaxSize = 256;
#if defined(__SANITIZE_ADDRESS__)
  static constexpr size_t kMaxListLength = 0;
#else
  static constexpr size_t kMaxListLength = 256;
#endif

  struct FreeBlock {
    FreeBlock* next;
    size_t length;
  };

  static FreeBlock** find_list(size_t size) {
    return current_ != nullptr && size <= kMaxSize ? &current_->free_lists_[size / 8] : nullptr;
  }

  static inline thread_local constinit MessageAllocator* current_ = nullptr;
  std::array<FreeBlock*, kMaxSize / 8 + 1> free_lists_{};
};

}  // namespace alate
