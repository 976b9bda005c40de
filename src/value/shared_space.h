#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "value/value.h"

// The shared space is one reserved address range that holds every NodeObject of this OS process.
// One comparison therefore tells a process's own objects from those that it must not move or write.
// Every function here is thread-safe.

namespace alate {

#if defined(__SANITIZE_THREAD__)
inline constexpr size_t kSharedSpaceSize = size_t{1}
                                           << 35;  // The sanitizer's address map is small.
#else
inline constexpr size_t kSharedSpaceSize = size_t{1} << 39;
#endif

/// Set before any ordinary static initializer runs, and constant afterwards.
extern uintptr_t shared_space_base;

/// `pointer` must satisfy Value::is_pointer.
inline bool is_in_shared_space(Value pointer) {
  return pointer.get_bits() - shared_space_base < kSharedSpaceSize;
}

/// Reserves `size` bytes of zeroed, 2 MiB-aligned address space that costs memory only once
/// touched.
void* reserve_address_space(size_t size);

/// Returns a 16-byte aligned block whose second word is zero. Throws a limit error if none fits.
void* allocate_shared_block(size_t size);
/// The pages of a block of medium size stay resident for a later one, up to a total of 16 MB.
void free_shared_block(void* block);
/// Returns those pages to the OS.
void release_retained_shared_pages();
/// From now on, a freed block is overwritten or made inaccessible, and is not reused until
/// thousands of others have been freed, so that a dangling reference faults.
void enable_shared_block_poisoning();
/// Frees the pages of `block` past its first `size` bytes, which must not have been written.
void shrink_shared_block(void* block, size_t size);

/// Returns the start of the allocated block that contains `address`, in constant time.
void* find_shared_block(const void* address);

/// The size of an allocated block, rounding included.
size_t get_shared_block_size(const void* block);

/// Calls `visit` on each block, allocated or free, that starts in the page at `page_index`, and
/// returns the index of the next page, or 0 after the last. The second word of a free block is
/// zero. `visit` runs under the allocator's lock.
size_t visit_shared_page(size_t page_index, const std::function<void(void*)>& visit);

/// Counts memory that a NodeObject has allocated elsewhere towards
/// SharedSpaceUsage::allocated_bytes, which paces the node collector.
void count_external_allocation(size_t size);

/// Sets what is called, on the allocating thread, for each large block. It may be null.
void set_large_allocation_listener(void (*listener)());

struct SharedSpaceUsage {
  size_t live_bytes;       ///< In allocated blocks.
  size_t allocated_bytes;  ///< Since the start; never decreases.
};
SharedSpaceUsage get_shared_space_usage();

}  // namespace alate
