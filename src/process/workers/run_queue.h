#pragma once

#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "process/accounting/account.h"
#include "process/spin_lock.h"

namespace alate {

/// The intrusive link of a runnable process.
struct RunQueueNode {
  RunQueueNode* next_runnable = nullptr;
};

/// Why a process is runnable, in default order of precedence within an account. kUnstarted is for
/// tasks, which should finish in order; a spawned process starts as kPreempted.
enum class RunClass : uint8_t { kWoken, kPreempted, kUnstarted };
inline constexpr size_t kRunClassCount = 3;

/// One worker's runnable processes: a FIFO list for each account and RunClass. Thread-safe.
///
/// Of many accounts, a selection compares only the candidates: those that ranked first in the last
/// sort, and those that have arrived since.
class RunQueue {
 public:
  struct Policy {
    /// Served first. The worker rotates it, so that no class starves.
    RunClass preferred_class = RunClass::kWoken;
    /// RunClass::kUnstarted is not preferred in an account with more preempted processes than this.
    size_t max_backlog_for_start = SIZE_MAX;
    /// Of an account with more service than this, only woken processes are served.
    Duration service_limit = Duration::max();
    /// The accounts of these are not served.
    std::vector<const MemoryShare*> excluded_shares;
  };

  /// Returns the new size. `account` must outlive the entry.
  size_t push_node(RunQueueNode& node, Account& account, RunClass run_class);
  /// Removes a process of the eligible account with the first ServiceRank, or returns null.
  RunQueueNode* pop_node(const Policy& policy);
  bool has_eligible_node(const Policy& policy);
  /// Moves up to half of the processes of `victim`'s least served account to this queue, if that
  /// account precedes `rank` by `margin`. Returns whether it moved any.
  bool steal_from(RunQueue& victim, const ServiceRank& rank = {}, Duration margin = {});

  /// The number of pop_node calls that have returned a process, modulo 2^32. Each of the callers'
  /// lock waits counts as several, or else contention would make short activations seem worth
  /// stealing.
  uint32_t get_pop_count() const { return pop_count_.load(std::memory_order_relaxed); }
  size_t get_size() const { return size_.load(std::memory_order_relaxed); }
  /// As get_size, but ordered with every push.
  size_t get_size_synchronized();
  /// The first rank among the queued accounts that `policy` does not exclude.
  ServiceRank get_first_rank(const Policy& policy);
  bool has_account(const Account& account);
  size_t count_preempted_processes(const Account& account);
  /// The least service of an interactive account that has a task or computation here, or
  /// Duration::max(). Woken processes do not count, because a feed always has some.
  Duration find_backlog_service();

 private:
  struct List {
    void append_list(const List& other);
    List remove_prefix(size_t prefix_length);

    RunQueueNode* head = nullptr;
    RunQueueNode* tail = nullptr;
    size_t length = 0;
  };
  struct AccountQueue {
    Account* account = nullptr;
    size_t length = 0;
    std::array<List, kRunClassCount> lists;
    std::pair<int64_t, Duration> sort_key;
  };

  size_t append_list(const List& list, Account& account, size_t class_index);
  List remove_prefix(AccountQueue& queue, size_t class_index, size_t prefix_length);
  /// Moves the first-ranked accounts to the end if a sort is due, and returns the index of the
  /// first candidate.
  size_t update_candidates();
  AccountQueue* find_least_served(Duration service_limit,
                                  std::span<const MemoryShare* const> excluded);

  SpinLock lock_;
  std::atomic<uint32_t> pop_count_ = 0;
  std::atomic<size_t> size_ = 0;
  size_t active_count_ = 0;
  // Since the last sort.
  size_t change_count_ = 0;
  size_t selection_count_ = 0;
  std::vector<AccountQueue> queues_;  // Exactly the first `active_count_` are nonempty.
};

}  // namespace alate
