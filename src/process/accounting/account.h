#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <memory>

#include "base/time.h"

namespace alate {

/// The memory of all accounts of a node.
struct MemoryBudget {
  int64_t max_bytes = 0;
  std::atomic<int64_t> used_bytes = 0;
  std::atomic<int64_t> recent_shared_bytes = 0;
};

/// The CPU and memory that one client, one job, or one user's daemons use on this node.
/// Thread-safe. Workers add to the counters in batches, so they lag slightly.
class Account : public std::enable_shared_from_this<Account> {
 public:
  explicit Account(std::shared_ptr<MemoryBudget> budget) : budget_(std::move(budget)) {}
  ~Account() {
    if (recent_shared_bytes_ != 0) charge_shared_allocation(-recent_shared_bytes_);
  }

  /// Exponentially decayed CPU time. The account with the least runs first.
  Duration get_recent_usage() const { return Duration(recent_usage_.load(kOrder)); }
  /// The usage by which the account competes for core tokens with the machine's other nodes. One
  /// node sees too little of a batch job to tell it from a steady stream of short activations by
  /// recent usage alone, so an account counts as light until it has been runnable for a while.
  Duration get_token_usage() const {
    const Duration surcharge =
        std::max(machine_usage.load(kOrder) - kFreeMachineUsage, Duration::zero());
    return std::min(get_recent_usage() + surcharge,
                    kBacklogWeight * (get_cpu_time() - idle_cpu_time_.load(kOrder)));
  }
  /// Call when a worker has run out of the account's processes. It only halves the backlog, so a
  /// batch job is not light again at the start of its next map.
  void record_idle() {
    idle_cpu_time_.store((idle_cpu_time_.load(kOrder) + get_cpu_time()) / 2, kOrder);
  }
  /// Call when the account has kept a worker from its safepoints. See Watchdog.
  void record_long_call(Instant now) { watched_until_.store(now + kWatchDuration, kOrder); }
  bool is_watched(Instant now) const { return now < watched_until_.load(kOrder); }
  Duration get_cpu_time() const { return Duration(cpu_time_.load(kOrder)); }
  uint64_t get_messages_sent() const { return messages_sent_.load(kOrder); }
  size_t get_memory_bytes() const { return std::max<int64_t>(memory_bytes_.load(kOrder), 0); }

  /// The account's share of the budget. It is at most half, because a major collection copies a
  /// heap, and it never reaches zero, so that a new client can always run.
  size_t get_memory_limit() const {
    const int64_t other_bytes = budget_->used_bytes.load(kOrder) - memory_bytes_.load(kOrder);
    const int64_t max_bytes = budget_->max_bytes;
    return std::clamp(max_bytes / 4 * 3 - other_bytes, max_bytes / 64, max_bytes / 2);
  }
  size_t get_node_memory_limit() const { return budget_->max_bytes; }
  /// The fraction of get_memory_limit that is in use.
  double get_memory_pressure() const {
    return static_cast<double>(get_memory_bytes()) / static_cast<double>(get_memory_limit() + 1);
  }

  void charge_cpu(Duration elapsed) {
    recent_usage_.fetch_add(elapsed.count(), kOrder);
    cpu_time_.fetch_add(elapsed.count(), kOrder);
  }
  void charge_memory(int64_t byte_count) {
    memory_bytes_.fetch_add(byte_count, kOrder);
    budget_->used_bytes.fetch_add(byte_count, kOrder);
  }
  /// Segments, symbols, cells and ports have no single owner, so an account is charged for
  /// allocating them, with a slow decay. Returns whether it has lately allocated much, and more
  /// than all others.
  bool charge_shared_allocation(int64_t byte_count) {
    const int64_t own_bytes = recent_shared_bytes_ += byte_count;
    const int64_t node_bytes = budget_->recent_shared_bytes += byte_count;
    return own_bytes > std::max(budget_->max_bytes / 8, node_bytes / 2);
  }
  void count_messages(uint64_t count) { messages_sent_.fetch_add(count, kOrder); }
  void decay_usage(double retained_fraction) {
    const auto removed = static_cast<int64_t>(get_recent_usage().count() * (1 - retained_fraction));
    recent_usage_.fetch_sub(removed, kOrder);
    charge_shared_allocation(recent_shared_bytes_ *
                             (std::pow(retained_fraction, kSharedDecayRatio) - 1));
  }

  /// The last result of record_machine_usage, and the CPU time that it covers.
  std::atomic<Duration> machine_usage{};
  Duration published_cpu_time{};  ///< Guarded by the OwnerTable.
  /// When a worker may next search for the account's largest processes.
  std::atomic<Instant> next_memory_scan = Instant();
  std::atomic<int64_t> open_file_count = 0;  ///< See reserve_file_descriptor.

 private:
  static constexpr Duration kFreeMachineUsage = std::chrono::milliseconds(500);
  static constexpr Duration kWatchDuration = std::chrono::seconds(10);
  static constexpr int kBacklogWeight = 8;
  static constexpr std::memory_order kOrder = std::memory_order_relaxed;
  static constexpr double kSharedDecayRatio = 1.0 / 16;

  const std::shared_ptr<MemoryBudget> budget_;
  std::atomic<int64_t> recent_usage_ = 0;
  std::atomic<int64_t> recent_shared_bytes_ = 0;
  std::atomic<int64_t> cpu_time_ = 0;
  std::atomic<Duration> idle_cpu_time_{};
  std::atomic<Instant> watched_until_ = Instant();
  std::atomic<int64_t> memory_bytes_ = 0;
  std::atomic<uint64_t> messages_sent_ = 0;
};

}  // namespace alate
