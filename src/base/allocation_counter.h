#pragma once

#include <memory>

#include "base/memory_budget.h"

namespace alate {

/// The large allocations of one payer that are in progress, and so not yet charged. Thread-safe.
class AllocationCounter {
 public:
  explicit AllocationCounter(std::shared_ptr<MemoryBudget> budget) : budget_(std::move(budget)) {}

  /// Fails if the payer's sum would exceed `limit`, or that of several payers the node's memory.
  bool try_add_bytes(int64_t byte_count, int64_t limit) {
    const int64_t own_bytes = byte_count_ += byte_count;
    const int64_t total_bytes = budget_->allocating_bytes += byte_count;
    if (own_bytes <= limit && total_bytes <= std::max(own_bytes, budget_->get_free_bytes())) {
      return true;
    }
    remove_bytes(byte_count);
    return false;
  }
  void remove_bytes(int64_t byte_count) {
    byte_count_ -= byte_count;
    budget_->allocating_bytes -= byte_count;
  }
  /// Whether the node has memory for a copy of a heap of `heap_bytes`.
  bool has_copy_space(int64_t heap_bytes) const { return heap_bytes <= budget_->get_free_bytes(); }
  /// Call before a major collection of a heap of `heap_bytes`, and keep the result until it ends.
  /// Collections whose copies might not fit in the node's memory together run one at a time.
  std::unique_lock<std::mutex> reserve_copy_space(int64_t heap_bytes) {
    if (heap_bytes <= (budget_->max_bytes - budget_->used_bytes) / 8) return {};
    return std::unique_lock(budget_->copy_mutex);
  }

 private:
  const std::shared_ptr<MemoryBudget> budget_;
  std::atomic<int64_t> byte_count_ = 0;
};

}  // namespace alate
