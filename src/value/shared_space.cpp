#include "value/shared_space.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <unistd.h>
#if defined(__SANITIZE_ADDRESS__)
#include <sanitizer/lsan_interface.h>
#endif

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "value/allocation_count.h"
#include "value/error.h"

namespace alate {

uintptr_t shared_space_base;

namespace {

constexpr size_t kPageSize = size_t{64} << 10;
constexpr size_t kHugePageSize = size_t{2} << 20;
constexpr uint32_t kPageCount = kSharedSpaceSize / kPageSize;
constexpr size_t kMaxSmallSize = kPageSize / 4;
constexpr size_t kMaxRetainedRunLength = kHugePageSize / kPageSize;
constexpr size_t kMaxRetainedPageCount = (size_t{16} << 20) / kPageSize;
constexpr size_t kLargeAllocationSize = size_t{256} << 10;

struct FreeBlock {
  FreeBlock* next;
  uint64_t zero;
};

/// A page is unused, divided into equal small blocks, or part of one large block.
struct Page {
  uint32_t block_size;   ///< Zero unless the page has small blocks.
  uint32_t first_index;  ///< The page where this page's run starts.
  uint32_t run_length;   ///< Nonzero for the first page of an allocated run.
  uint16_t live_count;
  uint16_t initialized_count;  ///< Later blocks have never been handed out.
  FreeBlock* free_list;

  bool is_full() const { return live_count == kPageSize / block_size; }
};

Page* pages;
std::atomic<void (*)()> large_allocation_listener = nullptr;

[[gnu::constructor(101)]] void reserve_shared_space() {
  shared_space_base = reinterpret_cast<uintptr_t>(reserve_address_space(kSharedSpaceSize));
  pages = static_cast<Page*>(reserve_address_space(kPageCount * sizeof(Page)));
}

char* get_page_address(size_t index) {
  return reinterpret_cast<char*>(shared_space_base + index * kPageSize);
}

size_t get_page_index(const void* address) {
  return (reinterpret_cast<uintptr_t>(address) - shared_space_base) / kPageSize;
}

/// Rounds up to one of four sizes per power of two, which wastes at most 25%.
size_t round_small_size(size_t size) {
  const size_t step = std::max<size_t>(16, std::bit_floor(size) / 4);
  return (size + step - 1) & ~(step - 1);
}

class BlockAllocator {
 public:
  void* allocate_block(size_t size) {
    std::unique_lock lock(mutex_);
    if (size <= kMaxSmallSize) return allocate_small_block(round_small_size(size));
    const size_t run_length = (size + kPageSize - 1) / kPageSize;
    if (run_length > kMaxRetainedRunLength || retained_runs_[run_length].empty()) {
      char* block = get_page_address(allocate_run(run_length));
      if (size >= 2 * kHugePageSize) madvise(block, size, MADV_HUGEPAGE);
      count_allocation(run_length * kPageSize);
      return block;
    }
    count_allocation(run_length * kPageSize);
    const uint32_t index = pop_retained_run(run_length);
    assign_run(index, run_length);
    char* block = get_page_address(index);
    new (block) FreeBlock{};
    lock.unlock();
    // No share is charged for the pages that only an earlier block has touched.
    const size_t system_page_size = getpagesize();
    const size_t used_size =
        (size + size / 8) / system_page_size * system_page_size + system_page_size;
    if (used_size < run_length * kPageSize)
      madvise(block + used_size, run_length * kPageSize - used_size, MADV_DONTNEED);
    return block;
  }

  void free_block(void* block) {
    const uint32_t index = get_page_index(block);
    Page& page = pages[index];
    std::unique_lock lock(mutex_);
    const uint32_t run_length = page.run_length;
    const bool has_small_blocks = page.block_size != 0;
    if (has_small_blocks && !free_small_block(index, block)) return;
    page = {};
    if (has_small_blocks || run_length > kMaxRetainedRunLength ||
        retained_page_count_ + run_length > kMaxRetainedPageCount)
      return release_run(lock, index, run_length);
    retained_runs_[run_length].push_back(index);
    retained_page_count_ += run_length;
  }

  void release_retained_runs() {
    std::unique_lock lock(mutex_);
    for (size_t length = 1; length <= kMaxRetainedRunLength; ++length) {
      while (!retained_runs_[length].empty()) release_run(lock, pop_retained_run(length), length);
    }
  }

  void shrink_block(void* block, size_t size) {
    const uint32_t index = get_page_index(block);
    const uint32_t run_length = (size + kPageSize - 1) / kPageSize;
    const std::lock_guard lock(mutex_);
    const uint32_t excess_length = std::exchange(pages[index].run_length, run_length) - run_length;
    if (excess_length == 0) return;
    for (const int advice : {MADV_DONTNEED, MADV_NOHUGEPAGE}) {
      madvise(get_page_address(index + run_length), excess_length * kPageSize, advice);
    }
    live_bytes_ -= excess_length * kPageSize;
    free_run(index + run_length, excess_length);
  }

  size_t visit_page(size_t index, const std::function<void(void*)>& visit) {
    const std::lock_guard lock(mutex_);
    const Page& page = pages[index];
    char* address = get_page_address(index);
    if (page.block_size == 0 && page.run_length != 0) visit(address);
    for (size_t block = 0; block < page.initialized_count; ++block) {
      visit(address + block * page.block_size);
    }
    index += std::max<size_t>(page.run_length, 1);
    while (index < used_page_count_ && pages[index].run_length == 0) ++index;
    return index < used_page_count_ ? index : 0;
  }

  void count_external_allocation(size_t size) { allocated_bytes_ += size; }
  void count_release(size_t size) { live_bytes_ -= size; }
  SharedSpaceUsage get_usage() const { return {live_bytes_, allocated_bytes_}; }

 private:
  void count_allocation(size_t size) {
    live_bytes_ += size;
    allocated_bytes_ += size;
  }

  void* allocate_small_block(size_t size) {
    std::set<uint32_t>& available = available_pages_[size / 16];
    if (available.empty()) pages[*available.insert(allocate_run(1)).first].block_size = size;
    const uint32_t index = *available.begin();
    Page& page = pages[index];
    ++page.live_count;
    if (page.is_full()) available.erase(available.begin());
    count_allocation(size);
    if (page.free_list != nullptr) return std::exchange(page.free_list, page.free_list->next);
    return get_page_address(index) + page.initialized_count++ * size;
  }

  /// Returns whether the page should be released. Each size keeps one page, to avoid thrashing.
  bool free_small_block(uint32_t index, void* block) {
    Page& page = pages[index];
    std::set<uint32_t>& available = available_pages_[page.block_size / 16];
    if (page.is_full()) available.insert(index);
    page.free_list = new (block) FreeBlock{page.free_list, 0};
    if (--page.live_count != 0 || available.size() == 1) return false;
    available.erase(index);
    return true;
  }

  uint32_t allocate_run(size_t length) {
    uint32_t first = used_page_count_;
    if (const auto run = free_runs_by_length_.lower_bound({length, 0});
        run != free_runs_by_length_.end()) {
      const size_t free_length = run->first;
      first = run->second;
      remove_free_run(first, free_length);
      if (free_length > length) add_free_run(first + length, free_length - length);
    } else if (length <= kPageCount - used_page_count_) {
      used_page_count_ += length;
#if defined(__SANITIZE_ADDRESS__)
      __lsan_register_root_region(get_page_address(first), length * kPageSize);
#endif
    } else {
      throw SchemeError(ErrorKind::kLimit, "the node's shared address space is exhausted");
    }
    assign_run(first, length);
    return first;
  }

  static void assign_run(uint32_t first, size_t length) {
    for (size_t index = first; index < first + length; ++index) pages[index].first_index = first;
    pages[first].run_length = length;
  }

  uint32_t pop_retained_run(size_t length) {
    const uint32_t first = retained_runs_[length].back();
    retained_runs_[length].pop_back();
    retained_page_count_ -= length;
    return first;
  }

  /// Returns the pages of an unused run to the OS, without `lock`, and then frees it.
  void release_run(std::unique_lock<std::mutex>& lock, uint32_t first, size_t length) {
    lock.unlock();
    const size_t size = length * kPageSize;
    madvise(get_page_address(first), size, MADV_DONTNEED);
    if (size >= 2 * kHugePageSize) madvise(get_page_address(first), size, MADV_NOHUGEPAGE);
    lock.lock();
    free_run(first, length);
  }

  void free_run(uint32_t first, size_t length) {
    if (const auto next = free_runs_.find(first + length); next != free_runs_.end()) {
      length += next->second;
      remove_free_run(next->first, next->second);
    }
    if (auto previous = free_runs_.lower_bound(first); previous != free_runs_.begin()) {
      --previous;
      if (previous->first + previous->second == first) {
        first = previous->first;
        length += previous->second;
        remove_free_run(first, previous->second);
      }
    }
    add_free_run(first, length);
  }

  void add_free_run(uint32_t first, size_t length) {
    free_runs_.emplace(first, length);
    free_runs_by_length_.emplace(length, first);
  }

  void remove_free_run(uint32_t first, size_t length) {
    free_runs_.erase(first);
    free_runs_by_length_.erase({length, first});
  }

  std::mutex mutex_;
  uint32_t used_page_count_ = 0;
  std::map<uint32_t, size_t> free_runs_;
  std::set<std::pair<size_t, uint32_t>> free_runs_by_length_;
  std::array<std::set<uint32_t>, kMaxSmallSize / 16 + 1> available_pages_;
  /// By length, the first pages of unused runs that are still resident. They are not free runs.
  std::array<std::vector<uint32_t>, kMaxRetainedRunLength + 1> retained_runs_;
  size_t retained_page_count_ = 0;
  std::atomic<size_t> live_bytes_ = 0;
  std::atomic<size_t> allocated_bytes_ = 0;
};

BlockAllocator& get_allocator() {
  static auto* allocator = new BlockAllocator;  // Never destroyed: threads may outlive main.
  return *allocator;
}

/// Holds the most recently freed blocks, poisoned.
class Quarantine {
 public:
  /// Returns the oldest block once the quarantine is full, and otherwise null.
  void* exchange_block(void* block) {
    const size_t size = get_shared_block_size(block);
    auto* const words = static_cast<uint64_t*>(block);
    words[0] = kPoisonWord;
    // The collector keeps reading the second word, which must show a free block.
    std::atomic_ref(words[1]).store(0);
    std::fill(words + 2, words + std::min(size, kOverwrittenSize) / sizeof(uint64_t), kPoisonWord);
    ASAN_POISON_MEMORY_REGION(words + 2, std::min(size, kOverwrittenSize) - sizeof(FreeBlock));
    protect_tail(block, PROT_NONE);

    const std::lock_guard lock(mutex_);
    blocks_.push_back(block);
    if (blocks_.size() <= kMaxBlockCount) return nullptr;
    void* const oldest = blocks_.front();
    blocks_.pop_front();
    ASAN_UNPOISON_MEMORY_REGION(oldest, std::min(get_shared_block_size(oldest), kOverwrittenSize));
    protect_tail(oldest, PROT_READ | PROT_WRITE);
    return oldest;
  }

 private:
  static constexpr size_t kMaxBlockCount = 4096;
  static constexpr size_t kOverwrittenSize = kMaxSmallSize;
  /// A pair, or a virtual table, at an address that cannot be mapped.
  static constexpr uint64_t kPoisonWord = 0xDEAD'DEAD'DEAD'DEA0 | Value::kPairTag;

  static void protect_tail(void* block, int protection) {
    const size_t size = get_shared_block_size(block);
    if (size <= kOverwrittenSize) return;
    char* const tail = static_cast<char*>(block) + kOverwrittenSize;
    mprotect(tail, size - kOverwrittenSize, protection);
    madvise(tail, size - kOverwrittenSize, MADV_DONTNEED);
  }

  std::mutex mutex_;
  std::deque<void*> blocks_;
};

std::atomic<Quarantine*> quarantine = nullptr;

}  // namespace

void* reserve_address_space(size_t size) {
  void* mapping = mmap(nullptr, size + kHugePageSize, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) {
    std::fprintf(stderr,
                 "alate: cannot reserve %zu MiB of address space. Remove the virtual memory limit "
                 "(ulimit -v) or vm.overcommit_memory=2, and use --max-memory instead.\n",
                 size >> 20);
    std::_Exit(1);
  }
  const size_t padding = -reinterpret_cast<uintptr_t>(mapping) % kHugePageSize;
  char* start = static_cast<char*>(mapping) + padding;
  munmap(mapping, padding);
  munmap(start + size, kHugePageSize - padding);
  madvise(start, size, MADV_DONTDUMP);
  madvise(start, size, MADV_NOHUGEPAGE);  // An idle node touches only a few pages of each range.
  return start;
}

void* allocate_shared_block(size_t size) {
  uncharged_shared_bytes += size;
  void* block = get_allocator().allocate_block(size);
  if (const auto listener = large_allocation_listener.load();
      listener != nullptr && size >= kLargeAllocationSize) {
    listener();
  }
  return block;
}

void set_large_allocation_listener(void (*listener)()) { large_allocation_listener = listener; }

void free_shared_block(void* block) {
  get_allocator().count_release(get_shared_block_size(block));
  if (Quarantine* const blocks = quarantine) block = blocks->exchange_block(block);
  if (block != nullptr) get_allocator().free_block(block);
}

void release_retained_shared_pages() { get_allocator().release_retained_runs(); }

void enable_shared_block_poisoning() {
  static auto* blocks = new Quarantine;
  quarantine = blocks;
}

void shrink_shared_block(void* block, size_t size) { get_allocator().shrink_block(block, size); }

void* find_shared_block(const void* address) {
  const Page& page = pages[get_page_index(address)];
  char* start = get_page_address(page.first_index);
  if (page.block_size == 0) return start;
  const uint32_t offset = static_cast<const char*>(address) - start;
  return start + (offset - offset % page.block_size);
}

size_t get_shared_block_size(const void* block) {
  const Page& page = pages[get_page_index(block)];
  return page.block_size != 0 ? page.block_size : page.run_length * kPageSize;
}

size_t visit_shared_page(size_t page_index, const std::function<void(void*)>& visit) {
  return get_allocator().visit_page(page_index, visit);
}

void count_external_allocation(size_t size) {
  uncharged_shared_bytes += size;
  get_allocator().count_external_allocation(size);
}

SharedSpaceUsage get_shared_space_usage() { return get_allocator().get_usage(); }

}  // namespace alate
