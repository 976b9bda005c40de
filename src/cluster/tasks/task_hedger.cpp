#include "cluster/tasks/task_hedger.h"

#include <algorithm>
#include <utility>

#include "cluster/tasks/sum_merger.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxLiveAttemptCount = 4;
constexpr Duration kMinStragglerCheckInterval = 30ms;
constexpr size_t kMinStragglersPerCheck = 16;
constexpr size_t kMaxStragglersPerCheck = 256;
/// Relays cannot merge the results of stragglers' hedges, so only about this many bytes of them
/// may be in transit.
constexpr size_t kMaxHedgedSummandSize = 8 << 20;

bool may_hedge(const TaskGroup& group, const Task& task) {
  return group.pinned_node == kNoNode && task.exclusivity == Exclusivity::kNone &&
         !(task.is_claimed && is_enabled(Safeguard::kClaimedHedgeCheck)) &&
         task.live_attempts.size() < kMaxLiveAttemptCount && is_enabled(Safeguard::kHedging);
}

bool has_large_summands(const TaskGroup& group) {
  return group.max_summand_size > SumMerger::kMaxUnthrottledSize;
}

}  // namespace

void TaskHedger::handle_silence(TaskGroup& group, size_t index, TaskAttempt& attempt, NodeId node) {
  const bool was_silent = std::exchange(attempt.is_silent, true);
  const Task& task = group.tasks[index];
  if (may_hedge(group, task) && std::ranges::all_of(task.live_attempts, &TaskAttempt::is_silent))
    start_hedge_(group, index, node,
                 was_silent ? HedgeReason::kLongSilence : HedgeReason::kSilence);
}

void TaskHedger::handle_progress(const TaskGroupPtr& group) {
  if (group->straggler_timer == TimerId() && 2 * group->completed_count >= group->tasks.size())
    schedule_straggler_check(group, (endpoint_.get_now() - group->start_time) / 2);
}

void TaskHedger::schedule_straggler_check(const TaskGroupPtr& group, Duration delay) {
  group->straggler_timer =
      endpoint_.start_timer(std::max(delay, kMinStragglerCheckInterval), [this, group] {
        if (!group->has_unsubmitted_task()) hedge_stragglers(*group);
        // The few hedges of large summands are replaced as soon as they end.
        schedule_straggler_check(group, has_large_summands(*group)
                                            ? Duration()
                                            : (endpoint_.get_now() - group->start_time) / 8);
      });
}

// Tasks are visited backwards: a node runs its queue forwards, so both copies of a backlog meet in
// the middle, and the first result of each task cancels its other attempt.
void TaskHedger::hedge_stragglers(TaskGroup& group) {
  size_t remaining_count =
      std::clamp(group.tasks.size() / 16, kMinStragglersPerCheck, kMaxStragglersPerCheck);
  if (has_large_summands(group)) {
    const size_t max_count = std::max<size_t>(kMaxHedgedSummandSize / group.max_summand_size, 1);
    const size_t hedged_count = std::ranges::count_if(
        group.tasks, [](const Task& task) { return task.live_attempts.size() > 1; });
    remaining_count = std::min(remaining_count, max_count - std::min(max_count, hedged_count));
  }
  for (size_t index = group.tasks.size(); index-- > 0 && remaining_count > 0;) {
    const Task& task = group.tasks[index];
    if (task.live_attempts.size() != 1 || !may_hedge(group, task)) continue;
    start_hedge_(group, index, task.live_attempts.front().node, HedgeReason::kStraggler);
    --remaining_count;
  }
}

}  // namespace alate
