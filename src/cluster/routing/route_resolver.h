#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>
#include <vector>

#include "cluster/routing/routing_context.h"

namespace alate {

/// The calls from routing to migration.
class RouteListener {
 public:
  virtual ~RouteListener() = default;
  virtual void handle_route_change(GlobalId pid, Route route) = 0;
  /// `request` is a kMigrate for a local process.
  virtual void handle_migration_request(const RoutedSignal& request, NodeId destination) = 0;
  /// Signals for `pid` keep bouncing.
  virtual void request_pin(GlobalId pid) = 0;
};

enum class RouteStatus : uint8_t { kUsable, kLookingUp, kDown };

/// A local process whose migration awaits its decision.
struct FrozenProcess {
  std::set<NodeId> bounced_nodes;
  /// Its watches on nodes whose epoch ended. They fail after the decision, also a commit: the
  /// snapshot still has them, but the destination would need another timeout.
  std::vector<std::pair<RoutedSignal, NodeId>> broken_watches;
};

/// Tracks where each process is, and applies a change of its route to the other parts.
class RouteResolver {
 public:
  explicit RouteResolver(RoutingContext& context) : context_(context) {}

  void set_listener(RouteListener& listener) { listener_ = &listener; }
  RouteListener& get_listener() { return *listener_; }
  /// Bounces or holds every signal for the local process `pid` until its route changes.
  void freeze_process(GlobalId pid);
  bool is_frozen(GlobalId pid) const {
    return !frozen_processes_.empty() && frozen_processes_.contains(pid);
  }
  FrozenProcess& get_frozen_process(GlobalId pid) { return frozen_processes_.at(pid); }
  /// A drained node may be switched off at any moment, so its bounces cannot be relied on.
  bool needs_lookup(NodeId node) const;
  /// Gossip does not list clients, so one that has no channel with this node may have stopped long
  /// ago.
  bool is_unconfirmed_client(NodeId node) const;
  /// Sets `route` to the best known route of `pid`, asking the registry if necessary.
  RouteStatus resolve_route(GlobalId pid, Route& route);
  /// Adopts `route` if it is newer than the known one. It must be committed.
  void update_route(GlobalId pid, Route route);
  /// Tells `node` a route. At the route's own node that also commits the migration.
  void send_route(NodeId node, const Location& location);
  /// Whether the route of `pid` must stay in the table although it is unused.
  void set_route_retained(GlobalId pid, bool is_retained);
  void update_direct_delivery(GlobalId pid);
  /// The outboxes have been drained.
  void finish_arrivals();
  /// Forgetting a route is a route change, so it also waits for the route's signals.
  /// A watch has been sent to `node`. If that falls silent before it acknowledges the watch, asks
  /// the registrars whether the target has left it.
  void schedule_route_check(NodeId node);
  void sweep_routes();

 private:
  bool may_be_client(NodeId node) const;
  void unfreeze_process(GlobalId pid, Route route);
  void track_client_route(GlobalId pid, NodeId node);
  /// Gossip does not report the crash of a client. Without probes, a route to one would be used
  /// until a signal timed out on it, however long ago the process had left and the client had
  /// crashed.
  void schedule_client_probes();
  void check_routes(NodeId node);

  RoutingContext& context_;
  RouteListener* listener_ = nullptr;
  boost::unordered_flat_map<GlobalId, FrozenProcess> frozen_processes_;
  std::set<GlobalId> arrived_pids_;           // An outbox may still have signals for these.
  std::map<GlobalId, NodeId> client_routes_;  // The routes that name another client.
  std::set<NodeId> nodes_with_route_check_;
  bool are_client_probes_scheduled_ = false;
};

}  // namespace alate
