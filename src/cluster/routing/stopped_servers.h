#pragma once

#include <functional>
#include <set>

#include "cluster/membership/membership.h"

namespace alate {

/// On a client that wakes, finds the servers that stopped during its sleep. Their backlogs and
/// notices for the client are lost, and no other node knows whether they had any.
///
/// Invariants:
/// 1. Only a client that has slept reports a server.
/// 2. A drained server has handed its notices over, so it is reported only if no server that the
///    client knew before the sleep remains.
class StoppedServers {
 public:
  using Callback = std::function<void(NodeId server)>;

  StoppedServers(Endpoint& endpoint, Membership& membership, Callback on_stopped)
      : endpoint_(endpoint), membership_(membership), on_stopped_(std::move(on_stopped)) {}

  /// If this client has just woken, checks the servers until its membership is current again.
  void start_checks();
  void handle_member_change(const Member& member);

 private:
  void check_servers();
  bool has_surviving_server() const;

  Endpoint& endpoint_;
  Membership& membership_;
  Callback on_stopped_;
  std::set<NodeId> changed_servers_;  // Since the sleep began.
  std::set<NodeId> unreported_servers_;
  int remaining_check_count_ = 0;
};

}  // namespace alate
