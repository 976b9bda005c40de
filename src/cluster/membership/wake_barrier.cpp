#include "cluster/membership/wake_barrier.h"

#include "cluster/membership/reconnection.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kProbeInterval{250};
/// Once any server has answered. It is below kFailureTimeout, so it delays no report.
constexpr std::chrono::seconds kChannelRecoveryTimeout{3};

}  // namespace

bool WakeBarrier::must_wait(NodeId server) {
  if (!endpoint_.has_resumed_within(kNetworkReturnTimeout)) return false;
  const Instant now = endpoint_.get_now();
  const auto release = release_times_.find(server);
  if ((release != release_times_.end() && !endpoint_.has_resumed_within(now - release->second)) ||
      !may_reconnect(endpoint_, membership_, server))
    return false;
  if (!probe_timers_.contains(server)) probe_server(server, now + kChannelRecoveryTimeout);
  return true;
}

void WakeBarrier::probe_server(NodeId server, Instant deadline) {
  endpoint_.call_when_acknowledged(server,
                                   [this, server, time = endpoint_.get_now()](bool is_live) {
                                     if (is_live) release_server(server, time);
                                   });
  probe_timers_[server] = endpoint_.start_timer(kProbeInterval, [this, server, deadline] {
    const Instant now = endpoint_.get_now();
    if (is_disconnected_since_wake(endpoint_, membership_))
      return probe_server(server, now + kChannelRecoveryTimeout);
    now < deadline&& may_reconnect(endpoint_, membership_, server) ? probe_server(server, deadline)
                                                                   : release_server(server, now);
  });
}

void WakeBarrier::release_server(NodeId server, Instant time) {
  const auto timer = probe_timers_.extract(server);
  if (timer.empty()) return;
  endpoint_.cancel_timer(timer.mapped());
  release_times_[server] = time;
  on_release_(server);
}

}  // namespace alate
