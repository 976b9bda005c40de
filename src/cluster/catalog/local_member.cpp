#include "cluster/catalog/local_member.h"

#include <tuple>
#include <utility>

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Gives peers that would recognize an old disk the time to redial.
constexpr Duration kRecognitionDelay = 500ms;
/// An empty store may replace a member, whose peers dial its address at least every 2 s.
constexpr Duration kBootstrapDelay = 2500ms;
/// Until then, an empty store takes a cluster id only from its join addresses.
constexpr Duration kJoinPriorityDelay = 1s;
/// How long the start of an empty store waits for a cluster id.
constexpr Duration kDiscoveryTimeout = kBootstrapDelay + 500ms;
constexpr Duration kRestartDelay = 1s;
constexpr Duration kProgressInterval = 500ms;
constexpr size_t kMaxRunCount = 16;
constexpr size_t kMaxRecordCount = 32;

}  // namespace

bool is_old_disk(const std::vector<MemberRun>& runs, const MemberRun& recorded_run) {
  const auto run = std::ranges::find(runs, recorded_run.run_id, &MemberRun::run_id);
  if (run != runs.end()) return run->progress < recorded_run.progress;
  if (recorded_run == MemberRun{}) return false;  // The store was never a member.
  return runs.empty() || recorded_run.start_count >= runs.front().start_count;
}

LocalMember::LocalMember(LocalMemberOptions options, const SupervisorState& state, Instant now)
    : options_(std::move(options)),
      state_(state),
      saved_state_(state),
      session_id_(options_.generate_random()),
      candidate_key_(options_.generate_random()),
      phase_(state.member.key != 0 ? MemberPhase::kWaiting : MemberPhase::kSpare),
      is_verified_(state.member.stop_digest != 0),
      earliest_start_time_(now + kRecognitionDelay) {
  if (state.member.stop_digest != 0) cleanly_stopped_run_ = state.member.runs.back();
}

void LocalMember::handle_peer_status(const SupervisorStatus& status,
                                     const std::string& dialed_address, Instant now) {
  StoreIdentity& identity = state_.identity;
  const StoreId peer_id = status.identity.store_id;
  if (!dialed_address.empty()) identities_by_address_[dialed_address] = status.identity;
  if (status.identity.cluster_id != 0) forget_former_address(dialed_address);
  if (peer_id == identity.store_id || status.identity.cluster_id == 0) return;
  if (!identity.get_lineage().accepts_cluster(status.identity.get_lineage())) return;
  if (identity.cluster_id == 0) {
    if (dialed_address.empty() && !may_join_dialing_peer(status, now)) return;
    identity.cluster_id = status.identity.cluster_id;
    identity.previous_cluster_id = status.identity.previous_cluster_id;
    identity.earlier_cluster_ids = status.identity.earlier_cluster_ids;
  }

  const auto [entry, is_first_contact] = contacts_.try_emplace(peer_id);
  Contact& contact = entry->second;
  if (contact.session_id == status.session_id && contact.sequence > status.sequence) return;
  contact = {status.session_id, status.sequence, now};

  if (const auto own = status.records.find(identity.store_id); own != status.records.end())
    check_own_record(own->second.last_run);
  const auto record = state_.member.records.find(peer_id);
  if (record == state_.member.records.end() || !is_old_disk(status.runs, record->second.last_run)) {
    merge_records(status);
  } else if (status.phase == MemberPhase::kRunning) {
    return handle_peer_disconnected(peer_id);  // It retires once it has read this store's status.
  }
  peers_[peer_id] = status;
  if (is_first_contact && status.health.is_serving && !is_trusted_) end_run();
}

void LocalMember::handle_peer_disconnected(StoreId store_id) { peers_.erase(store_id); }

void LocalMember::merge_records(const SupervisorStatus& status) {
  PeerRecords& records = state_.member.records;
  for (const auto& [store_id, record] : status.records) {
    if (store_id == state_.identity.store_id) continue;
    const MemberRun& known_run = records[store_id].last_run;
    if (std::tie(known_run.start_count, known_run.progress) <
        std::tie(record.last_run.start_count, record.last_run.progress)) {
      records[store_id] = record;
    }
    if (status.health.is_leader && record.address.empty()) forget_address(store_id);
  }
  if (!status.runs.empty()) {
    records[status.identity.store_id] = {status.machine, status.address, status.runs.back(),
                                         status.is_inactive};
  }

  std::erase_if(records, [&](const auto& entry) {
    return records.size() > kMaxRecordCount && !state_.member.member_list.has_store(entry.first);
  });
}

void LocalMember::forget_former_address(const std::string& address) {
  std::erase_if(state_.member.former_addresses,
                [&](const auto& entry) { return entry.second == address; });
}

void LocalMember::forget_address(StoreId store_id) {
  state_.member.former_addresses.erase(store_id);
  if (state_.member.member_list.removed_store_id == store_id)
    state_.member.member_list.removed_store_id = 0;
  if (store_id == state_.identity.store_id || peers_.contains(store_id) ||
      state_.member.member_list.has_store(store_id)) {
    return;
  }
  // A store that was never a member gets a record too, for may_join_dialing_peer().
  PeerRecords& records = state_.member.records;
  if (records.contains(store_id) || records.size() < kMaxRecordCount / 2)
    records[store_id].address.clear();
}

void LocalMember::check_own_record(const MemberRun& recorded_run) {
  LocalMemberState& member = state_.member;
  max_recorded_start_count_ = std::max(max_recorded_start_count_, recorded_run.start_count);
  is_trusted_ |= recorded_run == cleanly_stopped_run_;
  if (member.is_damaged || !is_old_disk(member.runs, recorded_run)) return;
  member.is_damaged = true;
  member.member_list.term = 0;  // It may have elected itself since the disk was copied.
  end_run();
}

void LocalMember::handle_etcd_health(const EtcdHealth& health, uint64_t log_index,
                                     const MemberList& member_list, Instant now) {
  if (!should_run_etcd()) return;
  LocalMemberState& member = state_.member;
  health_ = health;
  if (!health.is_ready) return;
  member.has_log = true;
  if (!is_verified_) health_.is_serving = health_.is_leader = false;
  is_trusted_ |= health_.is_serving;
  if (health_.is_leader)
    member.member_list = {member_list.term, member_list.members, find_removed_store(member_list)};
  if (const std::pair position(health.term, log_index);
      position != recorded_position_ && now >= next_progress_time_) {
    recorded_position_ = position;
    next_progress_time_ = now + kProgressInterval;
    ++member.runs.back().progress;
  }
}

StoreId LocalMember::find_removed_store(const MemberList& new_list) const {
  const auto is_on_other_machine = [this](StoreId store_id) {
    const auto record = state_.member.records.find(store_id);
    return record != state_.member.records.end() && record->second.machine != options_.machine;
  };
  if (std::ranges::any_of(new_list.members, is_on_other_machine, &CatalogMember::store_id))
    return 0;
  const MemberList& old_list = state_.member.member_list;
  for (const CatalogMember& member : old_list.members) {
    if (is_on_other_machine(member.store_id)) return member.store_id;
  }
  return is_on_other_machine(old_list.removed_store_id) ? old_list.removed_store_id : 0;
}

void LocalMember::handle_etcd_failure(Instant now) {
  end_run();
  is_trusted_ = is_verified_ = false;
  cleanly_stopped_run_.reset();
  earliest_start_time_ = now + kRestartDelay;
}

void LocalMember::handle_verification(bool is_intact) {
  // After a clean start the member is given up only if the other voters can continue without it.
  if (!is_intact && (!is_verified_ || state_.member.member_list.count_voters() > 2)) {
    state_.member.is_damaged = true;
    return end_run();
  }
  is_verified_ = true;
}

void LocalMember::handle_clean_stop(uint64_t digest) {
  end_run();
  state_.member.stop_digest = digest;
  ++state_.member.runs.back().progress;
}

void LocalMember::update_state(Instant now) {
  std::erase_if(peers_, [&](const auto& entry) {
    return now - contacts_[entry.first].time > kPeerStatusTimeout;
  });
  if (may_bootstrap(now)) bootstrap_cluster();
  if (const SupervisorStatus* leader = find_leader()) apply_member_list(leader->member_list);
  if (phase_ == MemberPhase::kSpare || phase_ == MemberPhase::kRunning) return;

  const bool has_quorum = have_peers_quorum();
  const bool may_be_old = state_.member.is_copy && (has_quorum || !has_met_all_members());
  if (state_.member.is_damaged || may_be_old || (has_quorum && !is_trusted_)) {
    phase_ = MemberPhase::kRetired;
  } else if (has_quorum || now >= earliest_start_time_) {
    start_run();
  }
}

// A cluster also dials the address of a former member that was reset in order to join another.
bool LocalMember::may_join_dialing_peer(const SupervisorStatus& peer, Instant now) const {
  if (state_.identity.previous_cluster_id != 0) return true;
  // The peer has decommissioned the former store, and dials only because of its join addresses.
  const auto former = peer.records.find(options_.former_store_id);
  if (former != peer.records.end() && former->second.address.empty()) return false;
  const auto is_own_address = [this](const auto& entry) { return entry.second == state_.identity; };
  return now >= earliest_start_time_ + kJoinPriorityDelay &&
         std::ranges::any_of(identities_by_address_, is_own_address);
}

bool LocalMember::has_met_all_members() const {
  return std::ranges::all_of(state_.member.member_list.members, [this](const CatalogMember& other) {
    return other.store_id == state_.identity.store_id || contacts_.contains(other.store_id);
  });
}

bool LocalMember::may_bootstrap(Instant now) const {
  const auto is_empty = [](const StoreIdentity& identity) {
    return identity.cluster_id == 0 && identity.previous_cluster_id == 0;
  };
  if (!is_empty(state_.identity)) return false;
  const auto is_known_empty = [&](const std::string& address) {
    const auto entry = identities_by_address_.find(address);
    return entry != identities_by_address_.end() && is_empty(entry->second);
  };
  const std::vector<std::string>& addresses = options_.join_addresses;
  if (addresses.empty()) return true;
  return now >= earliest_start_time_ + kBootstrapDelay &&
         std::ranges::all_of(addresses, is_known_empty) &&
         identities_by_address_.at(addresses.front()) == state_.identity;
}

void LocalMember::bootstrap_cluster() {
  state_.identity.cluster_id = options_.generate_random();
  apply_member_list({.members = {{.store_id = state_.identity.store_id, .key = candidate_key_}}});
}

void LocalMember::apply_member_list(const MemberList& member_list) {
  LocalMemberState& member = state_.member;
  member.member_list = member_list;
  if (member_list.find_member(member.key) != nullptr) return;

  end_run();
  phase_ = MemberPhase::kSpare;
  member.key = 0;
  member.has_log = member.is_copy = false;
  member.stop_digest = 0;
  // A history that starts after every recorded run is not old.
  if (std::exchange(member.is_damaged, false)) {
    const uint64_t own_count = member.runs.empty() ? 0 : member.runs.back().start_count;
    member.runs = {
        {std::max(own_count, max_recorded_start_count_) + 1, options_.generate_random()}};
  }
  if (member_list.find_member(candidate_key_) == nullptr) return;
  member.key = std::exchange(candidate_key_, options_.generate_random());
  is_trusted_ = is_verified_ = true;
  start_run();
}

void LocalMember::start_run() {
  std::vector<MemberRun>& runs = state_.member.runs;
  runs.push_back({runs.empty() ? 1 : runs.back().start_count + 1, options_.generate_random()});
  if (runs.size() > kMaxRunCount) runs.erase(runs.begin());
  state_.member.stop_digest = 0;
  state_.member.is_copy = false;
  state_.member.address = options_.address;
  phase_ = MemberPhase::kRunning;
}

void LocalMember::end_run() {
  if (phase_ == MemberPhase::kRunning) phase_ = MemberPhase::kWaiting;
  health_ = {};
}

bool LocalMember::should_run_etcd() const {
  const std::vector<MemberRun>& saved_runs = saved_state_.member.runs;
  return phase_ == MemberPhase::kRunning && !saved_runs.empty() &&
         saved_runs.back().run_id == state_.member.runs.back().run_id;
}

bool LocalMember::should_delete_etcd_files() const {
  if (phase_ != MemberPhase::kSpare || saved_state_.member.key != 0 || is_joining_) return false;
  const SupervisorStatus* const leader = find_leader();
  return leader != nullptr &&
         std::ranges::count(leader->settled_tokens, make_status().get_token()) != 0;
}

bool LocalMember::may_replicate_with(StoreId store_id) const {
  const auto peer = peers_.find(store_id);
  const auto record = saved_state_.member.records.find(store_id);
  return should_run_etcd() && peer != peers_.end() && peer->second.phase == MemberPhase::kRunning &&
         !peer->second.runs.empty() && record != saved_state_.member.records.end() &&
         record->second.last_run.run_id == peer->second.runs.back().run_id;
}

SupervisorStatus LocalMember::make_status() const {
  const bool is_run_unsaved = phase_ == MemberPhase::kRunning && !should_run_etcd();
  return {.identity = saved_state_.identity,
          .session_id = session_id_,
          .machine = options_.machine,
          .address = options_.address,
          .key = phase_ == MemberPhase::kSpare ? candidate_key_ : state_.member.key,
          .phase = is_run_unsaved ? MemberPhase::kWaiting : phase_,
          .is_draining = is_draining_,
          .is_joining = is_joining_,
          // Until `has_log` is durable a restart discards the log, so nothing may depend on it.
          .health = saved_state_.member.has_log ? health_ : EtcdHealth{},
          .runs = saved_state_.member.runs,
          .member_list = state_.member.member_list,
          .records = state_.member.records,
          .is_inactive = is_inactive_};
}

bool LocalMember::is_settled(const SupervisorStatus& own_status, Instant now) const {
  if (const SupervisorStatus* leader = own_status.health.is_leader ? &own_status : find_leader()) {
    return own_status.is_healthy() &&
           std::ranges::count(leader->settled_tokens, own_status.get_token()) != 0;
  }
  if (state_.identity.cluster_id == 0) return now >= earliest_start_time_ + kDiscoveryTimeout;
  if (own_status.phase == MemberPhase::kWaiting) return false;  // Its start is not yet synced.
  return now >= earliest_start_time_ && !have_peers_quorum() && !can_elect_leader(own_status);
}

bool LocalMember::can_elect_leader(const SupervisorStatus& own_status) const {
  std::vector<const SupervisorStatus*> stores = {&own_status};
  for (const auto& [store_id, peer] : peers_) stores.push_back(&peer);
  const MemberList& latest_list =
      std::ranges::max(stores, {}, [](const SupervisorStatus* store) {
        return std::pair(store->member_list.term, store->member_list.count_voters());
      })->member_list;
  const size_t vote_count = std::ranges::count_if(stores, [&](const SupervisorStatus* store) {
    const CatalogMember* const member = latest_list.find_member(store->key);
    return member != nullptr && !member->is_learner && store->phase != MemberPhase::kRetired;
  });
  return 2 * vote_count > latest_list.count_voters();
}

const SupervisorStatus* LocalMember::find_leader() const {
  const SupervisorStatus* leader = nullptr;
  uint64_t min_term = state_.member.member_list.term;
  for (const auto& [store_id, peer] : peers_) {
    if (!peer.health.is_leader || peer.member_list.term < min_term) continue;
    leader = &peer;
    min_term = peer.member_list.term;
  }
  return leader;
}

bool LocalMember::have_peers_quorum() const {
  return std::ranges::any_of(peers_,
                             [](const auto& entry) { return entry.second.health.is_serving; });
}

}  // namespace alate
