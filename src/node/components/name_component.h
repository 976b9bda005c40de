#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "node/components/name_requests.h"
#include "node/node.h"

namespace alate {

/// Moves the registered names of a draining node. Every method needs the NodeLock.
///
/// 1. A process that leaves a draining node carries its names, and has them before it runs again.
/// 2. The name of a process that is on another node already is registered there.
/// 3. The draining node keeps a name until the new node has confirmed it, so `whereis` always finds
///    it on some node.
/// 4. A name never replaces another process's at the destination. It stays, and is reported.
/// 5. The daemons of a draining node find each other's names on both nodes until all have moved.
///
/// It also frees the names that a migrated process has left here, while its new node is down.
class NameComponent {
 public:
  explicit NameComponent(Node& node);

  // The source of a migration writes the names into the snapshot, and the destination restores
  // them.
  Bytes encode_names(GlobalId pid);
  void restore_names(ByteView names, GlobalId pid);
  /// Whether a process other than `pid` has one of the encoded `names` on this node.
  static bool has_conflict(ByteView names, GlobalId pid);
  /// Registers `name` on this node for `pid`, which is on another, unless it is in use.
  void register_remote_name(const std::string& name, GlobalId pid, std::function<void()> on_done);

  /// `pid` has migrated from this node.
  void record_departure(GlobalId pid);

  /// Tells `destination` the names of the local daemons. Call it before they are evicted.
  void announce_daemon_names(NodeId destination);
  /// As Service::continue_drain(). `fallback` gets the names of processes that are on a client or
  /// on another draining server.
  void continue_drain(NodeId fallback, bool has_daemons, std::vector<std::string>& remaining);
  /// One line per name that could not move.
  std::vector<std::string> describe_conflicts() const;
  void end_drain();

 private:
  using Registration = std::pair<std::string, GlobalId>;

  void send_name(const Registration& registration, NodeId fallback);
  void adopt_name(const AdoptNameRequest& request, Responder<AdoptNameRequest> respond);
  /// Takes the NodeLock. The request precedes any signal or snapshot that reveals the removal.
  void withdraw_names(const std::vector<std::string>& names);
  void send_announcement(NodeId destination, std::vector<RegisteredName> names);
  void handle_announcement(NodeId source, const AnnounceNamesRequest& request);
  void schedule_departure_check();
  /// Asks the last known node of each departed process whether it has migrated again.
  void refresh_departed_routes();
  TrailingList<Location> list_departed_routes(const std::vector<GlobalId>& pids);
  /// Returns false once `pid` needs no further check.
  bool check_departed_process(GlobalId pid, std::optional<Instant>& down_time);

  Node& node_;
  /// The processes that have left names here, each with the time since which its node is down.
  std::map<GlobalId, std::optional<Instant>> departed_pids_;
  bool is_departure_check_scheduled_ = false;
  std::set<NodeId> locating_nodes_;  // The peers of the requests of refresh_departed_routes().
  NodeId announcement_destination_ = kNoNode;
  std::vector<RegisteredName> announced_names_;
  Instant announcement_renewal_time_;
  std::map<NodeId, TimerId> announcement_expiry_timers_;
  bool has_daemons_ = false;
  std::set<Registration> carried_names_;
  /// Whether a request is in flight for each. The registry may drop a remote process's name first.
  std::map<Registration, bool> moving_names_;
  std::map<Registration, NodeId> conflicts_;
};

}  // namespace alate
