#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/directory/cluster_services.h"
#include "cluster/tasks/executor_table.h"
#include "cluster/tasks/task_group.h"
#include "cluster/tasks/task_pacer.h"

namespace alate {

struct DispatcherCounters {
  uint64_t submitted_count = 0;
  uint64_t hedged_count = 0;
  uint64_t rerun_count = 0;
};

/// The caller's side of tasks: it places them, collects their results and decides which attempt of
/// each may cause outside effects.
///
/// Invariants:
/// 1. An attempt is permitted only if it is its task's only live attempt, or its result was taken,
///    and only after the group's parent is permitted.
/// 2. A claimed task gets another attempt only if it is idempotent and its node has failed.
/// 3. An exclusive attempt is its task's only live attempt until its node fails.
/// 4. A client does not fail a claimed or pinned task for an epoch that ended while it slept.
class TaskDispatcher final : public Service {
 public:
  explicit TaskDispatcher(const ClusterServices& services);

  /// `group->on_done` runs exactly once, possibly during this call.
  void submit_group(const TaskGroupPtr& group);
  /// Kills the group's attempts, unless it is done.
  void cancel_group(const TaskGroupPtr& group);
  /// Permits or cancels the groups whose `parent` this is, and the processes that they left behind.
  void apply_parent_decision(const AttemptId& parent, bool is_permitted);
  /// Whether that call would affect any group or process.
  bool has_dependents(const AttemptId& parent) const { return dependents_.contains(parent); }

  /// Cancels the other attempts of the task of `id`, and stops hedging it. Returns the attempt that
  /// the task belongs to, unless that is known to be exclusive too.
  std::optional<AttemptId> make_exclusive(const AttemptId& id, Exclusivity reason);
  bool is_cancelled(const AttemptId& id) const { return cancelled_attempts_.contains(id); }

  /// The progress of the groups with several tasks that have run for at least `min_age`.
  TaskCounts count_map_progress(Duration min_age) const;
  const DispatcherCounters& get_counters() const { return counters_; }
  TaskPacer& get_pacer() { return pacer_; }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_flush() override;

 private:
  struct AttemptLocation {
    TaskGroupPtr group;
    size_t index = 0;
    TaskAttempt* attempt = nullptr;  // Null unless the attempt is live.
  };
  /// A finished attempt whose remaining processes wait for the decision on its group's parent.
  struct UndecidedAttempt {
    AttemptId parent;
    std::function<void()> request_parent_claim;
    std::set<NodeId> nodes;
  };
  struct Dependents {
    std::set<uint64_t> group_serials;
    std::vector<AttemptId> undecided_attempts;
  };

  AttemptLocation find_attempt(const AttemptId& id);
  AttemptId get_attempt_id(const TaskGroup& group, size_t index, const TaskAttempt& attempt) const;
  void send_attempts(NodeId node, std::vector<AttemptId>& queue);
  void handle_results(NodeId source, ByteReader& reader);
  void complete_task(const AttemptLocation& location, ResultKind kind, Payload result,
                     bool has_survivors);
  /// Cancels a live attempt and returns it.
  TaskAttempt remove_attempt(const AttemptLocation& location);
  void handle_misplaced_attempt(const AttemptLocation& location);
  void handle_lost_attempt(const AttemptLocation& location, ResultKind cause);
  /// After a sleep, a node learns in one burst of the epochs that live peers have ended, and its
  /// network may take a while to return. Neither is evidence against a peer or a task.
  bool is_reconnecting() const;
  bool may_resume_attempts(NodeId executor) const;
  void fail_group(const TaskGroupPtr& group, size_t index, std::optional<Failure> failure);
  void finish_group(const TaskGroupPtr& group);
  std::vector<TaskGroupPtr> list_groups() const;

  // In task_claims.cpp.
  void handle_join(NodeId source, const AttemptId& id, bool is_claim);
  void send_decision(const AttemptId& id, const TaskAttempt& attempt, ExecutorFrame decision);
  void cancel_attempt(TaskGroup& group, size_t index, const TaskAttempt& attempt);
  void unwatch_joined_nodes(const TaskAttempt& attempt);
  void record_cancellation(const AttemptId& id);
  TaskAttempt& cancel_other_attempts(const AttemptLocation& location);
  void permit_survivors(const TaskGroup& group, const AttemptId& id, std::set<NodeId> nodes);

  // In task_placement.cpp.
  std::vector<NodeId> list_candidates(TaskGroup& group, const std::string& dataset_name);
  void start_attempt(TaskGroup& group, size_t index, NodeId node);
  void release_attempt(const TaskGroup& group, TaskAttempt attempt);
  void handle_start_report(ByteReader& reader);
  void place_tasks(const TaskGroupPtr& group);
  bool place_target_tasks(const TaskGroupPtr& group, const std::string& dataset_name);
  void look_up_holders(const TaskGroupPtr& group, const std::string& dataset_name);
  void handle_blocked_target(const TaskGroupPtr& group, TaskTarget& target, Failure failure);
  void schedule_tick(Instant latest_time = Instant::max());
  void handle_tick();
  void continue_tick(uint64_t first_serial, bool has_suspect);
  void start_tied_attempts(const TaskGroupPtr& group);
  void cancel_tied_attempts(const TaskGroupPtr& group);
  void hedge_tasks(TaskGroup& group, bool checks_stragglers);

  ClusterServices services_;
  ExecutorTable executors_;
  TaskPacer pacer_;
  std::map<uint64_t, TaskGroupPtr> groups_;  // Those not done, by the serial of their first task.
  uint64_t next_serial_ = 1;
  std::map<NodeId, std::vector<AttemptId>> unsent_attempts_;
  std::set<NodeId> nodes_to_flush_;
  std::map<AttemptId, Dependents> dependents_;
  std::map<AttemptId, UndecidedAttempt> undecided_attempts_;
  boost::unordered_flat_set<AttemptId> cancelled_attempts_;
  std::deque<std::pair<Instant, AttemptId>> cancellation_times_;
  std::optional<TimerId> tick_timer_;
  Instant next_tie_time_;
  DispatcherCounters counters_;
};

}  // namespace alate
