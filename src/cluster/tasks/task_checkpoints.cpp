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

std::vector<AttemptId> TaskDispatcher::list_undecided_attempts(const AttemptId& parent) const {
  const auto entry = dependents_.find(parent);
  if (entry == dependents_.end()) return {};
  return {entry->second.undecided_attempts.begin(), entry->second.undecided_attempts.end()};
}

void TaskDispatcher::detect_terminations(const std::vector<AttemptId>& ids,
                                         std::function<void(TerminationStatus)> on_done) {
  std::vector<TerminationDetector::Attempt> attempts;
  for (const AttemptId& id : ids) {
    if (const auto entry = undecided_attempts_.find(id); entry != undecided_attempts_.end()) {
      attempts.push_back({id, entry->second.nodes, /*is_finished=*/true});
      continue;
    }
    const auto [group, index, attempt] = find_attempt(id);
    if (attempt == nullptr || !attempt->is_direct()) return on_done(TerminationStatus::kActive);
    attempts.push_back({id, {attempt->joined_nodes.begin(), attempt->joined_nodes.end()}});
    attempts.back().nodes.insert(attempt->node);
    if (group->tasks.size() > 1) continue;  // The counts are valid for one task only.
    if (!group->proved_event_counts)
      group->proved_event_counts = std::make_shared<TerminationDetector::EventCounts>();
    attempts.back().proved_event_counts = group->proved_event_counts;
    attempts.back().executor = attempt->node;
  }
  const auto forget_attempts = [this, on_done = std::move(on_done)](TerminationStatus status,
                                                                    const auto& terminated_ids) {
    for (const AttemptId& id : terminated_ids) decide_attempt(id, false);
    on_done(status);
  };
  TerminationDetector::detect_terminations(services_, attempts, forget_attempts);
}

}  // namespace alate
