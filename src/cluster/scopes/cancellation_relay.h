#pragma once

#include <map>

#include "cluster/membership/membership.h"
#include "cluster/scopes/scope_frames.h"

namespace alate {

/// Keeps the cancellations that a home could not deliver on other servers too, because the home may
/// exit before the holder returns. They repeat each for up to kCancellationLifetime.
class CancellationRelay {
 public:
  CancellationRelay(Endpoint& endpoint, const Membership& membership)
      : endpoint_(endpoint), membership_(membership) {}

  /// On the home.
  void delegate_cancellation(const RelayCancellationFrame& frame);
  /// On a server that has been asked.
  void add_cancellation(const RelayCancellationFrame& frame);
  void send_cancellations(NodeId holder);

 private:
  struct Cancellation {
    CancelledTasks cancelled_tasks;
    Instant expiry_time;
  };

  void schedule_resend();

  Endpoint& endpoint_;
  const Membership& membership_;
  /// By holder and scope. A timer is running unless it is empty.
  std::map<NodeId, std::map<GlobalId, Cancellation>> cancellations_;
};

}  // namespace alate
