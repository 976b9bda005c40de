#pragma once

#include <functional>
#include <map>

#include "cluster/membership/membership.h"

namespace alate {

/// Makes a client that has just woken wait with a request that it cannot repeat, until its channel
/// to the server is confirmed. That server has usually ended the epoch during the sleep.
class WakeBarrier {
 public:
  /// `on_release` gets a server for which must_wait() was true, once that may have changed.
  WakeBarrier(Endpoint& endpoint, const Membership& membership,
              std::function<void(NodeId)> on_release)
      : endpoint_(endpoint), membership_(membership), on_release_(std::move(on_release)) {}

  bool must_wait(NodeId server);

 private:
  void probe_server(NodeId server, Instant deadline);
  void release_server(NodeId server, Instant time);

  Endpoint& endpoint_;
  const Membership& membership_;
  std::function<void(NodeId)> on_release_;
  std::map<NodeId, TimerId> probe_timers_;
  std::map<NodeId, Instant> release_times_;
};

}  // namespace alate
