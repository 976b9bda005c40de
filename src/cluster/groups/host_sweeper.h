#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/groups/group_context.h"
#include "cluster/groups/group_records.h"

namespace alate {

/// Deletes the keys of the hosts that have ended:
///
/// 1. a node that is known to have exited;
/// 2. a server of an earlier run of a store, or whose name a later node of its store or machine
///    has;
/// 3. a decommissioned server that is down, or a server from before a recovery of the catalog;
/// 4. a client whose HostRecord has not changed for kAbandonmentTimeout beyond its next renewal.
///    Only time in which the catalog answers this node counts.
///
/// A server sweeps the records of its own store once, when it starts. The oldest server of each of
/// three machines sweeps all records periodically, and after each exit.
class HostSweeper {
 public:
  explicit HostSweeper(const GroupContext& context) : context_(context) {}

  /// Call it once this node has joined. Further calls, and those on a client, have no effect.
  void start_sweeps();
  void handle_peer_exit();

 private:
  struct Host {
    std::string key;
    Revision revision = kAbsentRevision;
    NodeId node = kNoNode;
    StoreId store = 0;
    HostRecord record;
  };
  struct Observation {
    Revision revision = kAbsentRevision;
    Duration unchanged_duration{};
  };

  bool is_elected() const;
  void schedule_sweep(Duration delay);
  /// `on_done` gets null if the catalog fails.
  void list_hosts(const std::string& prefix,
                  const std::function<void(const std::vector<Host>*)>& on_done);
  void sweep_own_store();
  void sweep_all_hosts();
  void expire_clients(const std::vector<Host>& hosts);
  bool is_predecessor(const Host& host) const;
  bool is_server_of_former_cluster(const HostRecord& record) const;
  void check_down_servers(const std::vector<Host>& hosts);
  void check_successor(const Host& host);
  /// Stops if another node changes the record. `on_done` gets whether the record is gone.
  void delete_host(const Host& host, const std::function<void(bool)>& on_done = nullptr);
  void delete_next_keys(const Host& host, const std::function<void(bool)>& on_done);

  const GroupContext& context_;
  std::map<NodeId, Observation> client_observations_;
  std::optional<Instant> last_sweep_time_;  // Empty unless the last sweep has read the records.
  std::set<NodeId> hosts_in_deletion_;
  TimerId timer_;
  Instant sweep_start_time_;
  bool has_started_ = false;
};

}  // namespace alate
