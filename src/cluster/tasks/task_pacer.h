#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>

#include "cluster/tasks/task_group.h"

namespace alate {

/// Flow control for a TaskDispatcher. Each TaskLevel has a window for each executor, which holds
/// the attempts that are not known to have started. A task beyond the window stays an index in its
/// group, which waits here until an executor has room.
///
/// Invariants:
/// 1. Started attempts take less than kStartReportWeight of a window, so tasks that wait for each
///    other cannot fill it.
/// 2. One step places a bounded number of tasks, so no group holds the node's lock for long.
class TaskPacer {
 public:
  /// `place_tasks` places what it can of a waiting group, and calls `defer_group` for the rest.
  TaskPacer(Endpoint& endpoint, std::function<void(const TaskGroupPtr&)> place_tasks)
      : endpoint_(endpoint), place_tasks_(std::move(place_tasks)) {}

  bool is_step_full() const { return step_task_count_ >= kMaxStepTaskCount; }
  bool has_room(const TaskLevel& level, NodeId node) const;
  void add_attempt(const TaskLevel& level, const Task& task, TaskAttempt& attempt);
  /// Call when `attempt` has started or ended. Idempotent.
  void remove_attempt(const TaskLevel& level, TaskAttempt& attempt);

  void defer_group(const TaskGroupPtr& group);
  void remove_group(const TaskGroup& group);
  /// Retries some groups of every level, for which a node may have joined or stopped being suspect.
  void retry_groups();

  /// When the oldest waiting group of that account, at `level` or deeper, was submitted, or
  /// Instant::max().
  Instant get_oldest_wait_time(const TaskLevel& level) const;
  /// Whether so many groups of `level` wait that a caller should not submit another.
  bool is_congested(const TaskLevel& level) const;
  /// Calls `callback` once, at the latest when `level` is no longer congested.
  void call_when_uncongested(const TaskLevel& level, std::function<void()> callback);

 private:
  static constexpr size_t kMaxStepTaskCount = 1024;

  struct Backlog {
    /// Rotates through the groups. One that arrives during a round waits for the next.
    TaskGroupPtr select_next_group();

    std::map<uint64_t, TaskGroupPtr> groups;  // By first serial, so the first is the oldest.
    uint64_t selected_serial = 0;
    uint64_t round_end_serial = 0;
    std::vector<std::function<void()>> blocked_callers;
    bool is_resumption_due = false;
  };

  void schedule_resumption(const TaskLevel& level);
  void schedule_step();
  void run_step();
  void resume_groups(const TaskLevel& level);

  Endpoint& endpoint_;
  std::function<void(const TaskGroupPtr&)> place_tasks_;
  boost::unordered_flat_map<std::pair<TaskLevel, NodeId>, size_t> window_weights_;
  std::map<TaskLevel, Backlog> backlogs_;  // Each has a group.
  std::deque<TaskLevel> levels_to_resume_;
  size_t step_task_count_ = 0;
  bool is_step_scheduled_ = false;
};

}  // namespace alate
