#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/time.h"
#include "cluster/catalog/supervisor_status.h"

namespace alate {

/// A voter that has not served for this long is replaced, if a spare exists.
inline constexpr std::chrono::seconds kVoterReplacementDelay{30};

struct MemberChange {
  enum class Kind : uint8_t {
    kNone,  ///< The members are at their target.
    kWait,  ///< A change is needed, and its store is not ready for it.
    kAddLearner,
    kPromote,
    kRemove,
    kMoveLeader,
  };
  Kind kind = Kind::kNone;
  CatalogMember member;
};

/// Chooses the leader's next change of members, one at a time. It does no I/O.
///
/// 1. The target is 5 voters with five machines, 3 with three stores, and otherwise 1 and a
/// learner.
///    Two voters share a machine only if there are fewer than three machines. If the one of two
///    machines that has several stores drains, the target is 1.
/// 2. A voter that is down counts toward the target, so only decommissioning lowers it.
/// 3. Every voter starts as a learner, and is promoted only after it has caught up.
/// 4. A voter is removed only if its store has given up its key, or if it is surplus and the voters
///    that are serving remain a quorum.
class VoterPlanner {
 public:
  /// `leader` is this store's status.
  MemberChange plan_change(const SupervisorStatus& leader,
                           const std::map<StoreId, SupervisorStatus>& live_peers,
                           const std::set<StoreId>& decommissioned_stores, Instant now);

 private:
  struct Candidate {
    StoreId store_id = 0;
    std::string machine;
    const SupervisorStatus* status = nullptr;  // Null unless the store is live.
    const CatalogMember* member = nullptr;     // Null unless the store is a member.
    bool is_decommissioned = false;
    bool is_lost = false;
    bool should_vote = false;
    bool should_be_member = false;

    bool is_voter() const { return member != nullptr && !member->is_learner; }
    bool is_learner() const { return member != nullptr && member->is_learner; }
    /// The start of a store whose nodes are still joining may be refused.
    bool is_eligible() const {
      const bool is_started = status != nullptr && (member != nullptr || !status->is_joining);
      return !is_decommissioned && (is_started || is_voter());
    }
    bool is_disk_full() const { return status != nullptr && status->is_disk_full; }
    bool is_serving() const { return is_voter() && status != nullptr && status->health.is_serving; }
    bool is_draining() const { return status != nullptr && status->is_draining; }
  };
  using Candidates = std::vector<Candidate>;

  static Candidates list_candidates(const SupervisorStatus& leader,
                                    const std::map<StoreId, SupervisorStatus>& live_peers,
                                    const std::set<StoreId>& decommissioned_stores);
  static bool is_majority_machine_draining(const Candidates& candidates);
  static size_t compute_voter_target(const Candidates& candidates);
  static void select_members(Candidates& candidates, size_t voter_target);
  void observe_members(Candidates& candidates, const MemberList& member_list, Instant now);
  void sort_by_preference(Candidates& candidates, StoreId leader, size_t voter_target);
  std::optional<MemberChange> plan_removal(const Candidates& candidates, StoreId leader,
                                           size_t voter_target, Instant now) const;
  static std::optional<MemberChange> plan_leader_move(const Candidates& candidates,
                                                      bool accepts_draining);
  MemberChange plan_addition(const Candidates& candidates, Instant now) const;

  MemberList member_list_;
  Instant change_time_;  // When `member_list_` was first seen.
  std::map<MemberKey, Instant> serving_times_;
  std::map<StoreId, Instant> learner_times_;  // So that a store that fails to join lets others try.
  Instant learner_silence_deadline_;
};

}  // namespace alate
