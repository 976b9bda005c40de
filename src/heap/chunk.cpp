#include "heap/chunk.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/memory_budget.h"

namespace alate {

namespace {

size_t round_to_pages(size_t size) {
  constexpr size_t kMaxPageSize = size_t{64} << 10;
  return size + -size % kMaxPageSize;
}

}  // namespace

void* Chunk::map_memory(size_t size) {
  size = round_to_pages(size);
  void* mapping =
      mmap(nullptr, size + kMappedSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return nullptr;
  const size_t padding = -reinterpret_cast<uintptr_t>(mapping) % kMappedSize;
  char* start = static_cast<char*>(mapping) + padding;
  if (padding != 0) munmap(mapping, padding);
  munmap(start + size, kMappedSize - padding);
  madvise(start, size, MADV_HUGEPAGE);
  return start;
}

void Chunk::free_pages(void* memory, size_t size) {
  if (size >= kMappedSize) return static_cast<void>(munmap(memory, round_to_pages(size)));
  // The malloc arena of the allocating thread would keep the pages resident.
  if (MemoryBudget::is_memory_scarce.load(std::memory_order_relaxed)) {
    const size_t page_size = getpagesize();
    void* first_page = memory;
    size_t remaining_size = size;
    if (std::align(page_size, page_size, first_page, remaining_size) != nullptr)
      madvise(first_page, remaining_size / page_size * page_size, MADV_DONTNEED);
  }
  BlockAllocator::free_block(memory, size);
}

}  // namespace alate
