#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/membership/membership.h"

namespace alate {

/// Says where tasks, datasets, jobs and group records may be placed. A client that has never
/// seen a server is the whole cluster.
class ServerView {
 public:
  ServerView(Endpoint& endpoint, Membership& membership)
      : endpoint_(endpoint), membership_(membership) {}

  void record_member_change(const Member& member);

  bool is_on_client() const { return membership_.get_self().is_client; }
  /// Whether `node` is neither down nor draining.
  bool is_available(NodeId node) const;
  bool is_draining(NodeId node) const;
  /// Whether `node` may vanish without notice, and so must get nothing but tasks and cached data.
  bool is_ephemeral(NodeId node) const;
  /// The servers that are not down, draining ones included. Valid until a server's state changes.
  const std::vector<const Member*>& list_reachable_servers() const {
    return get_snapshot().reachable_servers;
  }

  /// How many of those are not ephemeral.
  size_t count_permanent_servers() const { return get_snapshot().reachable_count; }

  /// The servers that hold datasets and run tasks by default: on each machine, the available ones
  /// with the most threads. If all servers are draining, it selects among those. Valid until a
  /// server's state changes.
  const std::vector<const Member*>& list_executors() const { return get_snapshot().executors; }
  bool is_executor(NodeId node) const;
  /// As list_executors(), among the servers that are not ephemeral.
  const std::vector<const Member*>& list_permanent_executors() const {
    return get_snapshot().permanent_executors;
  }

  /// Returns up to `count` available servers outside `existing`, by ascending `get_rank`, except
  /// that a machine is used again only if no other is left. If all are draining, it selects those.
  /// It never selects an ephemeral server.
  std::vector<NodeId> select_on_distinct_machines(
      size_t count, const std::vector<NodeId>& existing,
      const std::function<uint64_t(NodeId)>& get_rank) const;

  /// As select_on_distinct_machines, for one random server: an executor if any is left. Returns
  /// kNoNode if there is none.
  NodeId select_random_server(const std::vector<NodeId>& existing = {}) const;

  /// Whether this node reaches more than half of the servers seen in the last 5 minutes. Servers
  /// that are known to have exited cannot be across a partition, so they do not count. Nor do
  /// ephemeral ones.
  bool reaches_majority() const;

 private:
  struct Candidate {
    NodeId node;
    size_t machine_index;
  };
  /// What every selection needs. A repair selects for each key, so this is computed once per
  /// change.
  struct Snapshot {
    std::vector<const Member*> reachable_servers;
    std::vector<const Member*> executors;  // By id.
    std::vector<const Member*> permanent_executors;
    // The remaining fields exclude ephemeral servers.
    std::vector<Candidate> candidates;
    size_t reachable_count = 0;
    size_t machine_count = 0;
    size_t live_count = 0;
  };

  const Snapshot& get_snapshot() const;

  Endpoint& endpoint_;
  Membership& membership_;
  bool has_seen_server_ = false;
  std::map<std::string, Instant> down_times_;  // By name, so that a restart replaces the entry.
  mutable Snapshot snapshot_;
  mutable std::optional<uint64_t> snapshot_version_;
};

}  // namespace alate
