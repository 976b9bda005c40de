#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "cluster/membership/membership.h"

namespace alate {

/// The hash of a group name. A collision can only make a lookup raise unnecessarily.
using GroupBucket = uint64_t;

GroupBucket compute_group_bucket(std::string_view name);

/// The number of times that a bucket of a node has gained its first member. A bucket that is empty
/// at one version cannot have members again at that version.
using PresenceVersion = uint64_t;
using PresenceVersions = std::map<NodeId, PresenceVersion>;
/// Of members that their node has not announced itself. No other version supersedes it.
constexpr PresenceVersion kUnknownPresenceVersion = UINT64_MAX;

/// The buckets in which other nodes have group members. An entry outlives the epoch that delivered
/// it, so that a lookup can tell whether an unreachable node may have members.
class GroupPresence {
 public:
  GroupPresence(const Endpoint& endpoint, const Membership& membership)
      : endpoint_(endpoint), membership_(membership) {}

  /// `listener` gets each node whose entries may have changed.
  void set_change_listener(std::function<void(NodeId)> listener) {
    on_change_ = std::move(listener);
  }

  void set_presence(NodeId node, GroupBucket bucket, bool has_members,
                    PresenceVersion version = kUnknownPresenceVersion);
  /// This node has every bucket that `node` has announced up to `version`.
  void set_announced_version(NodeId node, PresenceVersion version) {
    announced_versions_[node] = version;
  }
  /// Whether `node` has announced its buckets to this node itself.
  bool has_snapshot(NodeId node) const { return announced_versions_.contains(node); }
  bool has_entries(NodeId node) const { return buckets_by_node_.contains(node); }
  /// As set_presence(), for a change that a peer has relayed. Such changes can be reordered, so the
  /// highest `version` counts, and none removes a bucket that `node` has announced itself.
  void set_relayed_presence(NodeId node, GroupBucket bucket, bool has_members, uint64_t version);
  void clear_presence(NodeId node);
  /// Call it when a server becomes live or ceases to be, before clear_presence().
  void record_server_state(const Member& server);
  /// Another server has not reached `client` for `duration`. clear_presence() discards that.
  void import_silence_duration(NodeId client, Duration duration);
  /// Includes an imported duration. Zero if `client` is not known to be unreachable.
  Duration get_silence_duration(NodeId client) const;

  /// The nodes that may be alive and may have members of the group `name`.
  PresenceVersions list_hosts(std::string_view name) const;
  /// The unreachable nodes that had no members of the group `name` at their announced version.
  PresenceVersions list_empty_nodes(std::string_view name) const;
  /// The buckets of each node that may be alive and satisfies `is_selected`.
  std::map<NodeId, std::vector<GroupBucket>> list_entries(
      const std::function<bool(NodeId)>& is_selected) const;
  /// False if `node` has exited, left, been replaced, or been down for kAbandonmentTimeout.
  bool may_be_alive(NodeId node) const;
  /// Whether a server is down that may be alive.
  bool has_unreachable_server() const;
  /// Those servers, and the live ones that this node does not reach.
  std::vector<NodeId> list_unreachable_servers() const;
  /// Compares the number of machines with a server that satisfies `is_reached` with the number of
  /// other machines with a server that may be alive. A partition can divide a machine, so if under
  /// half of the servers satisfy `is_reached`, a machine counts only if all of its servers do.
  std::strong_ordering compare_machine_counts(const std::function<bool(NodeId)>& is_reached) const;

 private:
  struct RelayedChange {
    uint64_t version = 0;
    bool has_members = false;
  };

  using BucketVersions = boost::unordered_flat_map<GroupBucket, PresenceVersion>;
  /// A server that had members when it ceased to be live.
  struct FailedHost {
    Instant failure_time;
    BucketVersions buckets;
  };

  /// The unreachable servers that failed together with a host of `bucket` that is now gone. They
  /// may have been on one side of a partition, and its members may have migrated to them.
  std::vector<NodeId> list_possible_destinations(GroupBucket bucket) const;
  /// Of the servers that gossip reports as down.
  const std::map<NodeId, Instant>& get_down_times() const;

  const Endpoint& endpoint_;
  const Membership& membership_;
  std::function<void(NodeId)> on_change_ = [](NodeId) {};
  std::map<NodeId, BucketVersions> buckets_by_node_;
  std::map<NodeId, FailedHost> failed_hosts_;
  PresenceVersions announced_versions_;
  std::map<NodeId, std::map<GroupBucket, RelayedChange>> relayed_changes_;
  std::map<NodeId, Instant> imported_silence_times_;
  mutable std::map<NodeId, Instant> down_times_;
  mutable uint64_t down_times_version_ = 0;  // Of the membership table.
};

}  // namespace alate
