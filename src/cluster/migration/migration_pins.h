#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/routing/signal_service.h"

namespace alate {

/// Lets a sender catch up with a process that migrates constantly. A pin request follows the
/// process, and delays its next migration until the sender has sent its held signals or 1 s passes.
/// Pins affect only progress, so a lost one is not resent.
class MigrationPins final : public Service {
 public:
  MigrationPins(Endpoint& endpoint, SignalService& signal_service);

  void request_pin(GlobalId pid) { route_request(pid, endpoint_.get_node_id()); }
  /// Calls `callback`, possibly at once, when the current pins of the local process `pid` have
  /// ended. Later requests wait for its next route, so senders cannot starve a migration.
  void call_when_unpinned(GlobalId pid, std::function<void()> callback);
  void handle_route_change(GlobalId pid);
  /// Pins the local process `pid` until `requester` releases it or 1 s passes.
  void add_pin(GlobalId pid, NodeId requester);

  void handle_frame(NodeId source, ByteView payload) override;

 private:
  struct Pins {
    std::map<NodeId, TimerId> holders;
    std::function<void()> callback;
  };

  void route_request(GlobalId pid, NodeId requester);
  void remove_pin(GlobalId pid, NodeId holder);

  Endpoint& endpoint_;
  SignalService& signal_service_;
  std::map<GlobalId, Pins> pins_;
  std::map<GlobalId, std::set<NodeId>> deferred_requests_;
};

}  // namespace alate
