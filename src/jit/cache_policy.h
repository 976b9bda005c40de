#pragma once

#include <chrono>
#include <cstddef>

namespace alate::jit {

/// Whether to discard a code cache of `size` bytes, created `age` ago, before compiling more code.
///
/// A cache that filled slowly holds mostly code that no longer runs. One that filled quickly would
/// only fill again, so it may grow to `max_size`. Below that size, discarding thus causes at most
/// kRecompiledBytesPerSecond of compilation.
inline bool should_discard_cache(size_t size, size_t max_size, std::chrono::duration<double> age) {
  constexpr size_t kRetainedSize = size_t{32} << 20;
  constexpr double kRecompiledBytesPerSecond = 2 << 20;
  return size > max_size || (size > kRetainedSize &&
                             static_cast<double>(size) < age.count() * kRecompiledBytesPerSecond);
}

}  // namespace alate::jit
