#include "base/system_allocator.h"

#if defined(ALATE_USES_JEMALLOC)

#include <jemalloc/jemalloc.h>

#include <cstdint>

// See journal/allocator.md for the measurements behind these options. Blocks of 64 MB or more
// come from a separate arena, which returns them to the OS when they are freed.
const char* malloc_conf =
    "narenas:1,dirty_decay_ms:120000,muzzy_decay_ms:0,oversize_threshold:67108864,"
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

/// Arena 0 precedes the option, and would return any 8 MB of adjacent free pages at once.
[[gnu::constructor]] void apply_oversize_threshold() {
  size_t threshold = read_size("opt.oversize_threshold");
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

void flush_thread_cache() { run_command("thread.tcache.flush"); }

}  // namespace alate

#else

void alate::release_free_pages(size_t /*max_retained_bytes*/) {}
void alate::flush_thread_cache() {}

#endif
