#pragma once

#include <bit>
#include <cstdint>

namespace alate {

/// std::countr_zero for a nonzero `mask`, in one instruction where GCC emits three.
inline uint64_t find_lowest_bit(uint64_t mask) {
#if defined(__x86_64__)
  uint64_t index = 0;
  asm("rep bsf %1, %0" : "=r"(index) : "r"(mask) : "cc");
  return index;
#else
  return std::countr_zero(mask);
#endif
}

}  // namespace alate
