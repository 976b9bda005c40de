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
#include "cluster/directory/failure.h"
#include "cluster/tasks/task_frames.h"
#include "cluster/tasks/task_level.h"

namespace alate {

struct TaskCounts {
  uint64_t total = 0;
  uint64_t completed = 0;

  friend bool operator==(const TaskCounts&, const TaskCounts&) = default;
};

/// The tasks of one group that may run on the same nodes.
struct TaskTarget {
  ContentHash dataset_hash{};
  boost::container::devector<size_t> unplaced_indexes;  ///< The last is placed first.
  std::optional<Instant> blocked_since;  ///< Set while none of its nodes is reachable.
  NodeId lost_node = kNoNode;
  bool is_lookup_in_flight = false;
};

struct TaskAttempt {
  uint32_t number = 0;
  bool is_sent = false;
  uint8_t window_weight = 0;  ///< Zero once it is known to have started; see TaskPacer.
  NodeId node = kNoNode;
  std::vector<NodeId> joined_nodes;  ///< Other nodes on which it has processes. Watched.
};

struct Task {
  Payload argument;
  /// The entry of TaskGroup::targets.
  std::pair<const std::string, TaskTarget>* target = nullptr;
  Payload result;
  boost::container::small_vector<TaskAttempt, 1> live_attempts;
  uint32_t attempt_count = 0;
  uint8_t loss_count = 0;
  bool is_claimed = false;  ///< Its one live attempt may have caused an outside effect.
  Exclusivity exclusivity = Exclusivity::kNone;  ///< Unless none, it is not hedged.
};

/// The tasks of one `async` or map, which apply one procedure. The first error ends the group.
struct TaskGroup {
  // Set by the caller before TaskDispatcher::submit_group.

  /// `dataset_name` is empty for a task that may run on any server.
  void add_task(Payload argument, const std::string& dataset_name) {
    auto& target = *targets.try_emplace(dataset_name).first;
    target.second.unplaced_indexes.push_front(tasks.size());
    tasks.push_back({std::move(argument), &target});
  }

  Bytes context;  ///< Passed on to TaskHost::start_attempt.
  TaskLevel level;
  Payload procedure;
  uint64_t lineage = 0;  ///< Must be the same when the caller itself is rerun.
  NodeId pinned_node = kNoNode;
  bool is_idempotent = false;
  /// The attempt or job that the caller belongs to. Cancelling that cancels the group.
  std::optional<AttemptId> parent;
  /// Set until the parent may cause outside effects, which the group's tasks then may too.
  std::function<void()> request_parent_claim;
  /// If set, it accumulates the progress of this and other groups.
  std::shared_ptr<TaskCounts> shared_counts;
  /// Gets each task when it has its result, and still has its argument. May be null.
  std::function<void(const Task&)> on_result;
  std::function<void()> on_done;

  // Set by the dispatcher. None changes once `is_done` is true.

  bool is_done = false;
  /// If false in a group that has failed, running the group again repeats no outside effect.
  bool may_have_caused_effects = false;
  size_t completed_count = 0;
  /// The task that ended the group early: with `failure`, or else by raising its `result`.
  std::optional<size_t> failed_index;
  std::optional<Failure> failure;

  std::vector<Task> tasks;
  std::map<std::string, TaskTarget> targets;
  uint64_t first_serial = 0;
  Instant start_time;
  bool is_deferred = false;  ///< It waits in the TaskPacer.
  Instant next_straggler_check = Instant::max();
};

using TaskGroupPtr = std::shared_ptr<TaskGroup>;

}  // namespace alate
