// Per client and depth of nesting, an executor may have 128 unstarted attempts per thread, and at
// least 256. An entry may have 2,048 unplaced ones. There are fewer if their arguments average over
// 4 KiB. A window grows up to 32 times while its attempts start within a probe's timeout.

#include "cluster/tasks/task_pacer.h"

#include <algorithm>
#include <utility>

namespace alate {
namespace {

constexpr size_t kMinExecutorCapacity = 256;
constexpr size_t kCapacityPerThread = 128;
constexpr size_t kEntryCapacity = 2048;
constexpr size_t kMaxGrowthFactor = 32;
constexpr size_t kMaxCapacity = 32 << 10;
constexpr size_t kBytesPerAttempt = 4 << 10;
/// What a range costs besides its attempts, in attempts.
constexpr size_t kRangeCost = 8;
constexpr size_t kMaxWaitingCallCount = 1024;
/// A level's windows count as full once this many of its flows have found no room.
constexpr size_t kMaxBlockedFlowCount = 16;
/// One in this many resumptions does not begin with the oldest flow.
constexpr uint64_t kRotationPeriod = 4;

}  // namespace

TaskFlowPtr TaskPacer::Backlog::select_next_flow() {
  auto next = flows.upper_bound(selected_serial);
  if (next == flows.end() || next->first > round_end_serial) {
    next = flows.begin();
    round_end_serial = flows.rbegin()->first;
  }
  selected_serial = next->first;
  return next->second;
}

void TaskPacer::count_step_range(size_t attempt_count) {
  if ((step_cost_ += kRangeCost + attempt_count) > kMaxStepCost / 4) schedule_step();
}

TaskPacer::WindowState TaskPacer::get_window_state(const TaskWindow& window) const {
  if (const auto entry = windows_.find(window); entry != windows_.end()) return entry->second;
  const Member* member = window.is_entry ? nullptr : membership_.find_member(window.node);
  const size_t capacity = member != nullptr ? std::clamp(kCapacityPerThread * member->thread_count,
                                                         kMinExecutorCapacity, kMaxCapacity)
                          : window.is_entry ? kEntryCapacity
                                            : kMinExecutorCapacity;
  return {.initial_capacity = capacity, .capacity = capacity};
}

WindowShare TaskPacer::get_room(const TaskWindow& window) const {
  const WindowState state = get_window_state(window);
  const size_t byte_capacity = state.initial_capacity * kBytesPerAttempt;
  if (state.used.attempt_count > state.capacity / 8 * 7 || state.used.byte_count >= byte_capacity)
    return {};
  return {state.capacity - state.used.attempt_count, byte_capacity - state.used.byte_count};
}

size_t TaskPacer::get_max_range_size(const TaskWindow& window) const {
  return std::min(get_window_state(window).capacity / 2, AttemptRange::kMaxSize);
}

bool TaskPacer::add_attempts(const TaskWindow& window, WindowShare share) {
  WindowState& state = windows_.try_emplace(window, get_window_state(window)).first->second;
  state.used.attempt_count += share.attempt_count;
  state.used.byte_count += share.byte_count;
  return state.used.attempt_count > state.initial_capacity / 2 ||
         state.used.byte_count > state.initial_capacity * kBytesPerAttempt / 2;
}

void TaskPacer::remove_attempts(const TaskWindow& window, WindowShare share) {
  const auto entry = windows_.find(window);
  WindowState& state = entry->second;
  state.used.attempt_count -= share.attempt_count;
  state.used.byte_count -= share.byte_count;
  const auto backlog = backlogs_.find(window.level);
  if (backlog != backlogs_.end() && has_room(window)) schedule_resumption(window.level);
  if (state.used.attempt_count > 0) return;
  if (backlog == backlogs_.end() || state.capacity == state.initial_capacity) {
    windows_.erase(entry);
  } else if (!std::exchange(state.is_listed, true)) {
    backlog->second.emptied_windows.push_back(window);
  }
}

void TaskPacer::adapt_window(const TaskWindow& window, size_t attempt_count, Duration wait_time,
                             Duration target_time) {
  WindowState& state = windows_.at(window);
  if (wait_time > 2 * target_time) {
    state.capacity -= std::min(attempt_count, state.capacity - state.initial_capacity);
  } else if (wait_time < target_time && backlogs_.contains(window.level)) {
    state.capacity = std::min(
        {state.capacity + attempt_count, kMaxGrowthFactor * state.initial_capacity, kMaxCapacity});
  }
}

void TaskPacer::defer_flow(const TaskFlowPtr& flow) {
  flow->is_deferred = true;
  if (Backlog& backlog = backlogs_[flow->level]; backlog.flows.emplace(flow->serial, flow).second) {
    flow->deferred_call_count = flow->is_coalesced ? std::max<size_t>(flow->route_count, 1) : 1;
    backlog.call_count += flow->deferred_call_count;
    total_call_count_ += flow->deferred_call_count;
    report_backlog(flow->level);
  }
  if (is_step_full()) schedule_resumption(flow->level);
}

void TaskPacer::remove_flow(const TaskFlow& flow) {
  const auto entry = backlogs_.find(flow.level);
  if (entry == backlogs_.end()) return;
  Backlog& backlog = entry->second;
  if (backlog.flows.erase(flow.serial) == 0) return;
  report_backlog(flow.level);
  total_call_count_ -= flow.deferred_call_count;
  if ((backlog.call_count -= flow.deferred_call_count) > kMaxWaitingCallCount / 2) return;
  const auto callers = std::exchange(backlog.blocked_callers, {});
  if (backlog.flows.empty()) {
    for (const TaskWindow& window : backlog.emptied_windows) {
      const auto state = windows_.find(window);
      if (state == windows_.end()) continue;
      state->second.is_listed = false;
      if (state->second.used.attempt_count == 0) windows_.erase(state);
    }
    backlogs_.erase(entry);
  }
  for (const auto& resume_caller : callers) resume_caller();
}

void TaskPacer::report_backlog(const TaskLevel& level) {
  if (level.depth == 0) return;
  const auto& flows = backlogs_.at(level).flows;
  callbacks_.on_backlog_change(level,
                               flows.empty() ? Instant::max() : flows.begin()->second->start_time);
}

void TaskPacer::retry_flows() {
  if (endpoint_.get_now() < next_retry_time_) return;
  next_retry_time_ = endpoint_.get_now() + kRetryInterval;
  for (const auto& [level, backlog] : backlogs_) schedule_resumption(level);
}

bool TaskPacer::is_congested(const TaskLevel& level) const {
  const auto entry = backlogs_.find(level);
  return entry != backlogs_.end() && entry->second.call_count >= kMaxWaitingCallCount;
}

bool TaskPacer::may_be_congested() const { return total_call_count_ >= kMaxWaitingCallCount; }

void TaskPacer::call_when_uncongested(const TaskLevel& level, std::function<void()> callback) {
  if (!is_congested(level)) return callback();
  backlogs_.at(level).blocked_callers.push_back(std::move(callback));
}

void TaskPacer::schedule_resumption(const TaskLevel& level) {
  const auto entry = backlogs_.find(level);
  if (entry == backlogs_.end() || std::exchange(entry->second.is_resumption_due, true)) return;
  levels_to_resume_.push_back(level);
  schedule_step();
}

// A delay of zero would continue in the same hold of the node's lock.
void TaskPacer::schedule_step() {
  if (std::exchange(is_step_scheduled_, true)) return;
  endpoint_.start_timer(Duration(1), [this] { run_step(); });
}

void TaskPacer::run_step() {
  is_step_scheduled_ = false;
  step_cost_ = 0;
  while (!levels_to_resume_.empty() && !is_step_full()) {
    const TaskLevel level = levels_to_resume_.front();
    levels_to_resume_.pop_front();
    resume_flows(level);
  }
}

void TaskPacer::resume_flows(const TaskLevel& level) {
  bool is_first_flow = true;
  for (size_t blocked_count = 0; !is_step_full();) {
    const auto entry = backlogs_.find(level);
    if (entry == backlogs_.end()) return;
    Backlog& backlog = entry->second;
    backlog.is_resumption_due = false;
    if (blocked_count >= std::min(backlog.flows.size(), kMaxBlockedFlowCount)) return;
    const size_t previous_cost = step_cost_;
    const bool takes_oldest = std::exchange(is_first_flow, false) && backlog.flows.size() > 1 &&
                              backlog.resumption_count++ % kRotationPeriod != 0;
    callbacks_.place_tasks(takes_oldest ? backlog.flows.begin()->second
                                        : backlog.select_next_flow());
    blocked_count = step_cost_ == previous_cost && !takes_oldest ? blocked_count + 1 : 0;
  }
  schedule_resumption(level);
}

}  // namespace alate
