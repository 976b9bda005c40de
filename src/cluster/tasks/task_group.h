#pragma once

#include <boost/container/devector.hpp>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/exclusivity.h"
#include "base/payload.h"
#include "base/scope.h"
#include "cluster/failure.h"
#include "cluster/tasks/task_host.h"
#include "cluster/tasks/task_times.h"

namespace alate {

struct TaskCounts {
  uint64_t total = 0;
  uint64_t completed = 0;

  friend bool operator==(const TaskCounts&, const TaskCounts&) = default;
};

struct TaskAttempt {
  bool is_direct() const { return node != kNoNode; }

  uint32_t number = 0;
  bool is_silent = false;
  /// Its executor is known to have the permit, so the `joined_nodes` may get it.
  bool is_permit_confirmed = false;
  NodeId node = kNoNode;             ///< Its executor, once the caller has adopted it.
  std::vector<NodeId> joined_nodes;  ///< Other nodes on which it has processes. Watched.
};

/// The tasks of a group that have one dataset, or none.
struct DatasetTasks {
  const std::string* name = nullptr;  ///< Empty for none.
  boost::container::devector<size_t> unsubmitted_indexes;
  const TaskDataset* dataset = nullptr;  ///< For their attempts, in the group's batch.
};

struct Task {
  const std::string& get_dataset_name() const { return *dataset_tasks->name; }

  Payload argument;
  DatasetTasks* dataset_tasks = nullptr;
  /// In a sum: a part that covers any number of tasks, or empty.
  Payload result;
  Instant blocked_since = Instant::max();  ///< Set while no node can run it.
  NodeId lost_node = kNoNode;
  boost::container::small_vector<TaskAttempt, 1> live_attempts;
  uint32_t attempt_count = 0;
  uint8_t loss_count = 0;
  uint8_t misplaced_count = 0;
  bool is_claimed = false;  ///< Its one live attempt may have caused an outside effect.
  bool had_claim = false;   ///< So may an attempt that was lost.
  bool is_complete = false;
  bool is_stolen = false;  ///< Its latest attempt is for the node that has stolen the previous one.
  bool bypasses_entry = false;  ///< An entry has failed to find a holder of its dataset.
  /// A rerun waits for that lookup, and not for another entry that may have failed too.
  bool has_early_lookup = false;
  /// Only a live attempt may supply its result, because one had effects or output, or was merged.
  bool is_bound = false;
  Exclusivity exclusivity = Exclusivity::kNone;  ///< Unless none, it is not hedged.
};

struct FinishedTask {
  size_t index = 0;
  Payload result;  ///< As Task::result.
};

/// The tasks of one `async` or map, which apply one procedure. The first error ends the group.
struct TaskGroup {
  // Set by the caller before TaskDispatcher::submit_group.

  /// `dataset_name` is empty for a task that may run on any server.
  void add_task(Payload argument, const std::string& dataset_name);

  Bytes context;  ///< Passed on to TaskHost::start_attempt.
  Payload procedure;
  std::string procedure_name;  ///< For traces.
  uint64_t lineage = 0;        ///< Must be the same when the caller itself is rerun.
  /// Equal for groups that apply the same code, whose tasks probably take a similar time. Zero if
  /// unknown.
  uint64_t code_key = 0;
  NodeId pinned_node = kNoNode;
  bool is_idempotent = false;
  bool is_sum = false;            ///< Results are parts for TaskHost::merge_sums.
  bool ends_with_caller = false;  ///< True for a map, whose tasks nobody can await or cancel later.
  bool has_handle = false;  ///< True for an `async`, which can be cancelled after its end too.
  /// The attempt or job that the caller belongs to. Cancelling that cancels the group.
  std::optional<AttemptId> parent;
  std::optional<TaskScope> enclosing_scope;  ///< See shorten_path.
  /// Kept until the group is done, so that the kill of its caller's scopes reaches `parent`.
  std::shared_ptr<void> caller_owner;
  /// Set until the parent may cause outside effects, which the group's tasks then may too.
  std::function<void()> request_parent_claim;
  /// If set, it accumulates the progress of this and other groups.
  std::shared_ptr<TaskCounts> shared_counts;
  /// Gets each task when it has its result, and still has its argument. May be null.
  std::function<void(const Task&)> on_result;
  /// For a job: another node has failed while it had live processes. May be null.
  std::function<void(NodeId)> on_process_loss;
  std::function<void()> on_done;

  // Set by the dispatcher. None changes once `is_done` is true.

  bool is_done = false;
  /// If false in a group that has failed, running the group again repeats no outside effect.
  bool may_have_caused_effects = false;
  bool has_had_claim = false;  ///< Of any of its tasks.
  bool has_timed_out_attempt = false;
  bool has_lost_joined_node =
      false;  ///< A task went on after a node with its processes had failed.
  size_t completed_count = 0;
  TaskTimes times;  ///< Only of a map.
  /// The task that ended the group early: with `failure`, or else by raising its `result`.
  std::optional<size_t> failed_index;
  std::optional<Failure> failure;

  std::vector<Task> tasks;
  uint64_t first_serial = 0;
  Instant start_time;
  std::shared_ptr<AttemptBatch> batch;
  TimerId straggler_timer;
  std::shared_ptr<void> scope_guard;  ///< See RetainedScopes.
  /// For a job. See TerminationDetector::Attempt.
  std::shared_ptr<std::map<NodeId, uint64_t>> proved_event_counts;
  /// By task index, the executors on which a partition kept the task from reading a dataset.
  std::map<size_t, std::vector<NodeId>> partitioned_executors;
  struct FailedLookup {
    Failure failure;
    Instant time;
  };
  /// By task index, the lookups that began while an entry was silent, and timed out.
  std::map<size_t, FailedLookup> failed_lookups;

  bool has_unsubmitted_task() const { return !submission_order.empty(); }
  /// Returns up to `max_count` indexes in ascending order. It alternates between the datasets, so
  /// that all holders of a large map have work.
  std::vector<size_t> take_unsubmitted_indexes(size_t max_count);

  std::map<std::string, DatasetTasks> tasks_by_dataset;
  boost::container::devector<DatasetTasks*> submission_order;

  /// In a sum, the tasks whose results the dispatcher may still merge, and the size of those.
  std::vector<size_t> unmerged_indexes;
  size_t unmerged_size = 0;
  size_t max_summand_size = 0;
  bool is_merging = false;
  /// Runs once, before the next merge can start. May be null.
  std::function<void()> on_merge_end;
};

using TaskGroupPtr = std::shared_ptr<TaskGroup>;

}  // namespace alate
