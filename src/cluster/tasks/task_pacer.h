#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>

#include "cluster/tasks/task_flow.h"

namespace alate {

/// The attempts of one level that this node has sent to `node`, and that may still be queued there.
struct TaskWindow {
  TaskLevel level;
  NodeId node = kNoNode;
  bool is_entry = false;  ///< They wait there to be placed, and not to be started.

  friend bool operator==(const TaskWindow&, const TaskWindow&) = default;
  friend size_t hash_value(const TaskWindow& window) {
    return hash_value(window.level) + window.node + window.is_entry;
  }
};

/// A node reports the attempts that have left its queue when their weights add up to this.
inline constexpr size_t kStartReportWeight = 32;

/// An attempt's part of a window: 1, plus 1 for each 4 KiB of its argument, and at most 64.
uint8_t compute_window_weight(const AttemptRequest& request);

/// Flow control for a TaskRelay. An attempt beyond the windows stays in its flow, which waits here
/// until a node has room. So executors pull the tasks of a large map as they start earlier ones.
///
/// Invariants:
/// 1. Only the attempts in the second half of a window need start reports, so a small map causes
///    none. Started attempts never fill a window, so tasks that wait for each other cannot block
///    it.
/// 2. One step places a bounded number of tasks, so no flow holds the node's lock for long.
/// 3. A level's oldest flow gets most of the room, so a backlog of maps finishes in order. The rest
///    rotates, so a small map passes a large one.
class TaskPacer {
 public:
  /// How often a waiting attempt is considered afresh.
  static constexpr std::chrono::milliseconds kRetryInterval{50};

  /// `place_tasks` places what it can of a waiting flow, and calls `defer_flow` for the rest.
  TaskPacer(Endpoint& endpoint, std::function<void(const TaskFlowPtr&)> place_tasks)
      : endpoint_(endpoint), place_tasks_(std::move(place_tasks)) {}

  bool is_step_full() const { return step_task_count_ >= kMaxStepTaskCount; }
  /// Counts an attempt that has left its flow's queue, also if it could not be placed.
  void count_step_task();
  bool has_room(const TaskWindow& window) const;
  /// Returns whether the attempt needs a start report.
  bool add_attempt(const TaskWindow& window, uint8_t weight);
  /// Call when the attempt has started or ended.
  void remove_attempt(const TaskWindow& window, uint8_t weight);

  void defer_flow(const TaskFlowPtr& flow);
  void remove_flow(const TaskFlow& flow);
  /// Retries some flows of every level, for which a node may have joined or stopped being suspect.
  void retry_flows();

  /// When the oldest waiting flow of that account, at `level` or deeper, was submitted, or
  /// Instant::max().
  Instant get_oldest_wait_time(const TaskLevel& level) const;
  /// Whether so many flows of `level` wait that a caller should not submit another.
  bool is_congested(const TaskLevel& level) const;
  /// Calls `callback` once, at the latest when `level` is no longer congested.
  void call_when_uncongested(const TaskLevel& level, std::function<void()> callback);

 private:
  static constexpr size_t kMaxStepTaskCount = 1024;

  struct Backlog {
    /// Rotates through the flows. One that arrives during a round waits for the next.
    TaskFlowPtr select_next_flow();

    std::map<uint64_t, TaskFlowPtr> flows;  // By serial, so the first is the oldest.
    uint64_t resumption_count = 0;
    uint64_t selected_serial = 0;
    uint64_t round_end_serial = 0;
    std::vector<std::function<void()>> blocked_callers;
    bool is_resumption_due = false;
  };

  void schedule_resumption(const TaskLevel& level);
  void schedule_step();
  void run_step();
  void resume_flows(const TaskLevel& level);

  Endpoint& endpoint_;
  std::function<void(const TaskFlowPtr&)> place_tasks_;
  boost::unordered_flat_map<TaskWindow, size_t> window_weights_;
  std::map<TaskLevel, Backlog> backlogs_;  // Each has a flow.
  std::deque<TaskLevel> levels_to_resume_;
  Instant next_retry_time_;
  size_t step_task_count_ = 0;
  bool is_step_scheduled_ = false;
};

}  // namespace alate
