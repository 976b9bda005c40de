// Per client and depth of nesting, 256 unstarted attempts may be at each executor, and 2,048
// unplaced ones at the entry; fewer if their arguments are large.
//
// While tasks queue at an entry, it distributes the maps of about three accounts per thread at a
// time, each for at most a second, and divides those turns equally among users. It admits the
// newest waiting map three times in four, and otherwise the oldest, so that latency recovers when a
// burst ends. Batch work, nested and pinned tasks and a single task do not wait.

#include "cluster/tasks/task_pacer.h"

#include <algorithm>
#include <utility>

#include "cluster/transfer/payload_requests.h"

namespace alate {
namespace {

constexpr size_t kExecutorWindowWeight = 256;
constexpr size_t kEntryWindowWeight = 2048;
constexpr size_t kBytesPerWeight = 4 << 10;
constexpr size_t kMaxAttemptWeight = 64;
// A start report passes through at most two nodes.
static_assert(kExecutorWindowWeight / 2 + kMaxAttemptWeight + 2 * kStartReportWeight <=
              kExecutorWindowWeight);
constexpr size_t kMaxWaitingFlowCount = 1024;
/// A level's windows count as full once this many of its flows have found no room.
constexpr size_t kMaxBlockedFlowCount = 16;
/// One in this many resumptions does not begin with the oldest flow.
constexpr uint64_t kRotationPeriod = 4;

size_t get_capacity(const TaskWindow& window) {
  return window.is_entry ? kEntryWindowWeight : kExecutorWindowWeight;
}

}  // namespace

uint8_t compute_window_weight(const AttemptRequest& request) {
  return std::min(1 + compute_payload_size(request.argument) / kBytesPerWeight, kMaxAttemptWeight);
}

TaskFlowPtr TaskPacer::Backlog::select_next_flow() {
  auto next = flows.upper_bound(selected_serial);
  if (next == flows.end() || next->first > round_end_serial) {
    next = flows.begin();
    round_end_serial = flows.rbegin()->first;
  }
  selected_serial = next->first;
  return next->second;
}

void TaskPacer::count_step_task() {
  if (++step_task_count_ > kMaxStepTaskCount / 4) schedule_step();
}

bool TaskPacer::has_room(const TaskWindow& window) const {
  const auto entry = window_weights_.find(window);
  return entry == window_weights_.end() || entry->second < get_capacity(window);
}

bool TaskPacer::add_attempt(const TaskWindow& window, uint8_t weight) {
  size_t& total_weight = window_weights_[window];
  return std::exchange(total_weight, total_weight + weight) >= get_capacity(window) / 2;
}

void TaskPacer::remove_attempt(const TaskWindow& window, uint8_t weight) {
  const auto entry = window_weights_.find(window);
  const size_t resumption_weight = get_capacity(window) - kStartReportWeight;
  if (entry->second > resumption_weight && entry->second - weight <= resumption_weight)
    schedule_resumption(window.level);
  if ((entry->second -= weight) > 0) return;
  window_weights_.erase(entry);
  schedule_resumption(window.level);  // The first one may have stopped before the right flow.
}

void TaskPacer::defer_flow(const TaskFlowPtr& flow) {
  flow->is_deferred = true;
  backlogs_[flow->level].flows.emplace(flow->serial, flow);
  if (is_step_full()) schedule_resumption(flow->level);
}

void TaskPacer::remove_flow(const TaskFlow& flow) {
  const auto entry = backlogs_.find(flow.level);
  if (entry == backlogs_.end()) return;
  Backlog& backlog = entry->second;
  if (backlog.flows.erase(flow.serial) == 0) return;
  endpoint_.request_flush(ServiceId::kTaskExecutor);  // TaskAdmission may start a shallower task.
  const size_t flow_count = backlog.flows.size();
  if (flow_count > kMaxWaitingFlowCount / 2) return;
  const auto callers = std::exchange(backlog.blocked_callers, {});
  if (flow_count == 0) backlogs_.erase(entry);
  for (const auto& resume_caller : callers) resume_caller();
}

void TaskPacer::retry_flows() {
  if (endpoint_.get_now() < next_retry_time_) return;
  next_retry_time_ = endpoint_.get_now() + kRetryInterval;
  for (const auto& [level, backlog] : backlogs_) schedule_resumption(level);
}

Instant TaskPacer::get_oldest_wait_time(const TaskLevel& level) const {
  Instant time = Instant::max();
  for (auto entry = backlogs_.lower_bound(level);
       entry != backlogs_.end() && entry->first.account == level.account; ++entry) {
    time = std::min(time, entry->second.flows.begin()->second->start_time);
  }
  return time;
}

bool TaskPacer::is_congested(const TaskLevel& level) const {
  const auto entry = backlogs_.find(level);
  return entry != backlogs_.end() && entry->second.flows.size() >= kMaxWaitingFlowCount;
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
    const size_t previous_count = step_task_count_;
    const bool takes_oldest = std::exchange(is_first_flow, false) && backlog.flows.size() > 1 &&
                              backlog.resumption_count++ % kRotationPeriod != 0;
    place_tasks_(takes_oldest ? backlog.flows.begin()->second : backlog.select_next_flow());
    blocked_count = step_task_count_ == previous_count && !takes_oldest ? blocked_count + 1 : 0;
  }
  schedule_resumption(level);
}

}  // namespace alate
