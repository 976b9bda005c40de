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

}  // namespace alate
