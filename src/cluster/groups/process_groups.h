#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/groups/arrival_table.h"
#include "cluster/groups/group_cache.h"
#include "cluster/groups/group_presence.h"
#include "cluster/groups/presence_exchange.h"
#include "cluster/groups/restart_quorum.h"
#include "cluster/request_service.h"
#include "cluster/routing/signal_service.h"

namespace alate {

/// Cluster-wide sets of pids. The node that runs a process is the authority for its memberships.
///
/// 1. A lookup has the records of every reachable server, and of every reachable client that has
///    joined a group. It gets them in one request from the group's registrar, which is only a
///    cache: the nodes that it does not cover, and those with members, are asked directly.
/// 2. A member that migrates leaves a record of its new route, which outlives every lookup. A
///    lookup that has not seen the member follows that route, which commits the migration there.
/// 3. A migrated member that leaves records its version, which overrides its former nodes' records.
///    A lookup may not reach that record, so the leave also waits until its arrival is confirmed.
///    The former node confirms it once the departure is complete and its own arrival is confirmed.
/// 4. A node that fails to answer, or is down when its cached records arrive, may have had such a
///    record, so the lookup starts again. A drain waits until the caches have each arrival.
/// 5. A lookup that reaches no server, or under half of the live ones, has no result.
/// 6. A join waits until every reachable server knows that the node has members of the group. A
///    lookup that does not reach such a node has no result while that node may be alive.
/// 7. The other servers learn that through any peer that reaches both, and a new server from an
///    older one.
/// 8. A join is confirmed only if half of the machines that may be alive know that, and a lookup
///    needs answers from more than half, so the two sets intersect.
/// 9. A server may miss a leave. A lookup does not need a node that another server knows to have
///    had no members since.
/// 10. A migration needs no quorum. So once a server with members is gone, a lookup needs the
///     servers that became unreachable together with it.
/// 11. A lookup needs the RestartQuorum of each server that it asks.
class ProcessGroups final : public Service {
 public:
  /// Gets the members, in the same order on every node, or nothing if they cannot be determined.
  using MembersCallback = std::function<void(const std::optional<std::set<GlobalId>>&)>;
  /// Gets false if too few machines know of the join. The process is a member in either case.
  using JoinCallback = std::function<void(bool is_confirmed)>;

  ProcessGroups(Endpoint& endpoint, Membership& membership, RequestService& requests,
                SignalService& signal_service);

  // For processes of this node. `on_done` may be null, and runs once lookups reflect the change.
  void add_member(const std::string& name, GlobalId pid, JoinCallback on_done = nullptr);
  void remove_member(const std::string& name, GlobalId pid,
                     std::function<void()> on_done = nullptr);
  /// A member has migrated to `location`.
  void record_departure(const std::string& name, const Location& location);

  void list_members(const std::string& name, MembersCallback on_done,
                    bool needs_restart_quorum = true);

  // For a server that saves which clients have members.
  GroupPresence& get_presence() { return presence_; }
  PresenceExchange& get_exchange() { return exchange_; }
  RestartQuorum& get_restart_quorum() { return restart_quorum_; }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override;
  void handle_member_change(const Member& member) override;
  void continue_drain(std::vector<std::string>& remaining) override;
  void handle_flush() override {
    announce_self([] {});
  }

 private:
  struct Lookup;
  using LookupPtr = std::shared_ptr<Lookup>;

  void publish_record(const std::string& name, const Location& record,
                      std::function<void()> on_done);
  void update_member_count(GroupBucket bucket, bool is_join);
  void send_presence_snapshot(NodeId server);
  void publish_tombstone(const std::string& name, const Location& record,
                         std::function<void()> on_done);
  /// Has no effect if `record` has been replaced.
  void erase_tombstone(const std::string& name, const Location& record);
  void announce_self(std::function<void()> on_done);
  void relay_bucket(GroupBucket bucket, const JoinCallback& on_done);
  void relay_empty_bucket(GroupBucket bucket, const std::function<void()>& on_done);
  void add_client(NodeId client);
  /// False on a server that has just joined. Its cache would hide the clients that others know.
  bool has_heard_from_clients() const;
  /// The reachable nodes that may have members.
  std::vector<NodeId> list_sources() const;
  NodeId select_registrar(const std::string& name) const;

  void publish_arrival(ReplyAddress address, ByteView request);
  void answer_lookup(ReplyAddress address, ByteView request);
  void request_records(const LookupPtr& lookup, NodeId node, bool is_registrar,
                       const std::vector<Location>& arrivals);
  void merge_reply(Lookup& lookup, ByteView reply);
  void continue_lookup(const LookupPtr& lookup);
  bool has_all_hosts(const Lookup& lookup, const PresenceVersions& hosts) const;
  bool has_enough_servers(const Lookup& lookup) const;

  Endpoint& endpoint_;
  Membership& membership_;
  RequestService& requests_;
  SignalService& signal_service_;
  GroupCache cache_;
  ArrivalTable arrival_table_;
  GroupPresence presence_;
  PresenceExchange exchange_;
  RestartQuorum restart_quorum_{endpoint_, membership_};
  std::map<GroupBucket, size_t> member_counts_;  // Of this node. None is zero.
  std::set<GroupBucket> announced_buckets_;  // Those keys for which relay_bucket() has finished.
  uint64_t presence_version_ = 0;            // Increases with each new key of member_counts_.
  std::set<NodeId> presence_subscribers_;  // The servers that got those keys in the current epoch.
  std::set<NodeId> clients_;               // On a server: those with members. They are watched.
  std::set<NodeId>
      informed_servers_;  // Those that list this node as a source, and have its buckets.
  Instant last_change_time_ = endpoint_.get_now();  // Of this node's own membership record.
  size_t unpublished_departure_count_ = 0;
  bool is_unlisted_with_members_ = false;
  bool has_seen_server_ = false;
};

}  // namespace alate
