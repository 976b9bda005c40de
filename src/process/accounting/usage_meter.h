#pragma once

#include <utility>

#include "process/accounting/account.h"

namespace alate {

inline constexpr size_t kMaxUnchargedSharedBytes = 256 << 10;

/// Accumulates what one worker uses for its current account, so that an activation reads no clock
/// and writes no shared counter. Only the getters of the counts are thread-safe.
class UsageMeter {
 public:
  /// Null while the worker is idle.
  Account* get_account() const { return account_.get(); }
  /// `has_run_out` says that the previous account has no runnable process left on this worker.
  void switch_account(Account* account, bool has_run_out, Instant now);
  /// Nothing that the worker has run since switch_account is then refunded.
  void record_task_start() { has_started_task_ = true; }
  /// Adds what has accumulated to the account.
  void flush_usage(Instant now);
  /// Charges no account for the time since the last flush.
  void exclude_time(Instant now) { exclude_preempted_time(now - std::exchange(last_flush_, now)); }
  /// Forgets the CPU time that the thread has used for no account. Call just after a flush.
  void synchronize_clock();

  void charge_memory(Account& account, int64_t byte_count) {
    if (&account != get_account()) return account.charge_memory(byte_count);
    pending_bytes_ += byte_count;
    if (std::abs(pending_bytes_) > kMaxPendingBytes) flush_memory();
  }
  /// Account::get_memory_pressure as of the last flush.
  double get_memory_pressure() const { return memory_pressure_; }
  /// MemoryShare::is_under_review as of the last flush.
  bool is_under_review() const { return is_under_review_; }
  /// How much the worker may allocate in the shared space before it charges the account. It is
  /// less for a small share, because every payer on a full node may exceed its share by this.
  size_t get_max_uncharged_bytes() const { return max_uncharged_bytes_; }
  void flush_memory();

  void count_message() { increment_count(message_count_); }
  void count_spawn() { increment_count(spawn_count_); }
  void count_exit() { increment_count(exit_count_); }
  uint64_t get_message_count() const { return message_count_.load(std::memory_order_relaxed); }
  uint64_t get_spawn_count() const { return spawn_count_.load(std::memory_order_relaxed); }
  uint64_t get_exit_count() const { return exit_count_.load(std::memory_order_acquire); }

 private:
  static constexpr int64_t kMaxPendingBytes = 64 << 10;

  static void increment_count(std::atomic<uint64_t>& count) {
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

  Duration exclude_preempted_time(Duration elapsed);

  std::shared_ptr<Account> account_;
  Duration estimated_thread_time_{};
  Instant last_flush_;
  Duration run_cpu_time_{};  // Since switch_account.
  bool has_started_task_ = false;
  RefundBudget refund_budget_;
  int64_t pending_bytes_ = 0;
  size_t max_uncharged_bytes_ = kMaxUnchargedSharedBytes;
  double memory_pressure_ = 0;
  bool is_under_review_ = false;
  uint64_t flushed_message_count_ = 0;
  std::atomic<uint64_t> message_count_ = 0;
  std::atomic<uint64_t> spawn_count_ = 0;
  std::atomic<uint64_t> exit_count_ = 0;
};

}  // namespace alate
