#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <system_error>
#include <thread>

#include "base/resource_usage.h"
#include "value/value.h"

namespace alate {

/// Returns an empty thread if the system refuses one. Only for work that is not essential.
template <typename Function>
std::jthread start_optional_thread(Function function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error&) {
    return {};
  }
}

/// Faults in the pages of `words` from the start, on a thread that stops when the result is
/// destroyed. The kernel takes as long to supply fresh pages as the caller takes to fill them. Does
/// nothing for a small range or with no idle core, and never changes the content.
inline std::jthread start_prefaulting(std::span<const Value> words) {
  constexpr size_t kStepSize = size_t{2} << 20;
  if (words.size_bytes() < 8 * kStepSize) return {};
  if (count_runnable_threads() >= std::thread::hardware_concurrency()) return {};
  return start_optional_thread([words](const std::stop_token& stop_token) {
    const auto begin = reinterpret_cast<uintptr_t>(words.data());
    for (uintptr_t address = (begin / kStepSize + 1) * kStepSize;
         address + kStepSize <= begin + words.size_bytes() && !stop_token.stop_requested();
         address += kStepSize) {
      madvise(reinterpret_cast<void*>(address), kStepSize, MADV_POPULATE_WRITE);
    }
  });
}

}  // namespace alate
