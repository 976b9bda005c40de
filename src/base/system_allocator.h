#pragma once

#include <cstddef>
#include <span>

// Controls the pages that malloc holds. A release build uses jemalloc with one arena, so a page
// that any thread frees serves every other one. It keeps a free page resident for up to two
// minutes, because a fresh one costs more than filling it. Under a sanitizer, which replaces
// malloc, they have nothing to return. All are thread-safe.

namespace alate {

/// The free memory that a process keeps resident for its next job, unless memory is short.
inline constexpr size_t kMaxRetainedFreeSize = size_t{32} << 20;

/// Returns all free pages to the OS if they exceed `max_retained_bytes`, and otherwise those that
/// have been free for long. An idle process must call it periodically.
void release_free_pages(size_t max_retained_bytes = 0);

/// While `is_scarce`, each page returns to the OS as soon as it is free. Setting it returns the
/// present ones.
void set_memory_scarce(bool is_scarce);

/// Returns the pages of a large `buffer` to the OS. Call it before freeing the storage of a queue:
/// one that grows in steps would otherwise leave all of its sizes resident.
void discard_buffer_pages(std::span<char> buffer);

/// Returns the free blocks that the calling thread has cached to the arena.
void flush_thread_cache();

}  // namespace alate
