#include "base/block_allocator.h"

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <vector>

namespace alate {
namespace {

constexpr size_t kMaxListBytes = 16 << 10;
constexpr size_t kMaxListLength = 128;
/// Beyond this many in all, a thread keeps only one spare list per class.
constexpr size_t kMaxSpareListCount = 32;
constexpr size_t kMaxPooledListCount = 256;

}  // namespace

/// Full lists that no thread owns.
class BlockAllocator::SharedPool {
 public:
  /// Never destroyed, because threads may free blocks until the process exits.
  static SharedPool& get_instance() {
    static auto* pool = new SharedPool;
    return *pool;
  }

  /// Returns false if the pool is full.
  bool try_push_list(size_t class_index, FreeBlock* list) {
    const std::lock_guard guard(mutex_);
    if (list_count_ == kMaxPooledListCount) return false;
    lists_[class_index].push_back(list);
    ++list_count_;
    has_list_[class_index].store(true, std::memory_order_relaxed);
    return true;
  }

  /// Returns null if there is no list of the class.
  FreeBlock* pop_list(size_t class_index) {
    if (!has_list_[class_index].load(std::memory_order_relaxed)) return nullptr;
    const std::lock_guard guard(mutex_);
    std::vector<FreeBlock*>& lists = lists_[class_index];
    if (lists.empty()) return nullptr;
    FreeBlock* list = lists.back();
    lists.pop_back();
    --list_count_;
    has_list_[class_index].store(!lists.empty(), std::memory_order_relaxed);
    return list;
  }

 private:
  std::array<std::atomic<bool>, kClassCount> has_list_{};
  std::array<std::vector<FreeBlock*>, kClassCount> lists_;
  std::mutex mutex_;
  size_t list_count_ = 0;
};

BlockAllocator::~BlockAllocator() {
  for (const FreeList& list : lists_) release_blocks(list.first);
  for (const auto& lists : spare_lists_) std::ranges::for_each(lists, release_blocks);
}

void BlockAllocator::attach_thread() {
#if !defined(__SANITIZE_ADDRESS__)  // A cached block would hide a use after free.
  current_ = this;
#endif
}

size_t BlockAllocator::round_size(size_t size) {
  if (size > kMaxSize) return size;
  const size_t step = size <= kMaxFineSize ? kFineStep : kCoarseStep;
  return (size + step - 1) / step * step;
}

size_t BlockAllocator::get_list_capacity(size_t size) {
  return std::clamp<size_t>(kMaxListBytes / round_size(size), 1, kMaxListLength);
}

void* BlockAllocator::allocate_uncached(size_t size) {
  if (FreeList* list = find_list(size)) {
    const size_t class_index = get_class_index(size);
    FreeBlock* block = nullptr;
    if (std::vector<FreeBlock*>& spare_lists = current_->spare_lists_[class_index];
        !spare_lists.empty()) {
      block = spare_lists.back();
      spare_lists.pop_back();
      --current_->spare_list_count_;
    } else {
      block = SharedPool::get_instance().pop_list(class_index);
    }
    if (block != nullptr) {
      *list = {block->next, 1};
      return block;
    }
  }
  void* block = std::malloc(round_size(size));
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void* BlockAllocator::allocate_aligned_block(size_t size) {
  void* block = nullptr;
  if (posix_memalign(&block, kCacheLineSize, round_size(size)) != 0) throw std::bad_alloc();
  return block;
}

void BlockAllocator::free_uncached(void* block, size_t size) {
  FreeList* list = find_list(size);
  if (list == nullptr) return std::free(block);
  const size_t class_index = get_class_index(size);
  FreeBlock* full_list = list->first;
  *list = {new (block) FreeBlock{nullptr}, get_list_capacity(size) - 1};
  if (full_list == nullptr) return;
  std::vector<FreeBlock*>& spare_lists = current_->spare_lists_[class_index];
  if (spare_lists.empty() || current_->spare_list_count_ < kMaxSpareListCount) {
    spare_lists.push_back(full_list);
    ++current_->spare_list_count_;
  } else if (!SharedPool::get_instance().try_push_list(class_index, full_list)) {
    release_blocks(full_list);
  }
}

void BlockAllocator::release_shared_pool() {
  for (size_t class_index = 0; class_index < kClassCount; ++class_index) {
    // Bounded, because other threads may refill the pool meanwhile.
    for (size_t count = 0; count < kMaxPooledListCount; ++count) {
      FreeBlock* list = SharedPool::get_instance().pop_list(class_index);
      if (list == nullptr) break;
      release_blocks(list);
    }
  }
}

void BlockAllocator::release_blocks(FreeBlock* first) {
  while (first != nullptr) std::free(std::exchange(first, first->next));
}

}  // namespace alate
