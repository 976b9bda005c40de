#pragma once

#include <functional>
#include <set>
#include <utility>

#include "cluster/groups/group_presence.h"
#include "cluster/request_service.h"

namespace alate {

/// Tells a server the presence of nodes that cannot reach it. The next snapshot from such a node
/// replaces that.
class PresenceExchange {
 public:
  /// Gets the servers that have applied a relayed change.
  using RelayCallback = std::function<void(const std::set<NodeId>&)>;

  /// `on_client` gets each client whose presence arrives.
  PresenceExchange(Endpoint& endpoint, const Membership& membership, RequestService& requests,
                   GroupPresence& presence, std::function<void(NodeId)> on_client);

  /// For a server that has just joined: copies the table of the oldest other one.
  void import_table();
  bool is_importing() const { return is_importing_; }

  /// What restore_clients() needs after a restart of every server. Empty if no client has members.
  Bytes export_clients() const;
  /// Before the join: merges the result of an export_clients() that was `age` ago. If a server of
  /// that time is still running, its table replaces those entries. Throws DecodeError.
  void restore_clients(ByteView snapshot, Duration age);
  void handle_live_server(NodeId server);
  /// If `peer` is a server, sends it the restored clients that the imported table lacked. Its
  /// machine may have been down when they joined their groups.
  void share_restored_clients(NodeId peer);

  /// Asks every reachable peer to tell the unreachable servers whether this node has members in
  /// `bucket`. Calls `on_done` when each has done so or failed, or at once if there is nothing to
  /// tell.
  void relay_presence(GroupBucket bucket, bool has_members, RelayCallback on_done);
  /// For a join that may wait for a server's failure timeout. The timeouts of the clients that
  /// would then relay it run concurrently, unless the timer is cancelled.
  TimerId schedule_client_probes();

 private:
  Bytes export_table(const std::function<bool(NodeId)>& is_selected) const;
  /// Returns the clients in `table`, which was exported `age` ago. If `is_restored`, it is from a
  /// file, and a client's own snapshot or exit takes precedence.
  std::vector<NodeId> merge_table(ByteView table, Duration age, bool is_restored);
  void discard_restored_clients();
  void apply_change(ByteView change);
  void send_requests(const std::vector<NodeId>& nodes, std::string_view method, ByteView request,
                     RelayCallback on_done);
  void handle_relay_request(ReplyAddress address, ByteView request);

  Endpoint& endpoint_;
  const Membership& membership_;
  RequestService& requests_;
  GroupPresence& presence_;
  std::function<void(NodeId)> on_client_;
  std::set<GroupBucket> relayed_buckets_;  // Those whose last relayed change was a join.
  std::vector<NodeId> restored_clients_;
  std::vector<NodeId> former_servers_;  // Those that were live when they were exported.
  std::set<std::pair<NodeId, GroupBucket>> unshared_entries_;  // Restored, and not imported.
  std::set<NodeId> informed_servers_;  // Those that were sent `unshared_entries_`.
  Instant next_probe_time_;
  uint64_t last_version_ = 0;
  bool is_importing_ = false;
};

}  // namespace alate
