#include "cluster/catalog/restart_barrier.h"

#include <tuple>

namespace alate {
namespace {

bool has_answer(const RestartStatus::Sessions& answers, StoreId store_id, uint64_t session_id) {
  const auto answer = answers.find(store_id);
  return answer != answers.end() && answer->second == session_id;
}

/// The live store that has replaced the disk of `store_id` on the same machine, or null.
const SupervisorStatus* find_successor(StoreId store_id, const PeerRecords& records,
                                       const RestartBarrier::Peers& peers) {
  const auto record = records.find(store_id);
  if (record == records.end() || peers.contains(store_id)) return nullptr;
  for (const auto& [peer_id, peer] : peers) {
    if (peer.address == record->second.address && peer.machine == record->second.machine)
      return &peer;
  }
  return nullptr;
}

}  // namespace

void RestartBarrier::update_barrier(const LocalMemberState& member,
                                    const std::optional<LogState>& own_log, const Peers& peers,
                                    const std::vector<std::string>& silent_addresses) {
  if (is_reached_) return;
  merge_member_list(member.member_list);
  for (const auto& [store_id, peer] : peers) collect_answer(peer);
  std::erase_if(committed_logs_,
                [this](const auto& entry) { return waived_stores_.contains(entry.first); });
  awaited_stores_.clear();
  awaited_addresses_.clear();
  if (committed_logs_.empty() && member_list_.list_required_members().size() == 1)
    await_addresses(silent_addresses);
  const auto logs =
      committed_logs_.empty() ? list_member_logs(member.records, peers) : committed_logs_;
  barrier_.reset();
  may_catch_up_ = false;
  if (!logs || !awaited_addresses_.empty()) return;

  barrier_ = LogPosition{};
  for (const auto& [store_id, log] : *logs) {
    barrier_ = std::max(*barrier_, log.position);
    log_repair_.min_term = std::max(log_repair_.min_term, log.term);
  }
  const LogPosition position = own_log.value_or(LogState{}).position;
  is_reached_ = position >= *barrier_;
  if (std::ranges::count(log_repair_.entries, position, &LogEntry::position) == 0 || is_reached_)
    log_repair_.entries.clear();
  if (is_reached_) return;
  // The only voter would elect itself, and a learner cannot be elected.
  const CatalogMember* const self = member.member_list.find_member(member.key);
  may_catch_up_ = self != nullptr && (self->is_learner || member.member_list.count_voters() > 1);
  const auto can_supply_log = [&](const CatalogMember& other) {
    const auto peer = peers.find(other.store_id);
    return !other.is_learner && peer != peers.end() && may_replicate_with(peer->second);
  };
  if (may_catch_up_ && std::ranges::any_of(member_list_.members, can_supply_log)) return;
  if (find_missing_entries(position, peers)) return;
  for (const auto& [store_id, log] : *logs) {
    if (log.position == *barrier_) awaited_stores_.insert(store_id);
  }
}

void RestartBarrier::await_addresses(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    const StoreId store_id = std::hash<std::string>{}(address);
    if (waived_stores_.contains(store_id)) continue;
    awaited_stores_.insert(store_id);
    awaited_addresses_[store_id] = address;
  }
}

bool RestartBarrier::find_missing_entries(LogPosition position, const Peers& peers) {
  for (const auto& [store_id, peer] : peers) {
    const LogTail& tail = peer.restart.log_tail;
    if (!tail.empty() && tail.front().position == position && tail.back().position >= barrier_)
      log_repair_.entries = tail;
  }
  return !log_repair_.entries.empty();
}

void RestartBarrier::remove_barrier() {
  is_reached_ = true;
  log_repair_ = {};
  awaited_stores_.clear();
  awaited_addresses_.clear();
}

bool RestartBarrier::may_replicate_with(const SupervisorStatus& peer) const {
  return is_reached_ || (barrier_ && peer.restart.log.position >= *barrier_);
}

void RestartBarrier::collect_answer(const SupervisorStatus& peer) {
  const RestartStatus& restart = peer.restart;
  const StoreId peer_id = peer.identity.store_id;
  merge_member_list(peer.member_list);
  waive_stores(restart.waived_stores);
  if (committed_logs_.empty() && has_answer(restart.commit_answers, store_id_, session_id_))
    committed_logs_[peer_id] = {.position = restart.log.position};
  if (!has_answer(restart.stop_answers, store_id_, session_id_)) return;
  const bool has_log = restart.log != LogState{};
  if (!has_log) stores_with_logs_.erase(peer_id);
  if (has_log && !stores_with_logs_.insert(peer_id).second) return;  // Its etcd may run again.
  // A store that has lost its replica still knows that its list of members was committed.
  LogState& log = stopped_logs_[peer_id];
  log = {std::max(log.term, restart.log.term),
         std::max(restart.log.position,
                  LogPosition{peer.member_list.term, peer.member_list.log_index})};
}

void RestartBarrier::merge_member_list(const MemberList& member_list) {
  const auto order = std::tie(member_list.term, member_list.log_index) <=>
                     std::tie(member_list_.term, member_list_.log_index);
  if (order > 0) member_list_ = member_list;
  if (order != 0) return;
  // Up to 0.3.0, a list had no index.
  member_list_.removed_store_id =
      std::max(member_list_.removed_store_id, member_list.removed_store_id);
  for (const CatalogMember& member : member_list.members) {
    if (!member_list_.has_store(member.store_id)) member_list_.members.push_back(member);
  }
}

std::optional<std::map<StoreId, LogState>> RestartBarrier::list_member_logs(
    const PeerRecords& records, const Peers& peers) {
  std::map<StoreId, LogState> logs;
  std::set<MemberKey> waived_keys;
  bool is_complete = true;
  for (const CatalogMember& member : member_list_.list_required_members()) {
    if (member.store_id == store_id_) continue;
    if (waived_stores_.contains(member.store_id) && has_voter_majority()) {
      waived_keys.insert(member.key);
      continue;
    }
    const SupervisorStatus* const successor = find_successor(member.store_id, records, peers);
    const auto log =
        stopped_logs_.find(successor != nullptr ? successor->identity.store_id : member.store_id);
    if (log != stopped_logs_.end()) {
      logs.insert(*log);
      continue;
    }
    is_complete = false;
    if (successor == nullptr && !peers.contains(member.store_id))
      awaited_stores_.insert(member.store_id);
  }
  if (!is_complete) return std::nullopt;
  waived_keys_ = std::move(waived_keys);
  return logs;
}

bool RestartBarrier::has_voter_majority() const {
  const size_t voter_count = std::ranges::count_if(member_list_.members, [this](const auto& voter) {
    return !voter.is_learner && !waived_stores_.contains(voter.store_id);
  });
  return 2 * voter_count > member_list_.count_voters();
}

}  // namespace alate
