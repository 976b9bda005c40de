#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/tasks/task_relay.h"

namespace alate {

/// A TaskExecutor's queue. It turns an attempt into a process only when a worker is about to run
/// it, and nested tasks first, so that a tree of tasks is traversed depth first.
///
/// Invariants:
/// 1. An account has at most eight processes per worker that have not yet run.
/// 2. An attempt waits for the deeper tasks of its account that were waiting on this node, here or
/// in
///    the TaskPacer, when its turn came. It does not wait for later ones, so it cannot starve.
/// 3. An attempt waits for running ones only while memory is short, and then for a bounded time, so
///    tasks that wait for each other cannot deadlock.
class TaskAdmission {
 public:
  TaskAdmission(Endpoint& endpoint, TaskRelay& relay, TaskHost& host, size_t thread_count)
      : endpoint_(endpoint),
        relay_(relay),
        host_(host),
        max_starting_count_(8 * thread_count),
        min_running_count_(2 * thread_count) {}

  /// As TaskHost::start_attempt, which a later `start_attempts` calls. Keep the result until the
  /// attempt ends.
  std::unique_ptr<AttemptProcesses> add_attempt(AttemptRequest request, bool is_permitted);
  /// Call in each flush of the executor.
  void start_attempts();
  /// The attempt's process has begun to run. May start other attempts.
  void report_running(const TaskLevel& level, const AttemptId& id);
  /// Whether a process of an account that is not batch work has yet to run.
  bool has_interactive_backlog() const;

 private:
  struct Attempt;
  class AttemptHandle;
  struct QueuedBatch {
    std::shared_ptr<AttemptBatch> batch;
    Instant arrival_time;
    std::vector<std::shared_ptr<Attempt>> attempts;
    size_t next_index = 0;
  };
  struct Queue {
    std::list<QueuedBatch> batches;
    std::optional<Instant> blocked_since;  // By deeper tasks.
  };
  struct Account {
    std::map<uint32_t, Queue, std::greater<>> queues;  // By depth. Each has an attempt.
    std::vector<AttemptId> starting_attempts;
    std::shared_ptr<AttainedService> service;  // Set if there is a starting attempt.
  };
  struct RunningAttempts {
    size_t count = 0;
    std::optional<double> initial_pressure;
    std::optional<Instant> blocked_since;  // By memory, with no attempt ending meanwhile.
  };

  void start_account_attempts(uint64_t account_key);
  std::optional<uint32_t> select_depth(Account& account);
  bool is_short_of_memory(const AttemptBatch& batch);
  void start_next_attempt(Account& account, uint32_t depth);
  void release_attempt(const Attempt& attempt);
  void schedule_retry();

  Endpoint& endpoint_;
  TaskRelay& relay_;
  TaskHost& host_;
  const size_t max_starting_count_;
  const size_t min_running_count_;  // Of a level, however short of memory its account is.
  std::map<uint64_t, Account> accounts_;
  /// Those with a queued attempt that may have room for another starting one.
  std::set<uint64_t> pending_accounts_;
  boost::unordered_flat_map<TaskLevel, RunningAttempts> running_attempts_;
  bool is_retry_scheduled_ = false;
};

}  // namespace alate
