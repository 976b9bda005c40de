#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace alate {

/// The --max-memory of a node, and what all clients and users are charged for. Thread-safe.
struct MemoryBudget {
  /// What may still be charged. The last quarter is for collections, garbage and network buffers.
  int64_t get_free_bytes() const {
    return max_bytes / 4 * 3 - used_bytes.load(std::memory_order_relaxed);
  }
  /// The limit of a client or user that is charged for `own_bytes`. It never reaches zero, so that
  /// a new one can always work.
  int64_t compute_limit(int64_t own_bytes, int64_t max_limit) const {
    return std::max(max_bytes / 64, std::min(own_bytes + get_free_bytes(), max_limit));
  }

  int64_t max_bytes = INT64_MAX;
  std::atomic<int64_t> used_bytes = 0;
};

}  // namespace alate
