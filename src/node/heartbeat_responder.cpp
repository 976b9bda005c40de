#include "node/heartbeat_responder.h"

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "base/log.h"
#include "cluster/channel/endpoint.h"
#include "node/transport_lane.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A check reads one ring of input, and a heartbeat may be queued behind more.
constexpr Duration kMinCheckInterval = 5ms;
constexpr Duration kMaxCheckInterval = 600ms;
constexpr Duration kMinLoggedStallDuration = 1s;

}  // namespace

HeartbeatResponder::HeartbeatResponder(Transport& transport, Duration max_stall_duration)
    : transport_(transport),
      max_stall_duration_(max_stall_duration),
      thread_(&HeartbeatResponder::run_until_stopped, this, stop_request_.get_future()) {
  pthread_setname_np(thread_.native_handle(), "alate-heartbeat");
}

void HeartbeatResponder::run_until_stopped(const std::future<void>& stop_signal) {
  Backoff interval({kMinCheckInterval, kMaxCheckInterval});
  interval.set_delay(kMaxCheckInterval);
  std::optional<Instant> stall_start_time;
  Instant check_time;
  while (stop_signal.wait_for(interval.get_delay()) == std::future_status::timeout) {
    const std::optional<Instant> previous_start_time = std::exchange(
        stall_start_time,
        transport_.peek_frames([this](const ReceivedFrame& frame) { answer_frame(frame); }));
    const Instant previous_check_time = std::exchange(check_time, Clock::now());
    stall_start_time ? interval.reset_delay() : interval.increase_delay();
    if (stall_start_time && stall_start_time == previous_start_time) {
      // The limit omits a pause of the whole OS process.
      stall_duration_ += std::min(check_time - previous_check_time, kMaxCheckInterval);
    } else if (const Duration duration = std::exchange(stall_duration_, {});
               duration >= kMinLoggedStallDuration) {
      log_info("node_stalled", {{"milliseconds", duration / 1ms}});
    }
  }
}

void HeartbeatResponder::answer_frame(const ReceivedFrame& frame) {
  if (stall_duration_ >= max_stall_duration_) return;
  if (const std::optional<Bytes> notice = make_stall_notice(frame.payload)) {
    transport_.send_frame(frame.source, select_transport_lane(Lane::kNormal, *notice), *notice, {},
                          /*is_deferrable=*/true);
  }
}

}  // namespace alate
