#pragma once

#include <array>
#include <cstddef>
#include <new>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace alate {

/// One thread's free lists of small blocks, in front of malloc. Any thread may allocate or free any
/// block. Full lists pass between threads through a bounded shared pool, so a thread that only
/// frees supplies one that only allocates, with one lock per list.
class BlockAllocator {
 public:
  BlockAllocator() = default;
  BlockAllocator(const BlockAllocator&) = delete;
  BlockAllocator& operator=(const BlockAllocator&) = delete;
  ~BlockAllocator();

  /// Makes the calling thread use this object, which must outlive the thread. Other threads use
  /// malloc directly.
  void attach_thread();

  /// Returns `size` bytes, aligned to 16. Throws std::bad_alloc.
  static void* allocate_block(size_t size) {
    FreeList* list = find_list(size);
    if (list == nullptr || list->first == nullptr) [[unlikely]]
      return allocate_uncached(size);
    ++list->vacancy_count;
    return std::exchange(list->first, list->first->next);
  }
  /// Starts loading the block that the next allocate_block(size) will return.
  static void prefetch_next_block(size_t size) {
    if (const FreeList* list = find_list(size)) prefetch_bytes(list->first, 4 * kCacheLineSize);
  }
  /// As allocate_block, at the start of a cache line.
  static void* allocate_aligned_block(size_t size);

  /// `size` must be the one that `block` was allocated with.
  static void free_block(void* block, size_t size) {
    FreeList* list = find_list(size);
    if (list == nullptr || list->vacancy_count == 0) [[unlikely]]
      return free_uncached(block, size);
    --list->vacancy_count;
    list->first = new (block) FreeBlock{list->first};
  }

  /// Returns the blocks of the shared pool to malloc.
  static void release_shared_pool();

 private:
  struct FreeBlock {
    FreeBlock* next;
  };
  struct FreeList {
    FreeBlock* first = nullptr;
    size_t vacancy_count = 0;
  };
  class SharedPool;

  static constexpr size_t kFineStep = 16;
  static constexpr size_t kCoarseStep = 256;
  static constexpr size_t kMaxFineSize = 1024;
  static constexpr size_t kMaxSize = 8192;
  static constexpr size_t kCoarseOffset = kMaxFineSize / kFineStep - kMaxFineSize / kCoarseStep;
  static constexpr size_t kClassCount = kMaxSize / kCoarseStep + kCoarseOffset + 1;

  static size_t get_class_index(size_t size) {
    if (size <= kMaxFineSize) [[likely]]
      return (size + kFineStep - 1) / kFineStep;
    return (size + kCoarseStep - 1) / kCoarseStep + kCoarseOffset;
  }
  static FreeList* find_list(size_t size) {
    return current_ != nullptr && size <= kMaxSize ? &current_->lists_[get_class_index(size)]
                                                   : nullptr;
  }
  static size_t round_size(size_t size);
  static size_t get_list_capacity(size_t size);
  static void* allocate_uncached(size_t size);
  static void free_uncached(void* block, size_t size);
  static void release_blocks(FreeBlock* first);

  static inline thread_local constinit BlockAllocator* current_ = nullptr;
  std::array<FreeList, kClassCount> lists_{};
  /// Full lists. They keep the blocks of a thread whose use oscillates in its own cache.
  std::array<std::vector<FreeBlock*>, kClassCount> spare_lists_;
  size_t spare_list_count_ = 0;
};

/// A base class whose instances `new` takes from the BlockAllocator.
struct BlockAllocated {
  static void* operator new(size_t size) { return BlockAllocator::allocate_block(size); }
  static void operator delete(void* block, size_t size) { BlockAllocator::free_block(block, size); }
};

}  // namespace alate
