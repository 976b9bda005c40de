#include "cluster/tasks/congestion_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/frame_codec.h"
#include "cluster/tasks/relay_frames.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 20ms;
/// Sampling ends this long after the latest frame of tasks, so an idle node does not wake.
constexpr Duration kSamplingDuration = 5s;
/// One long stall or backlog counts as this long, so that it is soon forgotten.
constexpr Duration kMaxSample = 250ms;
/// A machine that stalls goes on for tens of seconds, but a backlog ends once tasks avoid it.
constexpr Seconds kStallTimeConstant = 4s;
constexpr Seconds kBacklogTimeConstant = 500ms;
/// The delays at which a congestion begins and ends; see journal/congested-executors.md.
constexpr Duration kStartDelay = 1ms;
constexpr Duration kEndDelay = 500us;
/// A backlog reaches this delay after about 0.2 s.
constexpr Duration kOverloadDelay = 10ms;
/// An account with more service hardly delays a new one, which precedes it.
constexpr Duration kMaxBacklogService = 100ms;
/// A backlog that is younger is one job's.
constexpr Duration kMinBacklogAge = 60ms;
constexpr Duration kMinNoticeInterval = 500ms;
/// Bounds the notices that a node receives to 200 per second, if all executors are congested.
constexpr Duration kNoticeIntervalPerExecutor = 5ms;
constexpr int kNoticeLifetimeInIntervals = 3;
constexpr Duration kClientLifetime = 2min;

/// Moves `average` towards `value`, which has held for `duration`.
void update_average(Seconds& average, Seconds value, Duration duration, Seconds time_constant) {
  average += (value - average) * -std::expm1(-(duration / time_constant));
}

}  // namespace

void CongestionMonitor::record_tasks(NodeId client) {
  if (servers_.list_executors().size() < kMinExecutorCount ||
      !servers_.is_executor(endpoint_.get_node_id()))
    return;
  task_time_ = endpoint_.get_now();
  if (client != kNoNode && client_times_.insert_or_assign(client, task_time_).second) {
    std::erase_if(client_times_, [this](const auto& entry) {
      return task_time_ - entry.second > kClientLifetime;
    });
  }
  if (!std::exchange(is_sampling_, true)) schedule_sample();
}

void CongestionMonitor::schedule_sample() {
  endpoint_.start_timer(kSampleInterval, [this, due_time = endpoint_.get_now() + kSampleInterval] {
    take_sample(due_time);
  });
}

void CongestionMonitor::take_sample(Instant due_time) {
  const Instant now = endpoint_.get_now();
  const Duration lateness = std::clamp(now - due_time, Duration::zero(), kMaxSample);
  // A task that arrives during a stall waits for half of it on average.
  update_average(stall_delay_, {}, kSampleInterval, kStallTimeConstant);
  update_average(stall_delay_, lateness / 2, lateness, kStallTimeConstant);
  const bool has_backlog = host_.find_backlog_service() < kMaxBacklogService;
  backlog_age_ = has_backlog ? std::min(backlog_age_ + kSampleInterval, kMaxSample) : Duration();
  update_average(backlog_delay_, std::max(backlog_age_ - kMinBacklogAge, Duration::zero()),
                 kSampleInterval + lateness, kBacklogTimeConstant);

  const auto delay = std::chrono::duration_cast<Duration>(stall_delay_ + backlog_delay_);
  const auto [previous, time] = notices_[endpoint_.get_node_id()];
  const bool was_congested = previous.delay > Duration::zero();
  const bool is_congested_now = delay >= (was_congested ? kEndDelay : kStartDelay);
  const CongestionNotice notice{is_congested_now ? delay : Duration::zero(), lacks_datasets_()};
  // Bad news is sent at once, and its end with the next repetition.
  if ((is_congested_now && !was_congested) || (notice.lacks_datasets && !previous.lacks_datasets) ||
      (!previous.is_empty() && now - time >= get_notice_interval()))
    send_notices(notice);
  is_sampling_ = now - task_time_ < kSamplingDuration || is_congested(endpoint_.get_node_id());
  if (is_sampling_) schedule_sample();
}

void CongestionMonitor::send_notices(const CongestionNotice& notice) {
  const Instant now = endpoint_.get_now();
  const NodeId self = endpoint_.get_node_id();
  notices_[self] = {notice, now};
  const Bytes frame = encode_fields(RelayFrame::kCongestion) + encode_frame(notice);
  const auto send_notice = [&](NodeId node) {
    if (node != self && !endpoint_.is_unreachable(node))
      endpoint_.send_frame(node, ServiceId::kTaskRelay, frame);
  };
  for (const Member* executor : servers_.list_executors()) send_notice(executor->id);
  for (const auto& [client, time] : client_times_) {
    if (now - time <= kClientLifetime) send_notice(client);
  }
}

void CongestionMonitor::handle_notice(NodeId source, CongestionNotice notice) {
  notice.delay = std::clamp(notice.delay, Duration::zero(), 2 * kMaxSample);
  if (notice.is_empty()) {
    notices_.erase(source);
  } else {
    notices_[source] = {notice, endpoint_.get_now()};
  }
}

Duration CongestionMonitor::get_notice_interval() const {
  return std::max(kMinNoticeInterval,
                  kNoticeIntervalPerExecutor * std::ssize(servers_.list_executors()));
}

CongestionNotice CongestionMonitor::get_notice(NodeId node) const {
  const auto entry = notices_.find(node);
  if (entry == notices_.end()) return {};
  const auto& [notice, time] = entry->second;
  return endpoint_.get_now() - time < kNoticeLifetimeInIntervals * get_notice_interval()
             ? notice
             : CongestionNotice();
}

bool CongestionMonitor::is_overloaded() const { return backlog_delay_ >= kOverloadDelay; }

}  // namespace alate
