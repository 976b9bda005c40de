#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>

#include "cluster/membership/membership.h"
#include "cluster/tasks/task_flow.h"

namespace alate {

/// The attempts of one level that this node has sent to `node`, and that may still be queued there.
struct TaskWindow {
  TaskLevel level;
  NodeId node = kNoNode;
  bool is_entry = false;  ///< They wait there to be placed, and not to be started.
  /// A client's small maps have their own window at its entry, which a backlog of large ones that
  /// wait for admission cannot fill.
  bool has_small_maps = false;

  friend bool operator==(const TaskWindow&, const TaskWindow&) = default;
  friend size_t hash_value(const TaskWindow& window) {
    return hash_value(window.level) + window.node + window.is_entry;
  }
};

/// What attempts occupy of a window.
struct WindowShare {
  size_t attempt_count = 0;
  size_t byte_count = 0;  ///< Of their arguments.
};

/// Flow control for a TaskRelay. An attempt beyond the windows stays in its flow, which waits here
/// until a node has room. So executors pull the tasks of a large map as they start earlier ones.
///
/// Invariants:
/// 1. Only the ranges beyond half of a window's initial size need start reports, so a small map
///    causes none. Started attempts never fill a window, so tasks that wait for each other cannot
///    block it.
/// 2. One step places a bounded number of tasks, so no flow holds the node's lock for long.
/// 3. A level's oldest flow gets most of the room, so a backlog of maps finishes in order. The rest
///    rotates, so a small map passes a large one.
class TaskPacer {
 public:
  /// How often a waiting attempt is considered afresh.
  static constexpr std::chrono::milliseconds kRetryInterval{50};

  struct Callbacks {
    /// Places what it can of a waiting flow, and calls `defer_flow` for the rest.
    std::function<void(const TaskFlowPtr&)> place_tasks;
    /// Gets the submission time of the oldest waiting flow of a nested level, or Instant::max().
    std::function<void(const TaskLevel&, Instant)> on_backlog_change;
  };

  TaskPacer(Endpoint& endpoint, const Membership& membership, Callbacks callbacks)
      : endpoint_(endpoint), membership_(membership), callbacks_(std::move(callbacks)) {}

  bool is_step_full() const { return step_cost_ >= kMaxStepCost; }
  /// Counts a range that has left its flow's queue, also if it could not be placed.
  void count_step_range(size_t attempt_count);
  /// What may be added to `window`. Its last attempt may exceed the bytes. It is zero while little
  /// is free, so that ranges do not get ever smaller.
  WindowShare get_room(const TaskWindow& window) const;
  bool has_room(const TaskWindow& window) const { return get_room(window).attempt_count > 0; }
  /// Half of the window, so that one range arrives while the previous one runs.
  size_t get_max_range_size(const TaskWindow& window) const;
  /// Returns whether the attempts need a start report.
  bool add_attempts(const TaskWindow& window, WindowShare share);
  /// Call when the attempts have started or ended.
  void remove_attempts(const TaskWindow& window, WindowShare share);
  /// `attempt_count` attempts have left `window` after `wait_time`. It then grows or shrinks, to
  /// hold the attempts that start in about `target_time`. Call it before `remove_attempts`.
  void adapt_window(const TaskWindow& window, size_t attempt_count, Duration wait_time,
                    Duration target_time);

  void defer_flow(const TaskFlowPtr& flow);
  void remove_flow(const TaskFlow& flow);
  /// Retries some flows of every level, for which a node may have joined or stopped being suspect.
  void retry_flows();

  /// Whether so many calls of `level` wait that a caller should not submit another.
  bool is_congested(const TaskLevel& level) const;
  /// False only if no level is congested. Unlike the other methods, it is thread-safe.
  bool may_be_congested() const;
  /// Calls `callback` once, at the latest when `level` is no longer congested.
  void call_when_uncongested(const TaskLevel& level, std::function<void()> callback);

 private:
  /// In attempts.
  static constexpr size_t kMaxStepCost = 4096;

  struct WindowState {
    WindowShare used;
    size_t initial_capacity = 0;
    size_t capacity = 0;     // In attempts.
    bool is_listed = false;  // In Backlog::emptied_windows.
  };

  struct Backlog {
    /// Rotates through the flows. One that arrives during a round waits for the next.
    TaskFlowPtr select_next_flow();

    std::map<uint64_t, TaskFlowPtr> flows;  // By serial, so the first is the oldest.
    size_t call_count = 0;
    uint64_t resumption_count = 0;
    uint64_t selected_serial = 0;
    uint64_t round_end_serial = 0;
    std::vector<std::function<void()>> blocked_callers;
    std::vector<TaskWindow> emptied_windows;
    bool is_resumption_due = false;
  };

  WindowState get_window_state(const TaskWindow& window) const;
  void report_backlog(const TaskLevel& level);
  void schedule_resumption(const TaskLevel& level);
  void schedule_step();
  void run_step();
  void resume_flows(const TaskLevel& level);

  Endpoint& endpoint_;
  const Membership& membership_;
  Callbacks callbacks_;
  /// One that has grown is kept while its level has a backlog, also if it is empty.
  boost::unordered_flat_map<TaskWindow, WindowState> windows_;
  std::map<TaskLevel, Backlog> backlogs_;  // Each has a flow.
  std::deque<TaskLevel> levels_to_resume_;
  Instant next_retry_time_;
  std::atomic<size_t> total_call_count_ = 0;  // Of all backlogs.
  size_t step_cost_ = 0;
  bool is_step_scheduled_ = false;
};

}  // namespace alate
