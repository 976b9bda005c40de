#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_services.h"
#include "cluster/peer_index.h"
#include "cluster/tasks/recent_attempts.h"
#include "cluster/tasks/retained_scopes.h"
#include "cluster/tasks/task_hedger.h"
#include "cluster/tasks/task_relay.h"
#include "cluster/tasks/termination_detector.h"

namespace alate {

class ScopeHome;
struct CancelledTasks;

struct DispatcherCounters {
  uint64_t submitted_count = 0;
  uint64_t hedged_count = 0;
  uint64_t rerun_count = 0;
};

/// The caller's side of tasks: it makes their attempts, collects their results and decides which
/// attempt of each may cause outside effects. A TaskRelay takes the attempts to their executors.
///
/// Invariants:
/// 1. An attempt is permitted only if it is its task's only live attempt, or is on record as the
///    one whose result was taken, and only after the group's parent is permitted.
/// 2. A claimed task gets another attempt only if it is idempotent and its node has failed.
/// 3. An exclusive attempt is its task's only live attempt until its node fails.
/// 4. A client does not fail a claimed or pinned task for an epoch that ended while it slept.
/// 5. The results of a sum cover each task exactly once.
/// 6. A task that raised is rerun only if it had no effect, and its executor reached no holder of a
///    dataset and fewer servers than this node does.
/// 7. Until its result is taken, an attempt is permitted on its executor before any other node. So
///    one that its executor has given up without the permit has had no effect.
class TaskDispatcher final : public Service, private TaskRelay::Caller {
 public:
  TaskDispatcher(const ClusterServices& services, TaskRelay& relay, ScopeHome& scopes,
                 TaskHost& host);

  /// `group->on_done` runs exactly once, possibly during this call.
  void submit_group(const TaskGroupPtr& group);
  /// Unless the group is done, kills its tasks and all that they have started.
  void cancel_group(const TaskGroupPtr& group);
  /// For an `async`: as cancel_group(), but also kills what its finished task has left running.
  void cancel_async(const TaskGroupPtr& group);
  /// Cancels each group whose TaskGroup::context matches.
  void cancel_groups(const std::function<bool(ByteView)>& matches);
  /// Of the groups whose TaskGroup::context matches.
  std::vector<GlobalId> list_unfinished_tasks(const std::function<bool(ByteView)>& matches) const;
  /// The nodes that have reported live processes of a job that runs here.
  std::set<NodeId> list_occupied_nodes() const;
  /// Permits or cancels the groups whose `parent` this is, and the processes that they left behind.
  void apply_parent_decision(const AttemptId& parent, bool is_permitted);
  /// Whether that call would affect any group or process.
  bool has_dependents(const AttemptId& parent) const { return dependents_.contains(parent); }

  // In task_checkpoints.cpp.
  /// Completes tasks of `group` before submit_group(), which then starts only the others.
  static void restore_results(TaskGroup& group, std::vector<FinishedTask> finished_tasks);
  /// Whether `parent` has an unfinished group other than `group`.
  bool has_other_group(const AttemptId& parent, const TaskGroup& group) const;
  /// The finished attempts of the tasks of `parent` that may have left processes or tasks behind,
  /// which wait for the decision on the parent.
  std::vector<AttemptId> list_undecided_attempts(const AttemptId& parent) const;
  /// Each of `ids` is live or undecided. Forgets the undecided ones that have terminated, and then
  /// calls `on_done`, possibly during this call.
  void detect_terminations(const std::vector<AttemptId>& ids,
                           std::function<void(TerminationStatus)> on_done);

  /// Cancels the other attempts of the task of `id`, and stops hedging it. Returns the attempt that
  /// the task belongs to, unless that is known to be exclusive too.
  std::optional<AttemptId> make_exclusive(const AttemptId& id, Exclusivity reason);
  /// Whether `id` is live, or is on record as the attempt whose result was taken.
  bool may_attempt_continue(const AttemptId& id) const;

  /// The progress of the groups with several tasks that have run for at least `min_age`.
  TaskCounts count_map_progress(Duration min_age) const;
  const DispatcherCounters& get_counters() const { return counters_; }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_flush() override { open_async_batch_.reset(); }
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  struct AttemptLocation {
    TaskGroupPtr group;  // Null if the task is no longer known.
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
    std::set<AttemptId> undecided_attempts;
  };

  void supply_attempts(uint64_t group_serial) override;
  void handle_report(AttemptReport report) override;
  void adopt_attempt(const AttemptId& id, NodeId executor, bool is_permitted) override;

  std::shared_ptr<AttemptBatch> create_batch(TaskGroup& group, bool is_coalesced);
  /// Adds the task of an `async` to the batch of the calls before it in this flush.
  void coalesce_group(TaskGroup& group);
  AttemptLocation find_attempt(const AttemptId& id) const;
  AttemptId get_attempt_id(const TaskGroup& group, size_t index, const TaskAttempt& attempt) const;
  void start_attempt(TaskGroup& group, size_t index, NodeId avoided_node = kNoNode,
                     HedgeReason hedge_reason = HedgeReason::kNone);
  /// Completes `header`, which has only the reasons for this attempt.
  void add_attempt(TaskGroup& group, size_t index, RangeHeader& header, bool is_stolen = false);
  void update_dataset(TaskGroup& group, DatasetTasks& dataset_tasks);
  void handle_attempt_report(const AttemptLocation& location, const AttemptReport& report);
  void update_job_presence(NodeId source, uint64_t job_serial, bool is_present);
  void report_process_losses(NodeId peer);
  void handle_results(NodeId source, ByteReader& reader);
  void record_times(const TaskGroupPtr& group, const TaskTimes& times) const;
  void complete_task(const AttemptLocation& location, ResultKind kind, Payload result,
                     bool has_survivors);
  /// Removes the header of a kDatasetUnreachable result. Returns whether the task continues.
  bool rerun_outside_partition(const AttemptLocation& location, Bytes& result);
  /// Ends the attempt as the one that counts, and cancels the others.
  void accept_attempt(const AttemptLocation& location, bool has_survivors);
  static void store_result(TaskGroup& group, size_t index, Payload result);
  void handle_progress(const TaskGroupPtr& group);
  /// Returns a live attempt, which no longer is.
  TaskAttempt remove_attempt(const AttemptLocation& location);
  void handle_misplaced_attempt(const AttemptLocation& location, NodeId node,
                                std::optional<Failure> fetch_failure);
  void start_early_lookup(const TaskGroupPtr& group, size_t index);
  /// Fails `group` if the early lookup of a task has just failed, which a rerun would repeat.
  bool report_failed_lookup(const TaskGroupPtr& group, size_t index);
  void handle_stolen_attempt(const AttemptLocation& location, NodeId thief);
  void handle_unplaced_attempt(const AttemptLocation& location, Failure failure);
  void handle_lost_attempt(const AttemptLocation& location, ResultKind cause, NodeId node);
  /// On a client: fails `group` at `index` if no server has answered since its start, or does soon.
  void fail_if_servers_are_silent(const TaskGroupPtr& group, size_t index);
  /// After a sleep, a node learns in one burst of the epochs that live peers have ended, and its
  /// network may take a while to return. Neither is evidence against a peer or a task.
  bool is_reconnecting() const;
  bool may_resume_attempts(NodeId executor) const;
  void fail_group(const TaskGroupPtr& group, size_t index, std::optional<Failure> failure);
  void cancel_tasks(const TaskGroupPtr& group, size_t first_index);
  void cancel_task(TaskGroup& group, size_t index);
  void end_scope(const TaskGroup& group, const CancelledTasks& cancelled_tasks);
  void end_failed_scope(const TaskGroup& group);
  void finish_group(const TaskGroupPtr& group);
  /// Leaves the scope of a finished `async` open for as long as its group exists.
  bool try_retain_scope(const TaskGroupPtr& group);

  // In task_claims.cpp.
  void handle_join(NodeId source, const AttemptId& id, DispatcherFrame type);
  void handle_late_join(NodeId source, const AttemptId& id, DispatcherFrame type);
  bool is_cancelled(const AttemptId& id) const;
  void handle_permit_confirmation(NodeId source, const AttemptId& id);
  void send_permits(const AttemptId& id, const TaskAttempt& attempt);
  void send_decision(const AttemptId& id, const TaskAttempt& attempt, ExecutorFrame decision);
  void cancel_attempt(TaskGroup& group, size_t index, const TaskAttempt& attempt);
  void release_peers(const AttemptId& id, const TaskAttempt& attempt);
  TaskAttempt& cancel_other_attempts(const AttemptLocation& location);
  void permit_survivors(const TaskGroup& group, const AttemptId& id, std::set<NodeId> nodes);
  /// Permits or cancels what the undecided attempt `id` has left behind.
  void decide_attempt(const AttemptId& id, bool is_permitted);

  // In task_sums.cpp.
  void handle_partial_sum(AttemptReport report);
  void merge_results(const TaskGroupPtr& group);

  ClusterServices services_;
  TaskRelay& relay_;
  ScopeHome& scopes_;
  TaskHost& host_;
  TaskHedger hedger_;
  /// By the serial of their first task. One that has failed stays until its tasks are cancelled.
  std::map<uint64_t, TaskGroupPtr> groups_;
  uint64_t next_serial_ = 1;
  std::shared_ptr<AttemptBatch> open_async_batch_;
  Instant disconnection_time_;  ///< Of the last end of an epoch with no reachable server.
  PeerIndex<AttemptId> attempts_by_peer_;  ///< By direct executor, and by joined node.
  std::map<NodeId, std::set<uint64_t>> job_serials_by_occupied_node_;  ///< Each node is watched.
  RetainedScopes retained_scopes_{services_.endpoint, scopes_};
  std::map<AttemptId, Dependents> dependents_;
  std::map<AttemptId, UndecidedAttempt> undecided_attempts_;
  /// Those whose results were taken, and whose remaining processes are permitted.
  RecentAttempts winning_attempts_;
  RecentAttempts cancelled_attempts_;
  DispatcherCounters counters_;
};

}  // namespace alate
