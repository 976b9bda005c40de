#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>

namespace alate {

/// The --max-memory of a node, and what all clients and users are charged for. Thread-safe.
struct MemoryBudget {
  /// What may still be charged. The last quarter is for collections, garbage and network buffers.
  int64_t get_free_bytes() const {
    return max_bytes / 4 * 3 - used_bytes.load(std::memory_order_relaxed) -
           overhead_bytes.load(std::memory_order_relaxed);
  }
  /// How far the reservations may exceed the free bytes.
  int64_t get_overcommitted_bytes() const { return max_bytes / 16; }
  /// The free bytes that are not reserved, plus an eighth of the budget for payers that find it
  /// full. `own_reserved_bytes`, the caller's part of `reserved_bytes`, count as free.
  int64_t get_reserve_bytes(int64_t own_reserved_bytes = 0) const {
    const int64_t other_bytes = reserved_bytes.load(std::memory_order_relaxed) - own_reserved_bytes;
    return get_free_bytes() + max_bytes / 8 -
           std::max<int64_t>(other_bytes - get_overcommitted_bytes(), 0);
  }
  /// Whether every free byte is used or reserved.
  bool is_full() const { return get_reserve_bytes() < max_bytes / 8; }
  /// The limit of a client or user that is charged for `own_bytes`: `usable_fraction` of what the
  /// others leave. On a full node it is a fraction of what remains of the reserve, so a new payer
  /// can work and the sum over all payers is bounded.
  int64_t compute_limit(int64_t own_bytes, int64_t max_limit, double usable_fraction = 1,
                        int64_t own_reserved_bytes = 0) const {
    const int64_t available_bytes = own_bytes + get_reserve_bytes(own_reserved_bytes);
    const int64_t unreserved_bytes = available_bytes - max_bytes / 8;
    return std::max(std::clamp(available_bytes / 8, max_bytes / 4096, max_bytes / 64),
                    std::min(static_cast<int64_t>(unreserved_bytes * usable_fraction), max_limit));
  }

  int64_t max_bytes = INT64_MAX;
  std::atomic<int64_t> used_bytes = 0;
  std::atomic<int64_t> overhead_bytes =
      0;  ///< An estimate for the payers' connections and buffers.
  /// What payers may still add whatever others use. See MemoryShare::update_reservation.
  std::atomic<int64_t> reserved_bytes = 0;
  std::atomic<int64_t> allocating_bytes = 0;  ///< The sum of every AllocationCounter.
  std::atomic<int64_t> unverified_bytes = 0;  ///< Likewise for MemoryShare::get_unverified_bytes.
  std::mutex copy_mutex;                      ///< See AllocationCounter::reserve_copy_space.
};

}  // namespace alate
