#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "cluster/channel/endpoint.h"
#include "cluster/membership/membership.h"
#include "cluster/request_service.h"
#include "cluster/routing/route_table.h"

namespace alate {

struct ListLocationsReply;
struct SerialRoute;

/// Finds a migrated process when the last node known to have had it is down or draining. It is soft
/// state: the node that has the process announces it to the registrars of the pid's home node.
///
/// If a home has few migrated pids, one lookup fetches them all. After a crash, sends to thousands
/// of that node's pids therefore share one round trip before they raise.
class LocationRegistry final : public Service {
 public:
  /// `handle_lookup_end` is called whenever a pending lookup has a result.
  LocationRegistry(Endpoint& endpoint, Membership& membership, RequestService& requests,
                   std::function<void()> handle_lookup_end);

  /// `pid` has arrived here at `version`, or resumed here after an abort.
  void add_resident(GlobalId pid, uint64_t version);
  /// `pid` has left or exited. Its next node, if any, replaces the registrars' entries.
  void remove_resident(GlobalId pid, bool has_exited);

  /// Returns the registrars' route for `pid`, fetched since `last_node` last changed its state; its
  /// version is zero if they have none. Returns nothing while the lookup is pending.
  std::optional<Route> find_route(GlobalId pid, NodeId last_node);
  /// Probes the registrars of `pid`, and calls `callback` after `timeout` if none has answered. An
  /// overloaded registrar answers a probe although its reply to a lookup is delayed.
  void call_if_registrars_are_silent(GlobalId pid, Duration timeout,
                                     std::function<void()> callback);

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
    bool is_complete = true;  ///< False if the home has too many migrated pids to list.
  };
  /// A pid, whose serial is zero for all those of a home, then the last known node, its version and
  /// whether it is down.
  using LookupKey = std::tuple<GlobalId, NodeId, uint64_t, bool>;

  std::vector<NodeId> select_registrars(NodeId home) const;
  const Lookup& find_or_start_lookup(const LookupKey& key);
  ListLocationsReply answer_lookup(GlobalId pid) const;
  std::vector<NodeId> select_reachable_registrars(NodeId home) const;
  void announce_routes(NodeId registrar, NodeId home, std::vector<SerialRoute> routes);
  /// `node` caches a lookup for a node that it cannot reach, but which may still move processes. It
  /// gets the announcements for `home` until that lookup has expired.
  void add_subscriber(NodeId home, NodeId node);
  void update_lookups(NodeId home, const std::vector<SerialRoute>& updates);
  void remove_orphaned_registrations();

  Endpoint& endpoint_;
  Membership& membership_;
  RequestService& requests_;
  std::function<void()> handle_lookup_end_;
  std::map<NodeId, Residents> residents_;           // By home.
  std::map<NodeId, RoutesBySerial> registrations_;  // By home.
  std::map<LookupKey, std::shared_ptr<Lookup>> lookups_;
  std::multiset<std::pair<NodeId, NodeId>> subscribers_;  // A home and a node, once per lookup.
};

}  // namespace alate
