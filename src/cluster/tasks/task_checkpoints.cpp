// The part of TaskDispatcher that the checkpoints of jobs need.
#include <algorithm>
#include <utility>

#include "cluster/tasks/task_dispatcher.h"

namespace alate {

void TaskDispatcher::restore_results(TaskGroup& group, std::vector<FinishedTask> finished_tasks) {
  for (auto& [index, result] : finished_tasks) {
    group.tasks[index].is_bound = true;
    store_result(group, index, std::move(result));
  }
  for (DatasetTasks* dataset_tasks : std::exchange(group.submission_order, {})) {
    auto& indexes = dataset_tasks->unsubmitted_indexes;
    const auto is_complete = [&](size_t index) { return group.tasks[index].is_complete; };
    indexes.erase(std::remove_if(indexes.begin(), indexes.end(), is_complete), indexes.end());
    if (!indexes.empty()) group.submission_order.push_back(dataset_tasks);
  }
}

bool TaskDispatcher::has_other_group(const AttemptId& parent, const TaskGroup& group) const {
  const auto entry = dependents_.find(parent);
  if (entry == dependents_.end()) return false;
  const std::set<uint64_t>& serials = entry->second.group_serials;
  return serials.size() > serials.count(group.first_serial);
}

bool TaskDispatcher::has_undecided_attempts(const AttemptId& parent) const {
  const auto entry = dependents_.find(parent);
  return entry != dependents_.end() && !entry->second.undecided_attempts.empty();
}

bool TaskDispatcher::is_task_undecided(GlobalId task) const {
  const auto entry = undecided_attempts_.lower_bound({task, 0});
  return entry != undecided_attempts_.end() && entry->first.task == task;
}

}  // namespace alate
