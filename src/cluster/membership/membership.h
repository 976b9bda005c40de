#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/backoff.h"
#include "cluster/channel/endpoint.h"
#include "cluster/membership/member.h"
#include "cluster/membership/member_table.h"
#include "cluster/service.h"

namespace alate {

enum class JoinState : uint8_t { kJoining, kJoined, kRefused };

/// Which servers exist. It is a hint for placement and addresses: only a channel's own heartbeats
/// decide that the channel failed.
///
/// Servers watch, and flood changes to, their neighbors on two hash rings, so idle cost does not
/// grow with the cluster. A neighbor that times out becomes suspect, and is down unless it refutes
/// that, or answers a probe, within 1 to 2 s. Clients are not gossiped: each subscribes to two
/// servers, and introduces itself to every node that it sends to.
class Membership final : public Service {
 public:
  /// `self` describes this node. Follow with found_cluster() or join_cluster().
  Membership(Endpoint& endpoint, Member self);

  /// Only before the join.
  void set_store_id(uint64_t store_id) { self_.store_id = store_id; }
  /// Only before the join. A time orders servers that have joined without knowing of each other.
  void set_min_join_order(uint64_t order) { self_.join_order = order; }

  /// Makes this node a cluster of its own.
  void found_cluster();
  /// Asks the server `seed` to admit this node. Call it again, with any seed, while
  /// get_join_state() is kJoining. After the join it merges the cluster of `seed` with this one.
  void join_cluster(NodeId seed);
  /// kRefused means that a live server has this node's name. It can follow kJoined.
  JoinState get_join_state() const { return join_state_; }

  const Member& get_self() const { return self_; }
  /// The live servers, draining ones included, sorted by name. Empty on a client that is alone.
  /// The vector is valid until the endpoint is next driven; so is every Member pointer.
  const std::vector<const Member*>& get_servers() const { return servers_.get_live_members(); }
  /// Those that may take over state: they are not down, draining or ephemeral.
  std::vector<const Member*> list_state_hosts() const;
  /// Without the ephemeral ones, which nothing waits for.
  std::vector<Member> list_failed_servers() const { return servers_.list_failed_members(); }
  std::map<NodeId, Instant> list_down_times() const { return servers_.list_down_times(); }
  /// Increases whenever the record of a server changes.
  uint64_t get_table_version() const { return servers_.get_version(); }
  /// This node, a server seen in the last day, or a client that has sent a frame here; else null.
  const Member* find_member(NodeId node) const;
  /// The live member called `name`, else the latest one that had the name, else null.
  const Member* find_member(std::string_view name) const;
  /// The name of any node. An unknown one is taken for a client with the default name.
  std::string get_name(NodeId node) const;
  /// On a server, it also covers the clients that exited before this node joined.
  bool has_client_exited(NodeId client) const;
  /// Whether gossip or this node's own channel reports that `node` is down. kNoNode is down.
  bool is_down(NodeId node) const {
    return node == kNoNode || (servers_.is_down(node) && node != self_.id) ||
           endpoint_.is_unreachable(node);
  }
  /// A leaving node counts as down, but still answers for the processes that it is moving away.
  bool may_answer(NodeId node) const {
    if (!is_down(node)) return true;
    if (!is_enabled(Safeguard::kLeavingNodeRouting)) return false;
    const Member* member = find_member(node);
    return member != nullptr && member->is_draining && member->state == MemberState::kLeaving &&
           !endpoint_.is_unreachable(node) && !endpoint_.has_exited(node);
  }
  /// Whether `node` is a server whose name now belongs to another one.
  bool is_replaced(NodeId node) const {
    const Member* server = servers_.find_member(node);
    return server != nullptr && find_member(server->name) != server;
  }
  /// Whether `node` is gone for good. After a power loss, only its successor shows that.
  bool has_ended(NodeId node) const {
    return endpoint_.has_exited(node) || (is_down(node) && is_replaced(node));
  }
  bool is_draining(NodeId node) const { return servers_.is_draining(node); }
  /// The clients that have sent a frame here and are not known to have exited.
  const std::map<NodeId, Member>& get_clients() const { return clients_; }

  /// Another server that is not down, or kNoNode.
  NodeId select_random_server();
  /// Whether this client should try its seeds again. After a restart of all servers it would
  /// otherwise wait for each former one to time out.
  bool is_seeking_server() {
    return self_.is_client && (is_subscription_unanswered_ || select_random_server() == kNoNode);
  }
  /// The down servers that this one keeps contacting. One that was cut off while all others were
  /// replaced knows no current server. Empty except on the first live server.
  std::vector<const Member*> list_servers_to_probe() const;

  /// Sends each server that is recorded as down, and has not been replaced, that record. One that
  /// is only partitioned from this client's subscriptions refutes it.
  void request_refutations();

  void set_draining(bool is_draining);
  /// Gossips a change with a new version, which makes senders discard their lookups.
  void set_drain_backlog(DrainBacklog backlog);
  /// Likewise.
  void set_daemon_destination(NodeId destination);
  /// Gossips this node's record with a new version.
  void publish_self();
  /// Makes every node treat this server as down, for good.
  void leave_cluster();

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override;
  void handle_flush() override;

 private:
  template <typename Frame>
  void send_frame(NodeId destination, const Frame& frame);
  void send_records(NodeId destination, const std::set<NodeId>& nodes);
  void handle_join(const Member& member);
  void admit_member(const Member& member);
  void report_unlisted_servers(NodeId source, const std::vector<MemberRecord>& records);
  std::set<NodeId> select_unreplaced_down_servers() const;
  void request_refutation(NodeId server);
  void handle_admission(NodeId source, const std::vector<MemberRecord>& records);
  void finish_join(NodeId seed);
  void handle_records(NodeId source, const std::vector<MemberRecord>& records);

  void apply_record(const Member& member, Duration age = {});
  void return_newer_record(const Member& received);
  void store_server(const Member& member, Duration age);
  bool is_unrefuted(const Member& suspect) const;
  bool has_answered_recently(NodeId server) const;
  bool are_servers_split() const;
  void probe_suspect(const Member& suspect, Instant first_probe_time);
  void probe_majority_machine(const std::string& machine);
  void set_member_state(NodeId node, MemberState state);
  void check_name_conflict(const Member& member);
  void flood_changes();
  void update_subscribers();
  void merge_with_regained_server();
  void synchronize_with(NodeId server);
  /// Also sends the client exits that `server` may have missed, which no checksum covers.
  void resynchronize_with(NodeId server);
  void record_client_exit(NodeId client);
  void merge_exit_history(const std::vector<NodeId>& clients);
  void schedule_neighbor_update();
  std::set<NodeId> select_subscriptions();
  bool is_update_source(NodeId peer) const;
  void update_neighbors();
  void update_machine_watches();
  void rejoin_through_down_servers();
  void run_anti_entropy();
  void schedule_anti_entropy();

  Endpoint& endpoint_;
  Member self_;
  JoinState join_state_ = JoinState::kJoining;
  MemberTable servers_;
  std::map<NodeId, Member> clients_;
  std::set<NodeId> neighbors_;    // Watched. On a client, the servers that it subscribes to.
  std::set<NodeId> subscribers_;  // Clients that get every change.
  std::map<std::string, NodeId> machine_watches_;  // On a client: one watched server by machine.
  std::set<NodeId> changed_servers_;
  std::set<NodeId> unpublished_servers_;  // Changed since the subscribers' last update.
  std::set<NodeId> regained_servers_;     // Reachable again, and not synchronized with since.
  std::vector<NodeId> exited_clients_;
  std::deque<NodeId> recent_client_exits_;  // For a server that missed their flood.
  std::vector<Member> deferred_joins_;      // Received before this node itself joined.
  Instant split_expiry_time_;
  Instant next_machine_probe_time_;
  Instant next_flood_time_;
  TimerId flood_timer_;
  TimerId subscriber_timer_;
  TimerId anti_entropy_timer_;
  Backoff anti_entropy_backoff_;  // Increases while nothing changes.
  bool is_admitted_ = false;
  bool is_neighbor_update_pending_ = false;
  bool is_merge_paused_ = false;
  bool is_subscription_unanswered_ = false;  // One has failed since the last admission.
};

}  // namespace alate
