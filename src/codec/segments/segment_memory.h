#pragma once

#include <cstddef>

// Segments are shared by every client, so they are charged to the node. Thread-safe.

namespace alate {

/// Sets the size of the shared space beyond which processes cannot create segments, and what is
/// called, on the allocating thread, after each large segment is allocated.
void configure_segment_memory(size_t max_size, void (*on_large_allocation)());

size_t get_segment_memory_limit();
void report_segment_allocation(size_t size);

/// Whether the shared space, garbage included, exceeds its limit.
bool is_segment_memory_exhausted();
/// Throws a limit error if is_segment_memory_exhausted().
void check_segment_memory();

}  // namespace alate
