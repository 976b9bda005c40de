#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/channel/endpoint.h"
#include "cluster/groups/group_table.h"

namespace alate {

/// This node's group records, and coherent copies of those of other nodes.
///
/// 1. A subscriber gets a snapshot of a shard and then every change, in order, within one epoch.
///    Both sides drop the subscription when the epoch ends.
/// 2. A change is complete once each subscriber has applied it or has lost its subscription.
/// 3. A copy is used only while its publisher has echoed a recent heartbeat, so it is out of use
///    before the publisher's timeout completes a change without it.
class GroupCache final : public Service {
 public:
  explicit GroupCache(Endpoint& endpoint);

  /// Changes a record of this node, as store_group_record() does. `on_done` may be null.
  void publish_record(std::string_view name, const Location& record, std::function<void()> on_done);
  /// Calls `on_done` once every subscriber has this node's current records of the group `name`.
  void call_when_published(std::string_view name, std::function<void()> on_done);
  /// Caches the shard of the group `name` from each of `nodes`, until a minute after the last call.
  void subscribe_to_shard(std::string_view name, const std::vector<NodeId>& nodes);
  /// The current records of `node` for the group `name`, or null if they are not cached. Never null
  /// for this node.
  const GroupRecords* find_records(NodeId node, std::string_view name);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;

 private:
  struct Shard {
    GroupTable local_table;
    std::set<NodeId> subscribers;
    /// By publisher, which is watched. Empty until the snapshot arrives.
    std::map<NodeId, std::optional<GroupTable>> copies;
    TimerId expiry_timer;
  };

  void send_snapshot(NodeId subscriber, GroupShard index);
  void cancel_subscriptions(GroupShard index);

  Endpoint& endpoint_;
  std::map<GroupShard, Shard> shards_;
};

}  // namespace alate
