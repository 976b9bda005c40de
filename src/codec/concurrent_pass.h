#pragma once

#include <cstddef>
#include <future>

namespace alate {

/// Starts `run_pass`, which scans `size` bytes, on a new thread. A pass that is too short to pay
/// for one runs when its result is requested.
template <typename Function>
auto start_concurrent_pass(size_t size, Function run_pass) {
  constexpr size_t kMinConcurrentSize = size_t{16} << 20;
  return std::async(size >= kMinConcurrentSize ? std::launch::async | std::launch::deferred
                                               : std::launch::deferred,
                    std::move(run_pass));
}

}  // namespace alate
