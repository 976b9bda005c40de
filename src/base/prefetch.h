#pragma once

#include <cstddef>

namespace alate {

inline constexpr size_t kCacheLineSize = 64;

/// Starts loading a cache line for every kCacheLineSize bytes of `size`. `address` may be invalid.
inline void prefetch_bytes(const void* address, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
    asm volatile("");  // GCC otherwise removes calls of a function that only prefetches.
  }
}

/// As prefetch_bytes, for lines that another core has read and that this one is about to write.
inline void prefetch_for_writing(const void* address, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
#if defined(__x86_64__)
    asm volatile("prefetchw (%0)" : : "r"(static_cast<const char*>(address) + offset));
#else
    __builtin_prefetch(static_cast<const char*>(address) + offset, 1);
#endif
  }
}

/// How far ahead a loop over small records must prefetch to hide a miss in another core's cache.
inline constexpr size_t kStreamPrefetchDistance = 16 * kCacheLineSize;

}  // namespace alate
