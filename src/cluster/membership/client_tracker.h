#pragma once

#include <map>
#include <set>

#include "cluster/channel/endpoint.h"
#include "cluster/membership/membership.h"

namespace alate {

/// Ends a client's processes on every node: when it exits, and when it has been unreachable for
/// kAbandonmentTimeout.
class ClientTracker final : public Service {
 public:
  class Host {
   public:
    /// The clients that have a process on this node.
    virtual std::set<NodeId> list_hosted_clients() = 0;
    /// Kills the processes of `client`, and any that arrive later.
    virtual void kill_client(NodeId client) = 0;
    /// Kills the present processes of a client that may return.
    virtual void kill_abandoned_processes(NodeId client) = 0;
    /// `server` has killed processes of this client while it was unreachable.
    virtual void handle_abandonment(NodeId server) = 0;
    /// Also called for a `peer` that the periodic list_hosted_clients() has not yet returned.
    virtual void handle_peer_exit(NodeId /*peer*/) {}

   protected:
    ~Host() = default;
  };

  /// The arguments must outlive the tracker.
  ClientTracker(Endpoint& endpoint, Membership& membership, Host& host);

  /// Kills this client's processes, here and on every server.
  void end_own_processes();

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_peer_exit(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override;

 private:
  void send_until_acknowledged(NodeId peer, const Bytes& frame, Instant deadline);
  void check_clients();

  Endpoint& endpoint_;
  Membership& membership_;
  Host& host_;
  std::map<NodeId, Instant> last_reachable_;  // Of each watched client.
  std::set<NodeId> abandoned_clients_;        // Each is told if it returns.
};

}  // namespace alate
