#include "cluster/tasks/task_group.h"

#include <algorithm>

namespace alate {

void TaskGroup::add_task(Payload argument, const std::string& dataset_name) {
  DatasetTasks* dataset_tasks = tasks.empty() ? nullptr : tasks.back().dataset_tasks;
  if (dataset_tasks == nullptr || *dataset_tasks->name != dataset_name) {
    auto& [name, entry] = *tasks_by_dataset.try_emplace(dataset_name).first;
    if (std::exchange(entry.name, &name) == nullptr) submission_order.push_back(&entry);
    dataset_tasks = &entry;
  }
  dataset_tasks->unsubmitted_indexes.push_back(tasks.size());
  // Doubling would move each task once more on average.
  if (tasks.size() == tasks.capacity()) tasks.reserve(4 * tasks.size());
  Task& task = tasks.emplace_back();
  task.argument = std::move(argument);
  task.dataset_tasks = dataset_tasks;
}

std::vector<size_t> TaskGroup::take_unsubmitted_indexes(size_t max_count) {
  std::vector<size_t> indexes;
  if (submission_order.empty()) return indexes;
  const size_t quota = std::max<size_t>(max_count / submission_order.size(), 1);
  while (indexes.size() < max_count && !submission_order.empty()) {
    DatasetTasks* dataset_tasks = submission_order.front();
    submission_order.pop_front();
    auto& queue = dataset_tasks->unsubmitted_indexes;
    for (size_t count = std::min({quota, queue.size(), max_count - indexes.size()}); count > 0;
         --count, queue.pop_front())
      indexes.push_back(queue.front());
    if (!queue.empty()) submission_order.push_back(dataset_tasks);
  }
  if (!std::ranges::is_sorted(indexes)) std::ranges::sort(indexes);
  return indexes;
}

}  // namespace alate
