#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>

#include "unit/cluster/simulated_catalog.h"

namespace alate {

/// The time in which a failure must be reported, and for which it may be reported after its end.
inline constexpr Duration kFailureReportTimeout = std::chrono::seconds(5);

/// When each node, link and disk was unavailable, and when each node had no quorum. A query about
/// the time since `start` also covers the kFailureReportTimeout before it.
class OutageHistory {
 public:
  explicit OutageHistory(SimulatedQuorum& quorum)
      : quorum_(quorum), network_(quorum.get_network()) {}

  /// Records the nodes that are now stopped or without a quorum.
  void sample_nodes();
  void record_link_outage(NodeId first, NodeId second, Duration duration);
  void record_disk_outage(const std::string& machine, Duration duration);

  /// Whether one of `nodes`, or a link between two of them, has been unavailable since `start`.
  bool has_outage(const std::set<NodeId>& nodes, Instant start) const;
  /// Whether `node` has been stopped or without a quorum since `start`, or a request to the catalog
  /// has been lost.
  bool has_catalog_outage(NodeId node, Instant start) const;
  /// The same, or whether `node` has been denied a server
  /// or the disk of each of two machines, which can have every copy of a value. The
  /// outage of one machine suffices if no two of the others reach each other.
  bool has_storage_outage(NodeId node, Instant start) const;
  /// The same for an operation that needs no stored value, and so tolerates the outage of two of
  /// five or more machines.
  bool has_write_outage(NodeId node, Instant start) const;
  /// Whether `node` has been denied every server whose address the clients are given, each at some
  /// time since `start`.
  bool is_denied_all_servers(NodeId node, Instant start) const;
  /// Whether `peer` has been stopped, or cut off from `node`, for all of the last `duration`.
  bool is_unreachable_for(NodeId node, NodeId peer, Duration duration) const;

 private:
  struct Interval {
    Instant start;
    Instant end;
  };

  /// Starts a new interval, unless `interval` has ended at most `max_gap` ago.
  void extend_interval(Interval& interval, Duration duration, Duration max_gap) const;
  /// The latest incarnation of each server, by name.
  std::map<std::string, const SimulatedNode*> list_latest_servers() const;
  /// Whether `node` has reached `server` at all times since `start`.
  bool has_reached_server(NodeId node, const SimulatedNode& server, Instant start) const;
  /// The machines whose disk or one of whose servers `node` has been denied since `start`.
  std::set<std::string> list_denied_machines(NodeId node, Instant start) const;
  /// The machines with a server that is now stopped, draining or joining.
  std::set<std::string> list_unavailable_machines() const;

  SimulatedQuorum& quorum_;
  const SimulatedNetwork& network_;
  Instant sample_time_;
  std::set<std::string> seed_names_;  // The servers of the first sample.
  std::set<std::string> seed_machines_;
  std::map<NodeId, Interval> node_outages_;
  std::map<std::pair<NodeId, NodeId>, Interval> link_outages_;
  std::map<NodeId, Interval> quorum_outages_;
  std::map<std::string, Interval> server_outages_;  // By name, until a restart has joined.
  std::map<std::string, Interval> machine_outages_;
};

}  // namespace alate
