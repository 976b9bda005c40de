#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "base/adaptive_mutex.h"
#include "cluster/tasks/running_range.h"

namespace alate {

/// The running attempts of one TaskLevel on this node.
struct AdmissionLevel {
  explicit AdmissionLevel(const TaskLevel& level) : key(level) {}

  const TaskLevel key;
  /// Deeper tasks of the account are waiting, so only TaskAdmission may take an attempt.
  std::atomic<bool> is_preceded = false;
  std::atomic<double> initial_pressure = 0;  ///< The lowest since `running_count` was zero.
  /// Since when it waits for memory, with no attempt ending meanwhile, or Instant::max().
  std::atomic<Instant> memory_wait_time = Instant::max();
  std::atomic<bool> is_short_of_memory = false;
  alignas(64) std::atomic<size_t> running_count = 0;
};

/// The attempts of one map on this node.
struct AdmittedMap {
  std::atomic<int64_t> running_count = 0;  ///< Of those that have begun to run.
  std::atomic<bool> has_new_exit = true;   ///< Since `exit_time` was set.
  std::atomic<bool> is_stalled = false;    ///< It has waited too long for an exit.
  std::atomic<bool> is_waiting = false;    ///< For an exit, which must then start another attempt.
  Instant exit_time;                       ///< Needs TaskAdmission's mutex.
};

/// An executor's queue of ranges. It turns an attempt into a process only when a worker is about to
/// run it, and nested tasks first, so that a tree of tasks is traversed depth first.
///
/// An account has two *credits* per worker, and each of its processes that has not yet run holds
/// one. When the process begins to run, its worker passes the credit to the next attempt. So an
/// attempt that blocks or is slow delays no other. Within a range that takes no lock.
///
/// Tasks that share the workers all finish late, so a checkpoint would have no results, and another
/// node could take over none. A map therefore starts no more attempts while it has more than one
/// per worker running, and its account has a computing backlog.
///
/// Invariants:
/// 1. An attempt waits for the deeper tasks of its account that were waiting on this node, here or
///    in the TaskPacer, when its turn came. It does not wait for later ones, so it cannot starve.
/// 2. An attempt waits for running ones only in that case or while memory is short, and then for a
///    bounded time, so tasks that wait for each other cannot deadlock.
class TaskAdmission {
 public:
  struct Callbacks {
    /// As TaskHost::start_attempt. On any thread.
    std::function<bool(const RunningRangePtr&, RunningRange::Slot&)> start_attempt;
    /// Every attempt of a range that needs a start report has been taken. With the node's lock.
    std::function<void(const AttemptSet&)> report_start;
  };

  TaskAdmission(Endpoint& endpoint, TaskHost& host, size_t thread_count, Callbacks callbacks);

  // These need the node's lock.

  void add_range(const RunningRangePtr& range);
  /// `time` is when the oldest flow of `level` that waits in the TaskPacer was submitted, or
  /// Instant::max().
  void set_unplaced_time(const TaskLevel& level, Instant time);
  /// Call in each flush of the executor.
  void start_attempts();

  // These are thread-safe.

  /// A process of `range` has begun to run, or has ended before that. May start other attempts.
  void pass_credit(const RunningRangePtr& range, Instant now);
  /// Whether attempts of the account with this TaskLevel::account wait to start.
  bool has_queued_attempts(uint64_t account_key);
  /// The first process of an attempt of `range` has ended.
  void record_exit(const RunningRange& range, Duration run_time);

 private:
  /// Finds the State of each key for as long as a range has it.
  template <typename Key, typename State>
  class WeakTable {
   public:
    std::shared_ptr<State> obtain_state(const Key& key, const auto&... arguments);

   private:
    std::map<Key, std::weak_ptr<State>> states_;
    size_t prune_threshold_ = 0;
  };
  struct Queue {
    std::list<RunningRangePtr> ranges;
    Instant unplaced_time = Instant::max();
    std::optional<Instant> blocked_since;  // By deeper tasks.
  };
  struct Account {
    /// By depth. Each has a range or an `unplaced_time`.
    std::map<uint32_t, Queue, std::greater<>> queues;
    size_t used_credit_count = 0;
  };
  struct Selection {
    RunningRangePtr range;
    RunningRange::Slot* slot = nullptr;
  };

  void use_credits(uint64_t account_key, bool returns_credit);
  bool start_attempt(const RunningRangePtr& range, RunningRange::Slot& slot, double pressure,
                     Instant now);
  void request_start(uint64_t account_key);
  bool is_map_saturated(const RunningRange& range) const;

  // These need `mutex_`.
  /// Moves the first range that need not wait for its map to the front. Returns false if all must.
  bool promote_startable_range(Queue& queue);
  bool must_wait_for_map(const RunningRange& range);
  Selection select_attempt(Account& account, bool& is_retry_needed);
  void update_queues(Account& account);
  bool is_short_of_memory(const RunningRange& range);
  void schedule_retry(uint64_t account_key);

  Endpoint& endpoint_;
  TaskHost& host_;
  const Callbacks callbacks_;
  const int64_t thread_count_;
  /// Also the number of attempts of a level that run however short of memory its account is.
  const size_t credit_count_;
  std::set<uint64_t> pending_accounts_;  // For the next flush.

  AdaptiveMutex mutex_;  // Guards the rest. It is never held while a process is created.
  std::map<uint64_t, Account> accounts_;
  WeakTable<TaskLevel, AdmissionLevel> levels_;
  WeakTable<GlobalId, AdmittedMap> maps_;
  std::set<uint64_t> retried_accounts_;  // A timer is due unless it is empty.
};

}  // namespace alate
