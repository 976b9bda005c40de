#pragma once

#include <functional>

#include "cluster/tasks/task_group.h"

namespace alate {

/// Decides which of a caller's tasks get a hedge: those whose nodes are silent, and the stragglers
/// of a map. A hedge never feeds an overload: relays drop it if it would have to wait or exceeds
/// their HedgeBudget, and an executor starts that of a straggler only on an idle worker.
class TaskHedger {
 public:
  using StartHedge =
      std::function<void(TaskGroup& group, size_t index, NodeId avoided_node, HedgeReason reason)>;

  TaskHedger(Endpoint& endpoint, StartHedge start_hedge)
      : endpoint_(endpoint), start_hedge_(std::move(start_hedge)) {}

  void handle_silence(TaskGroup& group, size_t index, TaskAttempt& attempt, NodeId node);
  /// Call after tasks of `group` have completed.
  void handle_progress(const TaskGroupPtr& group);

 private:
  void schedule_straggler_check(const TaskGroupPtr& group, Duration delay);
  void hedge_stragglers(TaskGroup& group);

  Endpoint& endpoint_;
  StartHedge start_hedge_;
};

}  // namespace alate
