#include "cluster/catalog/voter_planner.h"

#include <ranges>
#include <tuple>

namespace alate {
namespace {

using Kind = MemberChange::Kind;

/// etcd admits one learner at a time, so one that does not catch up must make room.
constexpr std::chrono::minutes kCatchUpTimeout{2};
/// Installing a snapshot on a busy disk can silence a learner, and would silence the next one too.
constexpr std::chrono::seconds kLearnerSilenceTimeout = kVoterReplacementDelay;

}  // namespace

MemberChange VoterPlanner::plan_change(const SupervisorStatus& leader,
                                       const std::map<StoreId, SupervisorStatus>& live_peers,
                                       const std::set<StoreId>& decommissioned_stores,
                                       Instant now) {
  Candidates candidates = list_candidates(leader, live_peers, decommissioned_stores);
  observe_members(candidates, leader.member_list, now);
  for (const Candidate& candidate : candidates) {
    if (candidate.member == nullptr || candidate.status == nullptr) continue;
    if (candidate.status->key != candidate.member->key ||
        candidate.status->phase == MemberPhase::kRetired) {
      return {Kind::kRemove, *candidate.member};
    }
  }

  const StoreId leader_id = leader.identity.store_id;
  const size_t voter_target = compute_voter_target(candidates);
  sort_by_preference(candidates, leader_id, voter_target);
  select_members(candidates, voter_target);
  if (const auto removal = plan_removal(candidates, leader_id, voter_target, now)) return *removal;
  if (leader.is_draining) {
    if (const auto move = plan_leader_move(candidates, /*accepts_draining=*/false)) return *move;
  }
  return plan_addition(candidates, now);
}

VoterPlanner::Candidates VoterPlanner::list_candidates(
    const SupervisorStatus& leader, const std::map<StoreId, SupervisorStatus>& live_peers,
    const std::set<StoreId>& decommissioned_stores) {
  std::map<StoreId, Candidate> stores;
  stores[leader.identity.store_id].status = &leader;
  for (const auto& [store_id, status] : live_peers) stores[store_id].status = &status;
  for (const CatalogMember& member : leader.member_list.members)
    stores[member.store_id].member = &member;

  Candidates candidates;
  for (auto& [store_id, candidate] : stores) {
    candidate.store_id = store_id;
    candidate.is_decommissioned = decommissioned_stores.contains(store_id);
    if (candidate.status != nullptr) {
      candidate.machine = candidate.status->machine;
    } else if (leader.records.contains(store_id)) {
      candidate.machine = leader.records.at(store_id).machine;
    }
    candidates.push_back(std::move(candidate));
  }
  return candidates;
}

void VoterPlanner::observe_members(Candidates& candidates, const MemberList& member_list,
                                   Instant now) {
  if (member_list != member_list_) {
    if (member_list.term != member_list_.term) serving_times_.clear();
    member_list_ = member_list;
    change_time_ = now;
  }
  for (Candidate& candidate : candidates) {
    if (candidate.is_learner()) learner_times_[candidate.store_id] = now;
    if (candidate.is_learner() && candidate.status != nullptr) {
      learner_silence_deadline_ =
          candidate.status->health.is_ready ? now : now + kLearnerSilenceTimeout;
    }
    if (!candidate.is_voter()) continue;
    Instant& serving_time = serving_times_.try_emplace(candidate.member->key, now).first->second;
    if (candidate.is_serving()) serving_time = now;
    // A machine that has returned with an empty disk need not wait for its former store.
    const auto is_successor = [&](const Candidate& other) {
      return other.status != nullptr && other.machine == candidate.machine;
    };
    candidate.is_lost =
        now - serving_time >= kVoterReplacementDelay ||
        (candidate.status == nullptr && std::ranges::any_of(candidates, is_successor));
  }
}

bool VoterPlanner::is_majority_machine_draining(const Candidates& candidates) {
  std::map<std::string, size_t> draining_counts;
  std::set<std::string> active_machines;
  for (const Candidate& candidate : candidates) {
    if (!candidate.is_eligible()) continue;
    if (candidate.is_draining()) {
      ++draining_counts[candidate.machine];
    } else if (candidate.status != nullptr) {
      active_machines.insert(candidate.machine);
    }
  }
  return !active_machines.empty() && std::ranges::any_of(draining_counts, [&](const auto& entry) {
    return entry.second > 1 && !active_machines.contains(entry.first);
  });
}

size_t VoterPlanner::compute_voter_target(const Candidates& candidates) {
  size_t store_count = 0;
  std::set<std::string> machines;
  for (const Candidate& candidate : candidates) {
    if (!candidate.is_eligible()) continue;
    ++store_count;
    machines.insert(candidate.machine);
  }
  if (machines.size() >= 5) return 5;
  if (machines.size() == 2 && is_majority_machine_draining(candidates)) return 1;
  return store_count >= 3 ? 3 : 1;
}

void VoterPlanner::sort_by_preference(Candidates& candidates, StoreId leader, size_t voter_target) {
  const auto compute_rank = [&](const Candidate& candidate) {
    // The only voter cannot give up its leadership without its vote.
    const bool must_hand_over = voter_target == 1 && candidate.is_draining();
    return std::tuple(candidate.is_decommissioned, candidate.is_lost, must_hand_over,
                      !candidate.is_voter(), !candidate.is_serving(), candidate.is_disk_full(),
                      candidate.store_id != leader, candidate.is_draining(),
                      !candidate.is_learner(), learner_times_[candidate.store_id],
                      candidate.store_id);
  };
  std::map<decltype(compute_rank(candidates[0])), Candidate> by_rank;
  for (Candidate& candidate : candidates)
    by_rank.emplace(compute_rank(candidate), std::move(candidate));
  std::ranges::move(by_rank | std::views::values, candidates.begin());
}

void VoterPlanner::select_members(Candidates& candidates, size_t voter_target) {
  const size_t member_target = std::max<size_t>(voter_target, 2);
  size_t member_count = 0;
  std::set<std::string> machines;
  for (const bool may_share_machine : {false, true}) {
    for (Candidate& candidate : candidates) {
      if (member_count == member_target) return;
      if (candidate.should_be_member || !candidate.is_eligible()) continue;
      if (!machines.insert(candidate.machine).second && !may_share_machine) continue;
      candidate.should_be_member = true;
      candidate.should_vote = member_count++ < voter_target;
    }
  }
}

std::optional<MemberChange> VoterPlanner::plan_removal(const Candidates& candidates, StoreId leader,
                                                       size_t voter_target, Instant now) const {
  const size_t voter_count = member_list_.count_voters();
  if (voter_count <= voter_target) return std::nullopt;
  const auto is_surplus = [](const Candidate& candidate) {
    return candidate.is_voter() && !candidate.should_vote;
  };
  if (std::ranges::none_of(candidates, is_surplus)) return std::nullopt;
  const size_t serving_count = std::ranges::count_if(candidates, &Candidate::is_serving);
  const auto surplus =
      std::find_if(candidates.rbegin(), candidates.rend(), [&](const Candidate& candidate) {
        return is_surplus(candidate) &&
               2 * (serving_count - candidate.is_serving()) > voter_count - 1;
      });
  if (surplus == candidates.rend()) return {{Kind::kWait}};
  // A third voter that was being replaced may return, and meanwhile two keep two copies.
  if (voter_count == 2 && !surplus->is_draining() && !surplus->is_decommissioned &&
      now - change_time_ < kVoterReplacementDelay) {
    return MemberChange{};
  }
  if (surplus->store_id != leader) return {{Kind::kRemove, *surplus->member}};
  return plan_leader_move(candidates, /*accepts_draining=*/true);
}

std::optional<MemberChange> VoterPlanner::plan_leader_move(const Candidates& candidates,
                                                           bool accepts_draining) {
  for (const Candidate& candidate : candidates) {
    if (candidate.should_vote && candidate.is_serving() &&
        (accepts_draining || !candidate.is_draining())) {
      return {{Kind::kMoveLeader, *candidate.member}};
    }
  }
  return std::nullopt;
}

MemberChange VoterPlanner::plan_addition(const Candidates& candidates, Instant now) const {
  const auto missing = std::ranges::find_if(candidates, [](const Candidate& candidate) {
    return candidate.should_be_member && candidate.member == nullptr;
  });
  const auto learner = std::ranges::find_if(candidates, &Candidate::is_learner);
  if (learner != candidates.end()) {
    if (!learner->should_vote) {
      const bool must_leave = missing != candidates.end() || learner->is_decommissioned;
      if (must_leave && learner->status == nullptr && now < learner_silence_deadline_)
        return {Kind::kWait};
      return {must_leave ? Kind::kRemove : Kind::kNone, *learner->member};
    }
    if (now - change_time_ >= kCatchUpTimeout && !learner->status->health.is_ready)
      return {Kind::kRemove, *learner->member};
    return {learner->status->health.is_ready ? Kind::kPromote : Kind::kWait, *learner->member};
  }
  if (missing == candidates.end()) return {};
  return {missing->status->phase == MemberPhase::kSpare ? Kind::kAddLearner : Kind::kWait,
          {.store_id = missing->store_id, .key = missing->status->key, .is_learner = true}};
}

}  // namespace alate
