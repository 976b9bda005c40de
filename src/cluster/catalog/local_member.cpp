#include "cluster/catalog/local_member.h"

#include <tuple>
#include <utility>

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A disk from before the other members joined names none to wait for. Those that are not at a join
/// address get this time to dial.
constexpr Duration kRecognitionDelay = 500ms;
/// An empty store may replace a member, whose peers dial its address at least every 2 s.
constexpr Duration kBootstrapDelay = 2500ms;
/// Until then, an empty store takes a cluster id only from its join addresses.
constexpr Duration kJoinPriorityDelay = 1s;
/// How long the start of a store that knows no other member waits for its join addresses.
constexpr Duration kDiscoveryTimeout = kBootstrapDelay + 500ms;
constexpr Duration kRestartDelay = 1s;
/// Running voters get this time to elect a leader, before they stop etcd for a restarted peer.
constexpr Duration kElectionTimeout = 5s;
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
      barrier_(state.identity.store_id, session_id_),
      is_trusted_(state.member.stop_digest != 0),
      is_verified_(is_trusted_),
      earliest_start_time_(now + kRecognitionDelay) {}

void LocalMember::handle_peer_status(const SupervisorStatus& status,
                                     const std::string& dialed_address, Instant now) {
  StoreIdentity& identity = state_.identity;
  const StoreId peer_id = status.identity.store_id;
  if (!dialed_address.empty()) identities_by_address_[dialed_address] = status.identity;
  if (status.awaits_recovery) stores_awaiting_recovery_.insert(peer_id);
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

  if (status.decommissioned_stores.contains(identity.store_id)) record_decommission();
  if (const auto own = status.records.find(identity.store_id); own != status.records.end())
    check_own_record(own->second.last_run);
  const auto record = state_.member.records.find(peer_id);
  if (record == state_.member.records.end() || !is_old_disk(status.runs, record->second.last_run)) {
    merge_records(status);
    merge_waived_keys(status.waived_keys);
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

// The log of a waived member may have committed entries that the others have since replaced.
void LocalMember::merge_waived_keys(const std::set<MemberKey>& keys) {
  LocalMemberState& member = state_.member;
  member.waived_keys.insert(keys.begin(), keys.end());
  std::erase_if(member.waived_keys,
                [&](MemberKey key) { return member.member_list.find_member(key) == nullptr; });
  if (!keys.contains(member.key) || std::exchange(has_seen_own_waiver_, true)) return;
  is_trusted_ = false;
  end_run();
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
  log_ = {std::max(log_.value_or(LogState{}).term, health.term),
          std::max(log_.value_or(LogState{}).position, LogPosition{health.term, log_index})};
  if (health_.is_leader) {
    MemberList new_list{member_list.term, member_list.members, find_removed_store(member_list),
                        member.member_list.log_index};
    if (new_list != member.member_list || new_list.log_index == 0) new_list.log_index = log_index;
    member.member_list = std::move(new_list);
  }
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

void LocalMember::handle_commit(const RestartStatus::Sessions& sessions) {
  if (!health_.is_serving) return;
  for (const auto& [store_id, session_id] : sessions) commit_answers_[store_id] = session_id;
}

bool LocalMember::has_usable_log() const {
  return state_.member.has_log && !state_.member.is_damaged;
}

std::vector<std::string> LocalMember::list_silent_join_addresses() const {
  std::vector<std::string> addresses = options_.join_addresses;
  std::erase_if(addresses, [this](const std::string& address) {
    return address == options_.address || identities_by_address_.contains(address);
  });
  return addresses;
}

std::vector<std::string> LocalMember::list_awaited_addresses() const {
  std::vector<std::string> addresses = list_silent_join_addresses();
  const auto names_other_store = [this](const std::string& address) {
    const auto entry = identities_by_address_.find(address);
    return entry != identities_by_address_.end() &&
           entry->second.store_id != state_.identity.store_id;
  };
  if (options_.may_have_unlisted_members && addresses.empty() &&
      std::ranges::none_of(options_.join_addresses, names_other_store))
    addresses.emplace_back(kUnlistedMachinesLabel);
  return addresses;
}

bool LocalMember::should_read_log(Instant now) const {
  return phase_ != MemberPhase::kRunning && has_usable_log() &&
         (!is_log_read_ || (!log_ && now >= next_log_read_time_));
}

void LocalMember::handle_log_read(const std::optional<LogState>& log, LogTail tail, Instant now) {
  if (phase_ == MemberPhase::kRunning) return;
  log_ = log;
  log_tail_ = std::move(tail);
  is_log_read_ = true;
  next_log_read_time_ = now + kRestartDelay;
}

void LocalMember::handle_etcd_failure(Instant now) {
  end_run();
  is_trusted_ = is_verified_ = false;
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
  if (peer_quorum_time_ && now - *peer_quorum_time_ > kPeerStatusTimeout / 2)
    reconnection_deadline_ = now + kDiscoveryTimeout;
  peer_quorum_time_ = have_peers_quorum() ? std::optional(now) : std::nullopt;
  if (may_bootstrap(now)) bootstrap_cluster();
  if (const SupervisorStatus* leader = find_leader()) apply_member_list(leader->member_list);
  if (!has_usable_log()) log_.reset();
  answer_restarted_peers(now);
  if (phase_ == MemberPhase::kSpare) return;
  barrier_.waive_stores(waived_stores_);
  const bool is_log_known = phase_ == MemberPhase::kRunning || is_log_read_ || !has_usable_log();
  if (should_run_etcd() && log_ && !log_repair_.entries.empty())
    log_->position = std::max(log_->position, log_repair_.entries.back().position);
  if (is_log_known) barrier_.update_barrier(state_.member, log_, peers_, list_awaited_addresses());
  merge_waived_keys(barrier_.get_waived_keys());
  if (phase_ == MemberPhase::kRunning) {
    const LogRepair& repair = barrier_.get_log_repair();
    if (repair.min_term > log_repair_.min_term ||
        repair.entries.size() > log_repair_.entries.size())
      end_run();
    return;
  }

  const bool has_quorum = have_peers_quorum();
  // A member without a log could not record the votes that it may have cast under its key.
  const bool lacks_log = !state_.member.has_log && state_.member.member_list.members.size() > 1;
  if (state_.member.is_damaged || lacks_log || (has_quorum && !is_trusted_)) {
    phase_ = MemberPhase::kRetired;
  } else if (is_log_known && barrier_.may_start_etcd() &&
             (has_quorum || now >= earliest_start_time_)) {
    quorum_time_ = now;
    start_run();
  } else {
    phase_ = MemberPhase::kWaiting;
  }
}

RestartStatus::Sessions LocalMember::list_unanswered_sessions(
    const RestartStatus::Sessions& answers) const {
  RestartStatus::Sessions sessions;
  for (const auto& [store_id, peer] : peers_) {
    const auto answer = answers.find(store_id);
    if (peer.restart.needs_answers &&
        (answer == answers.end() || answer->second != peer.session_id))
      sessions[store_id] = peer.session_id;
  }
  return sessions;
}

LogTail LocalMember::select_log_tail() const {
  for (const auto& [store_id, peer] : peers_) {
    if (!peer.restart.awaited_stores.contains(state_.identity.store_id)) continue;
    const auto entry = std::ranges::find(log_tail_, peer.restart.log.position, &LogEntry::position);
    if (entry != log_tail_.end()) return {entry, log_tail_.end()};
  }
  return {};
}

// A running etcd may hold a vote or an acknowledgement of the peer that its disk does not show yet.
void LocalMember::answer_restarted_peers(Instant now) {
  const RestartStatus::Sessions sessions = list_unanswered_sessions(stop_answers_);
  if (phase_ != MemberPhase::kRunning) {
    if (has_usable_log() && !is_log_read_) return;
    for (const auto& [store_id, session_id] : sessions) stop_answers_[store_id] = session_id;
    return;
  }
  if (health_.is_serving || have_peers_quorum()) {
    quorum_time_ = now;
    log_tail_ = {};
    return;
  }
  if (sessions.empty()) return;
  const MemberList& member_list = state_.member.member_list;
  const size_t running_count = std::ranges::count_if(member_list.members, [&](const auto& voter) {
    const auto peer = peers_.find(voter.store_id);
    return !voter.is_learner &&
           (voter.key == state_.member.key ||
            (peer != peers_.end() && peer->second.phase == MemberPhase::kRunning));
  });
  if (2 * running_count <= member_list.count_voters() || now >= quorum_time_ + kElectionTimeout)
    end_run();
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

bool LocalMember::may_bootstrap(Instant now) const {
  const auto is_empty = [](const StoreIdentity& identity) {
    return identity.cluster_id == 0 && identity.previous_cluster_id == 0;
  };
  if (!is_empty(state_.identity)) return false;
  const auto is_known_empty = [&](const std::string& address) {
    const auto entry = identities_by_address_.find(address);
    return entry != identities_by_address_.end() && is_empty(entry->second) &&
           !stores_awaiting_recovery_.contains(entry->second.store_id);
  };
  const std::vector<std::string>& addresses = options_.join_addresses;
  if (addresses.empty()) return true;
  return !options_.awaits_recovery && now >= earliest_start_time_ + kBootstrapDelay &&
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
  member.has_log = false;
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
  has_seen_own_waiver_ = false;
  barrier_.remove_barrier();
  start_run();
}

void LocalMember::start_run() {
  std::vector<MemberRun>& runs = state_.member.runs;
  runs.push_back({runs.empty() ? 1 : runs.back().start_count + 1, options_.generate_random()});
  if (runs.size() > kMaxRunCount) runs.erase(runs.begin());
  state_.member.stop_digest = 0;
  state_.member.address = options_.address;
  phase_ = MemberPhase::kRunning;
  is_log_read_ = false;
  log_repair_ = barrier_.get_log_repair();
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
         record->second.last_run.run_id == peer->second.runs.back().run_id &&
         barrier_.may_replicate_with(peer->second);
}

SupervisorStatus LocalMember::make_status() const {
  const bool is_run_unsaved = phase_ == MemberPhase::kRunning && !should_run_etcd();
  // The first member of a cluster starts without a log.
  const bool is_waiting = has_usable_log() || phase_ == MemberPhase::kWaiting;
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
          .is_member_list_saved = state_.member.member_list == saved_state_.member.member_list,
          .records = state_.member.records,
          .waived_keys = state_.member.waived_keys,
          .restart = {.needs_answers = has_usable_log() && !barrier_.is_reached(),
                      .log = log_.value_or(LogState{}),
                      .stop_answers = stop_answers_,
                      .commit_answers = commit_answers_,
                      .awaited_stores =
                          is_waiting ? barrier_.get_awaited_stores() : std::set<StoreId>{},
                      .awaited_addresses = barrier_.get_awaited_addresses(),
                      .log_tail = select_log_tail(),
                      .waived_stores = waived_stores_},
          .is_inactive = is_inactive_,
          .awaits_recovery = options_.awaits_recovery && state_.identity.cluster_id == 0};
}

bool LocalMember::is_settled(const SupervisorStatus& own_status, Instant now) const {
  if (const SupervisorStatus* leader = own_status.health.is_leader ? &own_status : find_leader()) {
    return own_status.is_healthy() &&
           std::ranges::count(leader->settled_tokens, own_status.get_token()) != 0;
  }
  const bool may_discover_peers = now < earliest_start_time_ + kDiscoveryTimeout;
  if (state_.identity.cluster_id == 0) return !may_discover_peers;
  // Like an empty store, the only member of its list learns of any others from its join addresses.
  if (may_discover_peers && own_status.member_list.members.size() == 1 &&
      !list_silent_join_addresses().empty())
    return false;
  // Its start is not yet synced, or the answers that it needs are on their way.
  if (own_status.phase == MemberPhase::kWaiting && own_status.restart.awaited_stores.empty())
    return false;
  return now >= std::max(earliest_start_time_, reconnection_deadline_) && !have_peers_quorum() &&
         !can_elect_leader(own_status);
}

bool LocalMember::can_elect_leader(const SupervisorStatus& own_status) const {
  std::vector<const SupervisorStatus*> stores = {&own_status};
  for (const auto& [store_id, peer] : peers_) stores.push_back(&peer);
  const MemberList& latest_list =
      std::ranges::max(stores, {}, [](const SupervisorStatus* store) {
        return std::pair(store->member_list.term, store->member_list.count_voters());
      })->member_list;
  // The status of a peer may be from before it met a store that has just started.
  const auto is_live = [&](StoreId store_id) {
    return !own_status.restart.awaited_stores.contains(store_id) &&
           (store_id == state_.identity.store_id || peers_.contains(store_id));
  };
  const size_t vote_count = std::ranges::count_if(stores, [&](const SupervisorStatus* store) {
    const CatalogMember* const member = latest_list.find_member(store->key);
    return member != nullptr && !member->is_learner && store->phase != MemberPhase::kRetired &&
           std::ranges::all_of(store->restart.awaited_stores, is_live);
  });
  return 2 * vote_count > latest_list.count_voters();
}

bool LocalMember::may_promote_learner(MemberKey key) const {
  const MemberList& member_list = state_.member.member_list;
  const auto has_saved_learner = [&](const CatalogMember& voter) {
    if (voter.is_learner) return false;
    if (voter.key == state_.member.key)
      return saved_state_.member.member_list.find_member(key) != nullptr;
    const auto peer = peers_.find(voter.store_id);
    return peer != peers_.end() && peer->second.is_member_list_saved &&
           peer->second.member_list.find_member(key) != nullptr;
  };
  const size_t voter_count = std::ranges::count_if(member_list.members, has_saved_learner);
  return 2 * voter_count > member_list.count_voters();
}

std::set<StoreId> LocalMember::list_awaited_stores() const {
  if (health_.is_serving || have_peers_quorum()) return {};
  std::set<StoreId> store_ids = make_status().restart.awaited_stores;
  for (const auto& [store_id, peer] : peers_)
    store_ids.insert(peer.restart.awaited_stores.begin(), peer.restart.awaited_stores.end());
  return store_ids;
}

std::string LocalMember::find_awaited_address(StoreId store_id) const {
  std::map<StoreId, std::string> addresses = barrier_.get_awaited_addresses();
  for (const auto& [peer_id, peer] : peers_)
    addresses.insert(peer.restart.awaited_addresses.begin(), peer.restart.awaited_addresses.end());
  return addresses[store_id];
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
