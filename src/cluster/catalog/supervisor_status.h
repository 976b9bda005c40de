#pragma once

#include <algorithm>
#include <chrono>
#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/cluster_lineage.h"
#include "cluster/catalog/catalog_status.h"

namespace alate {

// What supervisors persist and tell each other about the catalog's members.

/// Names one membership of one store. It is random and is first offered from memory, so no disk,
/// however old, can join twice under one key.
using MemberKey = uint64_t;

/// A peer whose last status is older is not live.
inline constexpr std::chrono::milliseconds kPeerStatusTimeout{2000};

struct CatalogMember {
  uint64_t etcd_id = 0;
  StoreId store_id = 0;
  MemberKey key = 0;
  bool is_learner = false;

  bool operator==(const CatalogMember&) const = default;
};

/// The members, as the leader of `term` read them while it had a quorum.
struct MemberList {
  uint64_t term = 0;
  std::vector<CatalogMember> members;
  /// If all members are on one machine: the last one on another, until it is decommissioned. Puts
  /// still need a copy there.
  StoreId removed_store_id = 0;
  uint64_t log_index = 0;  ///< When that leader first read them. It orders the lists of one term.

  /// `members`, and the removed store as a learner without a key.
  std::vector<CatalogMember> list_required_members() const {
    std::vector<CatalogMember> required = members;
    if (removed_store_id != 0)
      required.push_back({.store_id = removed_store_id, .is_learner = true});
    return required;
  }
  const CatalogMember* find_member(MemberKey key) const {
    const auto member = std::ranges::find(members, key, &CatalogMember::key);
    return member != members.end() ? &*member : nullptr;
  }
  bool has_store(StoreId store_id) const {
    return std::ranges::count(members, store_id, &CatalogMember::store_id) != 0;
  }
  size_t count_voters() const {
    return std::ranges::count(members, false, &CatalogMember::is_learner);
  }
  bool operator==(const MemberList&) const = default;
};

/// One execution of etcd on a store. Each value is durable there before any peer hears of it.
struct MemberRun {
  uint64_t start_count = 0;
  uint64_t run_id = 0;    ///< Random. Distinguishes the runs of two copies of one disk.
  uint64_t progress = 0;  ///< Increases about once a second while the Raft log or term advances.

  bool operator==(const MemberRun&) const = default;
};

/// What peers remember about a store that is or was a member.
struct PeerRecord {
  std::string machine;
  std::string address;  ///< Empty once the store is decommissioned and gone.
  MemberRun last_run;
  bool is_inactive = false;  ///< As in its last status.

  bool operator==(const PeerRecord&) const = default;
};
using PeerRecords = std::map<StoreId, PeerRecord>;

struct StoreIdentity {
  StoreId store_id = 0;
  ClusterId cluster_id = 0;
  /// The id before a forced recovery. With no `cluster_id`, the store joins only a recovery.
  ClusterId previous_cluster_id = 0;
  std::vector<ClusterId> earlier_cluster_ids;  ///< Those before it, oldest first.

  ClusterLineage get_lineage() const {
    ClusterLineage lineage{cluster_id, earlier_cluster_ids};
    if (previous_cluster_id != 0) lineage.ancestor_ids.push_back(previous_cluster_id);
    return lineage;
  }
  bool operator==(const StoreIdentity&) const = default;
};

struct LocalMemberState {
  MemberKey key = 0;            ///< Zero unless this store is a member.
  bool has_log = false;         ///< etcd has created its files for `key`.
  bool is_damaged = false;      ///< Those files are old or corrupt, and must not be used.
  uint64_t stop_digest = 0;     ///< Of those files after a clean stop, else zero.
  std::vector<MemberRun> runs;  ///< The latest ones, oldest first.
  MemberList member_list;
  PeerRecords records;  ///< Of the other stores.
  std::string address;  ///< Of this store's latest run.
  /// Those of the members before a forced recovery of this store, until a cluster answers there.
  std::map<StoreId, std::string> former_addresses;
  std::set<MemberKey> waived_keys;  ///< Of the members without which the others have resumed.
  bool is_decommissioned = false;

  bool operator==(const LocalMemberState&) const = default;
};

/// Everything that a supervisor persists.
struct SupervisorState {
  StoreIdentity identity;
  LocalMemberState member;

  bool operator==(const SupervisorState&) const = default;
};

/// The last entry of a Raft log. A greater one is newer.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogState {
  uint64_t term = 0;  ///< The member's current term.
  LogPosition position;

  bool operator==(const LogState&) const = default;
};

struct LogEntry {
  LogPosition position;
  std::string content;  ///< etcd's encoding of the whole entry, in hexadecimal.

  bool operator==(const LogEntry&) const = default;
};
/// Consecutive entries.
using LogTail = std::vector<LogEntry>;

/// The requests and answers of RestartBarrier.
struct RestartStatus {
  using Sessions = std::map<StoreId, uint64_t>;

  bool needs_answers = false;  ///< Its log has not reached its barrier.
  /// A lower bound, which is exact when its etcd has stopped. Zero without a usable replica.
  LogState log;
  Sessions stop_answers;    ///< Those that it has seen while its etcd was stopped.
  Sessions commit_answers;  ///< Those that it saw before it committed an entry, which `log` has.
  std::set<StoreId> awaited_stores;
  /// Of those that are known only by a join address, from which their id is derived.
  std::map<StoreId, std::string> awaited_addresses;
  /// For a peer that awaits this store: that peer's last entry, and the rest of this store's log.
  LogTail log_tail;
  std::set<StoreId> waived_stores;  ///< By an `alate cluster resume` that is running there.

  bool operator==(const RestartStatus&) const = default;
};

struct EtcdHealth {
  bool is_ready = false;    ///< It has caught up with its own admission, and answers.
  bool is_serving = false;  ///< It is a voter, and its last linearizable read succeeded.
  bool is_leader = false;   ///< Implies `is_serving`.
  bool is_full = false;
  uint64_t term = 0;
  uint64_t database_bytes = 0;

  bool operator==(const EtcdHealth&) const = default;
};

enum class MemberPhase : uint8_t {
  kSpare,    ///< Not a member. It may be added under its key.
  kWaiting,  ///< A member whose etcd does not run yet, or has stopped.
  kRetired,  ///< A member that asks to be removed.
  kRunning,
};

struct SupervisorStatus {
  StoreIdentity identity;
  uint64_t session_id = 0;  ///< Random for each supervisor.
  uint64_t sequence = 0;    ///< Orders the statuses of one session.
  std::string machine;
  std::string address;
  MemberKey key = 0;
  MemberPhase phase = MemberPhase::kSpare;
  bool is_disk_full = false;  ///< Measured only while its etcd is not serving.
  bool is_draining = false;
  bool is_joining = false;  ///< None of its nodes has been admitted since the supervisor started.
  EtcdHealth health;
  std::vector<MemberRun> runs;
  MemberList member_list;
  bool is_member_list_saved = false;
  PeerRecords records;
  std::set<MemberKey> waived_keys;
  RestartStatus restart;
  /// From a leader with no change to make: get_token() of each status that it has considered.
  std::vector<uint64_t> settled_tokens;
  bool is_inactive = false;      ///< The operator has drained or stopped it. A crash is neither.
  bool awaits_recovery = false;  ///< See LocalMemberOptions.
  std::set<StoreId> decommissioned_stores;  ///< From a leader: those that are live.

  /// True also for a store that is not a member.
  bool is_healthy() const {
    const CatalogMember* const self = member_list.find_member(key);
    return self == nullptr || health.is_serving || (self->is_learner && health.is_ready);
  }
  /// Changes with each field that may cause a change of members or leader.
  uint64_t get_token() const {
    return key + 4 * static_cast<uint64_t>(phase) + 2 * static_cast<uint64_t>(is_joining) +
           is_draining;
  }
  bool operator==(const SupervisorStatus&) const = default;
};

}  // namespace alate
