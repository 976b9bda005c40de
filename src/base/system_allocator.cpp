#include "base/system_allocator.h"

#include <sys/mman.h>
#include <unistd.h>

#include <memory>

void alate::discard_buffer_pages(std::span<char> buffer) {
  constexpr size_t kMinDiscardedSize = size_t{768} << 10;
  const size_t page_size = getpagesize();
  void* first_page = buffer.data();
  size_t size = buffer.size();
  if (size >= kMinDiscardedSize && std::align(page_size, page_size, first_page, size) != nullptr)
    madvise(first_page, size / page_size * page_size, MADV_DONTNEED);
}

#if defined(ALATE_USES_JEMALLOC)

#include <jemalloc/jemalloc.h>

#include <cstdint>

// See journal/allocator.md for the measurements behind these options. Blocks of 32 MB or more
// come from a separate arena, which returns them to the OS when they are freed.
const char* malloc_conf =
    "narenas:1,dirty_decay_ms:120000,muzzy_decay_ms:0,oversize_threshold:33554432,"
    "lg_extent_max_active_fit:40";  // By default, a small block never splits a long free range.

namespace alate {
namespace {

void run_command(const char* name) { mallctl(name, nullptr, nullptr, nullptr, 0); }

size_t read_size(const char* name) {
  size_t value = 0;
  size_t size = sizeof(value);
  mallctl(name, &value, &size, nullptr, 0);
  return value;
}

/// By default, an arena returns any 8 MB of adjacent free pages at once.
[[gnu::constructor]] void keep_adjacent_free_pages() {
  size_t threshold = SIZE_MAX;
  mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold, sizeof(threshold));
}

size_t count_free_bytes() {
  uint64_t epoch = 1;  // A write refreshes the statistics.
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  return read_size("stats.arenas.0.pdirty") * read_size("arenas.page");
}

}  // namespace

void release_free_pages(size_t max_retained_bytes) {
  run_command(max_retained_bytes == 0 || count_free_bytes() > max_retained_bytes ? "arena.0.purge"
                                                                                 : "arena.0.decay");
}

void set_memory_scarce(bool is_scarce) {
  ssize_t milliseconds = is_scarce ? 0 : static_cast<ssize_t>(read_size("opt.dirty_decay_ms"));
  mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &milliseconds, sizeof(milliseconds));
}

void flush_thread_cache() { run_command("thread.tcache.flush"); }

}  // namespace alate

#else

void alate::release_free_pages(size_t /*max_retained_bytes*/) {}
void alate::set_memory_scarce(bool /*is_scarce*/) {}
void alate::flush_thread_cache() {}

#endif
