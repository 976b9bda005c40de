#pragma once

#include <algorithm>
#include <atomic>
#include <memory>

#include "base/time.h"
#include "process/accounting/memory_share.h"

namespace alate {

class Process;

/// The CPU and memory that one client, one job, or one user's daemons use on this node.
/// Thread-safe. Workers add to the counters in batches, so they lag slightly.
class Account : public std::enable_shared_from_this<Account> {
 public:
  /// `is_sole_member` is false if other accounts may have the same `share`.
  explicit Account(MemorySharePtr share, bool is_sole_member = true)
      : share_(std::move(share)), is_sole_member_(is_sole_member) {}

  /// Exponentially decayed CPU time.
  Duration get_recent_usage() const { return Duration(recent_usage_.load(kOrder)); }
  /// The usage by which the account competes for core tokens with the machine's other nodes. One
  /// node sees too little of a batch job to tell it from a steady stream of short activations by
  /// recent usage alone, so an account counts as light until it has been runnable for a while.
  Duration get_token_usage() const { return compute_usage(Duration::zero()); }
  /// The account with the least of this runs first on its node. It is the token usage, except that
  /// an account that uses over a quarter of a core here gains nothing from its pauses.
  Duration get_queue_usage() const {
    return compute_usage(std::max(get_recent_usage() - kMaxLightUsage, Duration::zero()));
  }
  /// Whether the account has lately used little of this node, its machine and the cluster.
  bool is_interactive() const {
    return std::max({get_recent_usage(), machine_usage.load(kOrder), estimate_remote_usage()}) <
           kFreeMachineUsage * 3 / 4;
  }
  /// Call when a task arrives from a map that runs on `node_count` nodes. On a large cluster, even
  /// a machine sees too little of a batch job to tell it from an interactive one.
  void record_fan_out(uint32_t node_count) {
    if (node_count > fan_out_.load(kOrder)) fan_out_.store(node_count, kOrder);
  }
  uint32_t get_fan_out() const { return fan_out_.load(kOrder); }
  /// Call when a worker has run out of the account's processes. It only halves the backlog, so a
  /// batch job is not light again at the start of its next map.
  void record_idle() {
    idle_cpu_time_.store((idle_cpu_time_.load(kOrder) + get_cpu_time()) / 2, kOrder);
    fan_out_.store(get_fan_out() / 2, kOrder);
  }
  /// Call when the account has kept a worker from its safepoints. See Watchdog.
  void record_long_call(Instant now) { watched_until_.store(now + kWatchDuration, kOrder); }
  bool is_watched(Instant now) const { return now < watched_until_.load(kOrder); }
  Duration get_cpu_time() const { return Duration(cpu_time_.load(kOrder)); }
  uint64_t get_messages_sent() const { return messages_sent_.load(kOrder); }
  /// This account's part of MemoryShare::get_used_bytes.
  size_t get_memory_bytes() const {
    return is_sole_member_ ? share_->get_used_bytes()
                           : std::max<int64_t>(memory_bytes_.load(kOrder), 0);
  }

  MemoryShare& get_share() const { return *share_; }
  size_t get_memory_limit() const { return share_->get_limit(); }
  double get_memory_pressure() const { return share_->get_pressure(); }

  void charge_cpu(Duration elapsed) {
    recent_usage_.fetch_add(elapsed.count(), kOrder);
    cpu_time_.fetch_add(elapsed.count(), kOrder);
  }
  void charge_memory(int64_t byte_count) {
    if (!is_sole_member_) memory_bytes_.fetch_add(byte_count, kOrder);
    share_->charge_memory(byte_count);
  }
  void count_messages(uint64_t count) { messages_sent_.fetch_add(count, kOrder); }
  void decay_usage(double retained_fraction) {
    const auto removed = static_cast<int64_t>(get_recent_usage().count() * (1 - retained_fraction));
    recent_usage_.fetch_sub(removed, kOrder);
  }

  /// The record of the process that was last killed or inspected; possibly reused since.
  std::atomic<const Process*> interrupted_process = nullptr;
  /// How many of its owners have a process.
  std::atomic<size_t> live_owner_count = 0;
  /// The last result of record_machine_usage, and the CPU time that it covers.
  std::atomic<Duration> machine_usage{};
  Duration published_cpu_time{};  ///< Guarded by the OwnerTable.

 private:
  Duration get_backlog() const { return get_cpu_time() - idle_cpu_time_.load(kOrder); }
  /// Assumes that each node of the account's map, beyond kFreeFanOut, is as busy with it as this
  /// one.
  Duration estimate_remote_usage() const {
    return std::min(get_recent_usage(), get_backlog()) *
           (std::max(get_fan_out(), kFreeFanOut) - kFreeFanOut);
  }
  Duration compute_usage(Duration extra_backlog) const {
    const Duration surcharge =
        std::max(machine_usage.load(kOrder) - kFreeMachineUsage, Duration::zero());
    const Duration backlog = get_backlog() + extra_backlog;
    return std::max(
        std::min(get_recent_usage() + surcharge, kBacklogWeight * backlog),
        std::min(get_recent_usage() + kMaxRemoteSurcharge, estimate_remote_usage() / 4));
  }

  static constexpr Duration kMaxLightUsage = std::chrono::milliseconds(1400);
  static constexpr Duration kFreeMachineUsage = std::chrono::milliseconds(500);
  static constexpr Duration kWatchDuration = std::chrono::seconds(10);
  /// As much as a full bucket of the machine adds, so that heavy accounts still share equally.
  static constexpr Duration kMaxRemoteSurcharge = std::chrono::milliseconds(3500);
  static constexpr uint32_t kFreeFanOut = 16;
  static constexpr int kBacklogWeight = 8;
  static constexpr std::memory_order kOrder = std::memory_order_relaxed;

  const MemorySharePtr share_;
  const bool is_sole_member_;
  std::atomic<int64_t> recent_usage_ = 0;
  std::atomic<int64_t> cpu_time_ = 0;
  std::atomic<Duration> idle_cpu_time_{};
  std::atomic<uint32_t> fan_out_ = 0;
  std::atomic<Instant> watched_until_ = Instant();
  std::atomic<int64_t> memory_bytes_ = 0;
  std::atomic<uint64_t> messages_sent_ = 0;
};

}  // namespace alate
