#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace alate {

/// Names one catalog and its history. Random, and zero while unknown.
using ClusterId = uint64_t;
/// Names one data directory. Random: a directory that was emptied has a new id.
using StoreId = uint64_t;

struct StoreUsage {
  uint64_t stored_bytes = 0;            ///< In this store's replicas.
  uint64_t free_bytes = 0;              ///< On this store's disk.
  uint64_t file_count = 0;              ///< In the cluster.
  uint64_t under_replicated_count = 0;  ///< In the cluster. Take the maximum over the stores.
  bool is_decommissioned = false;

  bool operator==(const StoreUsage&) const = default;
};

/// What a node reports to the session that serves its catalog.
enum class NodePhase : uint8_t {
  kJoining,
  kActive,
  kDraining,
  kStoreDrained,  ///< Draining, and by the last status so is its whole store.
};

/// What one machine knows about the catalog's replication.
struct CatalogStatus {
  enum class Role : uint8_t { kLearner, kVoter, kLeader };
  /// What the store's own supervisor observes of another store's.
  enum class Contact : uint8_t {
    kSilent,   ///< It may be running behind a partition.
    kRefused,  ///< Its machine answers that nothing listens on its port.
    kLive,
    /// As kRefused, but the supervisor was not seen to exit, so a firewall may be answering.
    kRejected,
  };
  struct Member {
    StoreId store_id = 0;
    std::string machine;
    Role role = Role::kLearner;
    bool is_up = false;
    Contact contact = Contact::kSilent;
    uint64_t learner_revision = 0;  ///< The last one that a live learner has reported as applied.
    /// It last reported a drain or a stop. For the store itself, also true until the other stores
    /// have confirmed an undrain.
    bool is_inactive = false;

    /// Its store runs, but its replica of the catalog gets no changes, as on a full or failed disk.
    bool has_stalled_replica() const { return contact == Contact::kLive && !is_up; }
    bool operator==(const Member&) const = default;
  };

  ClusterId cluster_id = 0;
  bool has_quorum = false;
  /// No change of members or leader that this machine's start or drain causes is outstanding.
  bool is_settled = false;
  bool is_draining = false;    ///< Echoes the last report of the node that receives this status.
  bool is_superseded = false;  ///< A peer belongs to a forced recovery of this cluster.
  /// Unlike Member::is_inactive, it is not set by the stop of a router.
  bool is_store_drained = false;
  uint64_t database_bytes = 0;
  std::vector<Member> members;      ///< Empty for an in-memory catalog.
  std::optional<StoreUsage> usage;  ///< Only in the first status from a gateway.

  size_t count_voters() const {
    return members.size() - std::ranges::count(members, Role::kLearner, &Member::role);
  }
  size_t count_live_voters() const {
    return std::ranges::count_if(members, [](const Member& member) {
      return member.is_up && member.role != Role::kLearner;
    });
  }
  bool operator==(const CatalogStatus&) const = default;
};

}  // namespace alate
