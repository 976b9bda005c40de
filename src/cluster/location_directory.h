#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/endpoint.h"
#include "cluster/membership.h"
#include "cluster/request_service.h"
#include "cluster/route_table.h"

namespace alate {

/// Finds a migrated process when the last node known to have had it is down. It is soft state: the
/// node that has the process announces it to the registrars of the pid's home node.
///
/// A lookup fetches every migrated pid of one home. After a crash, sends to thousands of that
/// node's pids therefore share one round trip before they raise.
class LocationDirectory final : public Service {
 public:
  /// `handle_lookup_end` is called whenever a pending lookup has a result.
  LocationDirectory(Endpoint& endpoint, Membership& membership, RequestService& requests,
                    std::function<void()> handle_lookup_end);

  /// `pid` has arrived here at `version`, or resumed here after an abort.
  void add_resident(GlobalId pid, uint64_t version);
  /// `pid` has left or exited. Its next node, if any, replaces the registrars' entries.
  void remove_resident(GlobalId pid, bool has_exited);

  /// Returns the registrars' route for `pid`, fetched after `down_node` went down; its version is
  /// zero if they have none. Returns nothing while the lookup is pending.
  std::optional<Route> find_route(GlobalId pid, NodeId down_node);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override;
  void handle_member_change(const Member& member) override;
  void handle_flush() override;

 private:
  using RoutesBySerial = boost::unordered_flat_map<uint64_t, Route>;
  struct Residents {
    RoutesBySerial routes;
    std::vector<NodeId> registrars;
  };
  struct Lookup {
    RoutesBySerial routes;
    size_t pending_count = 0;
  };

  std::vector<NodeId> select_registrars(NodeId home) const;
  std::shared_ptr<Lookup> start_lookup(NodeId home, NodeId down_node);
  void announce_routes(NodeId registrar, NodeId home, ByteView routes);
  void remove_orphaned_registrations();

  Endpoint& endpoint_;
  Membership& membership_;
  RequestService& requests_;
  std::function<void()> handle_lookup_end_;
  std::map<NodeId, Residents> residents_;                                 // By home.
  std::map<NodeId, RoutesBySerial> registrations_;                        // By home.
  std::map<std::pair<NodeId, NodeId>, std::shared_ptr<Lookup>> lookups_;  // By home and down node.
};

}  // namespace alate
