#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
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
    kSilent,  ///< It may be running behind a partition.
    /// This store is a member that saw that supervisor exit, and its port has refused connections
    /// since. It cannot vote again without this store, or a quorum of others.
    kExited,
    kLive,
  };
  struct Member {
    StoreId store_id = 0;
    std::string machine;
    Role role = Role::kLearner;
    bool is_up = false;
    Contact contact = Contact::kSilent;
    /// It last reported a drain or a stop. For the store itself, also true until the other stores
    /// have confirmed an undrain.
    bool is_inactive = false;
    bool is_awaited = false;  ///< Restarted members do not vote until it returns or is waived.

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

/// The machine that has a majority of the voters, and so commits alone, or null.
const std::string* find_majority_machine(std::span<const CatalogStatus::Member> members);
/// The member on another machine whose disk must also have each put, drop and job record. Null if
/// no machine commits alone, or if the other's drain, stop or decommissioning is recorded.
const CatalogStatus::Member* find_second_member(std::span<const CatalogStatus::Member> members);
/// For the error of a write that waits for that member. `problem` follows the machine's label.
std::string describe_second_member(const CatalogStatus::Member& member, std::string_view problem);

/// Tells the user what the restarted members of `status` wait for. Empty if they do not wait.
std::string describe_awaited_members(const CatalogStatus& status);

}  // namespace alate
