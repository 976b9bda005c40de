#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/catalog/restart_barrier.h"

namespace alate {

struct ModelEntry {
  uint64_t term = 0;
  uint64_t value = 0;                  ///< Unique to its proposal.
  std::vector<CatalogMember> members;  ///< Those that apply once it has committed.

  bool operator==(const ModelEntry&) const = default;
};

/// The files of a ModelEtcd.
struct ModelLog {
  uint64_t term = 0;
  MemberKey vote = 0;
  std::vector<ModelEntry> entries;
  size_t commit_count = 0;

  LogPosition get_position(size_t count) const {
    return {count == 0 ? 0 : entries.at(count - 1).term, count};
  }
  LogPosition get_last_position() const { return get_position(entries.size()); }
  LogTail encode_entries() const;
  void apply_repair(const LogRepair& repair);
};

/// Raft as etcd runs it: a change of members applies when it has committed, and a leader sends
/// entries before it syncs them. Votes and acknowledgements outlive the crash of their sender.
class ModelEtcd {
 public:
  ModelEtcd(MemberKey key, const ModelLog& log)
      : key_(key), log_(log), synced_count_(log.entries.size()) {}

  const ModelLog& get_log() const { return log_; }
  ModelLog get_synced_log() const;
  std::vector<CatalogMember> get_members() const;
  bool is_voter(MemberKey key) const;
  bool is_majority(const std::set<MemberKey>& keys) const;
  bool is_leader() const { return role_ == Role::kLeader; }
  /// Whether its last entry is of the current term and has committed.
  bool is_idle() const;
  /// How many entries another member has acknowledged.
  size_t count_copied_entries() const;

  /// Whether a pre-vote of `candidate` would succeed here, if no leader were heard.
  bool accepts_log(const ModelEtcd& candidate) const;
  void start_election();
  void request_vote(ModelEtcd& voter);
  /// Returns whether this candidate has become the leader.
  bool count_votes();
  void propose_entry(uint64_t value, std::vector<CatalogMember> members);
  /// Sends up to `max_count` entries. Returns false if `follower` panics.
  bool send_entries(ModelEtcd& follower, size_t max_count);
  void sync_and_commit();

 private:
  enum class Role : uint8_t { kFollower, kCandidate, kLeader };

  void observe_term(uint64_t term);

  MemberKey key_;
  ModelLog log_;
  size_t synced_count_;
  Role role_ = Role::kFollower;
  std::set<MemberKey> votes_;
  std::map<MemberKey, size_t> acknowledged_counts_;
};

}  // namespace alate
