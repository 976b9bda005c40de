#include "cluster/tasks/task_pacer.h"

#include <algorithm>
#include <utility>

#include "cluster/directory/payload_requests.h"

namespace alate {
namespace {

constexpr size_t kWindowWeight = 256;
/// An attempt weighs 1, plus 1 for each this many bytes of its argument.
constexpr size_t kBytesPerWeight = 16 << 10;
constexpr size_t kMaxWaitingGroupCount = 1024;
/// A level's windows count as full once this many of its groups have found no room.
constexpr size_t kMaxBlockedGroupCount = 16;

}  // namespace

TaskGroupPtr TaskPacer::Backlog::select_next_group() {
  auto next = groups.upper_bound(selected_serial);
  if (next == groups.end() || next->first > round_end_serial) {
    next = groups.begin();
    round_end_serial = groups.rbegin()->first;
  }
  selected_serial = next->first;
  return next->second;
}

bool TaskPacer::has_room(const TaskLevel& level, NodeId node) const {
  const auto window = window_weights_.find({level, node});
  return window == window_weights_.end() || window->second < kWindowWeight;
}

void TaskPacer::add_attempt(const TaskLevel& level, const Task& task, TaskAttempt& attempt) {
  attempt.window_weight = std::min<size_t>(
      1 + compute_payload_size(task.argument) / kBytesPerWeight, kStartReportWeight);
  window_weights_[{level, attempt.node}] += attempt.window_weight;
  if (++step_task_count_ > kMaxStepTaskCount / 4) schedule_step();
}

void TaskPacer::remove_attempt(const TaskLevel& level, TaskAttempt& attempt) {
  if (attempt.window_weight == 0) return;
  const auto window = window_weights_.find({level, attempt.node});
  if ((window->second -= std::exchange(attempt.window_weight, 0)) == 0) {
    window_weights_.erase(window);
  }
  schedule_resumption(level);
}

void TaskPacer::defer_group(const TaskGroupPtr& group) {
  group->is_deferred = true;
  backlogs_[group->level].groups.emplace(group->first_serial, group);
  if (is_step_full()) schedule_resumption(group->level);
}

void TaskPacer::remove_group(const TaskGroup& group) {
  const auto entry = backlogs_.find(group.level);
  if (entry == backlogs_.end()) return;
  Backlog& backlog = entry->second;
  if (backlog.groups.erase(group.first_serial) == 0) return;
  endpoint_.request_flush(ServiceId::kTaskExecutor);  // TaskAdmission may start a shallower task.
  const size_t group_count = backlog.groups.size();
  if (group_count > kMaxWaitingGroupCount / 2) return;
  const auto callers = std::exchange(backlog.blocked_callers, {});
  if (group_count == 0) backlogs_.erase(entry);
  for (const auto& resume_caller : callers) resume_caller();
}

void TaskPacer::retry_groups() {
  for (const auto& [level, backlog] : backlogs_) schedule_resumption(level);
}

Instant TaskPacer::get_oldest_wait_time(const TaskLevel& level) const {
  Instant time = Instant::max();
  for (auto entry = backlogs_.lower_bound(level);
       entry != backlogs_.end() && entry->first.account == level.account; ++entry) {
    time = std::min(time, entry->second.groups.begin()->second->start_time);
  }
  return time;
}

bool TaskPacer::is_congested(const TaskLevel& level) const {
  const auto entry = backlogs_.find(level);
  return entry != backlogs_.end() && entry->second.groups.size() >= kMaxWaitingGroupCount;
}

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
  step_task_count_ = 0;
  while (!levels_to_resume_.empty() && !is_step_full()) {
    const TaskLevel level = levels_to_resume_.front();
    levels_to_resume_.pop_front();
    resume_groups(level);
  }
}

void TaskPacer::resume_groups(const TaskLevel& level) {
  for (size_t blocked_count = 0; !is_step_full();) {
    const auto entry = backlogs_.find(level);
    if (entry == backlogs_.end()) return;
    Backlog& backlog = entry->second;
    backlog.is_resumption_due = false;
    if (blocked_count >= std::min(backlog.groups.size(), kMaxBlockedGroupCount)) return;
    const size_t previous_count = step_task_count_;
    place_tasks_(backlog.select_next_group());
    blocked_count = step_task_count_ == previous_count ? blocked_count + 1 : 0;
  }
  schedule_resumption(level);
}

}  // namespace alate
