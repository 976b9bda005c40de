// Each node probes the next hop of its attempts, and reports them to the caller if an answer takes
// 10 ms more than two round trips to its fastest peer. An older task needs a longer silence, and
// batch work, or an attempt that waits for a segment, 200 ms. A relay, or a node with over 32
// tasks, must also outlast the recent jitter of the answers, up to 40 ms. The caller then starts
// hedges, which it cancels 50 ms after the node recovers. It also hedges the last tasks of a map
// that has taken 1.5 times as long as its first half, and an executor starts those only if it has
// an idle worker.
//
// A client that is receiving much data hedges only after 1 s of silence. A hedge that would wait
// for room is dropped. Hedges are at most a quarter of the attempts that a node places and 128 per
// second, apart from a burst of 2,048 and the repeated hedges for a machine that alone stays
// silent. A machine that gave most of a node's recent late answers is avoided for 15 s.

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
