#include "heap/chunk.h"

#include <sys/mman.h>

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

void Chunk::free_pages(void* memory, size_t size) { munmap(memory, round_to_pages(size)); }

}  // namespace alate
