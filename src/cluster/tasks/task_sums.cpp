// Executors and relays add the results of a sum, for up to 50 ms, into a partial sum that lists its
// attempts. They add only attempts with the same number and path, so none has a task twice. Direct
// attempts and the hedges of stragglers return single terms. Relays add neither the sum of a node
// that was silent nor that of a hedge of up to 32 tasks to others. The caller accepts a partial sum
// whole, and it replaces single terms that arrived earlier. If another attempt of one of its tasks
// had an effect or output, or is already in a sum, the caller discards it and reruns the other
// tasks.
//
// After sending over 256 KiB of a sum, a node waits until the receiver has finished the additions
// that it was running. Meanwhile it adds its own further parts.

// The part of TaskDispatcher that counts each task exactly once in a sum.
#include <algorithm>
#include <utility>

#include "cluster/tasks/task_dispatcher.h"

namespace alate {
namespace {

constexpr size_t kMaxUnmergedSize = 4 << 20;

}  // namespace

// A partial sum cannot be split. So it replaces the single terms of other attempts, and is
// discarded if one of its tasks is bound to another attempt.
void TaskDispatcher::handle_partial_sum(AttemptReport report) {
  const TaskGroupPtr group = find_attempt(report.ids.get_first_id()).group;
  if (!group || group->is_done) return;
  bool is_acceptable = true;
  report.ids.visit_ids([&](const AttemptId& id) {
    const AttemptLocation location = find_attempt(id);
    is_acceptable &= location.group == group &&
                     (location.attempt != nullptr || !group->tasks[location.index].is_bound ||
                      !is_enabled(Safeguard::kPartialSumCheck));
  });
  if (!is_acceptable) return handle_report({std::move(report.ids), ResultKind::kAbandoned});
  auto part = report.values.begin();
  report.ids.visit_ids([&](const AttemptId& id) {
    const AttemptLocation location = find_attempt(id);
    if (location.attempt != nullptr) {
      accept_attempt(location, false);
    } else {
      cancel_task(*group, location.index);
    }
    group->tasks[location.index].is_bound = true;
    if (group->tasks[location.index].is_complete && !is_enabled(Safeguard::kSummandReplacement))
      return;
    store_result(*group, location.index,
                 {part != report.values.end() ? std::move(*part++) : Bytes()});
  });
  handle_progress(group);
}

// Bounds the memory of a long sum.
void TaskDispatcher::merge_results(const TaskGroupPtr& group) {
  if (group->unmerged_size <= kMaxUnmergedSize || std::exchange(group->is_merging, true)) return;
  const auto parts = std::make_shared<std::vector<Bytes>>();
  std::vector<size_t> indexes;
  group->unmerged_size = 0;
  for (const size_t index : std::exchange(group->unmerged_indexes, {})) {
    Task& task = group->tasks[index];
    if (task.result.bytes.empty()) continue;
    task.is_bound = true;
    parts->push_back(std::exchange(task.result.bytes, {}));
    indexes.push_back(index);
  }
  relay_.get_sum_merger().merge_sums(parts, [=, this](std::optional<Bytes> sum) {
    group->is_merging = false;
    if (group->is_done) return;
    if (sum && !indexes.empty()) {
      parts->clear();
      parts->push_back(std::move(*sum));
      group->unmerged_indexes.push_back(indexes.front());
    }
    for (size_t position = 0; position < parts->size(); ++position)
      group->tasks[indexes[position]].result.bytes = std::move((*parts)[position]);
    if (group->on_merge_end) std::exchange(group->on_merge_end, nullptr)();
    handle_progress(group);
  });
}

}  // namespace alate
