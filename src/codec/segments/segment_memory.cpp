#include "codec/segments/segment_memory.h"

#include <fmt/format.h>

#include <atomic>

#include "value/error.h"
#include "value/shared_space.h"

namespace alate {
namespace {

constexpr size_t kLargeAllocationSize = size_t{256} << 10;

std::atomic<size_t> memory_limit = SIZE_MAX;
std::atomic<void (*)()> allocation_listener = nullptr;

}  // namespace

void configure_segment_memory(size_t max_size, void (*on_large_allocation)()) {
  memory_limit = max_size;
  allocation_listener = on_large_allocation;
}

size_t get_segment_memory_limit() { return memory_limit; }

void report_segment_allocation(size_t size) {
  if (size < kLargeAllocationSize) return;
  if (const auto listener = allocation_listener.load()) listener();
}

bool is_segment_memory_exhausted() { return get_shared_space_usage().live_bytes > memory_limit; }

void check_segment_memory() {
  if (!is_segment_memory_exhausted()) return;
  throw SchemeError(ErrorKind::kLimit,
                    fmt::format("this node's frozen values, datasets and large messages exceed {} "
                                "bytes; keep fewer of them, or raise --max-memory",
                                get_segment_memory_limit()));
}

}  // namespace alate
