#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "cluster/catalog/restart_barrier.h"

namespace alate {

struct LocalMemberOptions {
  std::string machine;
  std::string address;
  std::vector<std::string> join_addresses;
  std::function<uint64_t()> generate_random;  ///< Never returns zero.
  StoreId former_store_id = 0;                ///< That of the same directory before it was reset.
  /// The store was reset while it belonged to a cluster, which may be restored on another machine.
  bool awaits_recovery = false;
  /// Machines that the disk does not list may have joined since it was written.
  bool may_have_unlisted_members = false;
};

/// Decides which cluster a store belongs to, and when its etcd may run and with whom. It does no
/// I/O: after any input, its owner calls update_state() and then makes the world match the getters.
///
/// 1. An empty store bootstraps only if it has no join address, or if it is the first one and every
///    other one has reported no cluster id, and no member has dialed it for some seconds. None of
///    those stores may await a recovery. A store never changes its cluster id.
/// 2. A run is durable on its store before etcd starts, and on a peer before that peer exchanges
///    Raft messages with it. So a disk that lacks a run or progress that a peer recorded is old.
/// 3. A disk that is known to be old or corrupt never runs etcd again under the same key.
/// 4. A member that meets a quorum of others after a crash, or after they resumed without it,
///    retires.
/// 5. etcd's files are deleted only after a leader has confirmed the member's removal. Until then,
///    a retired member that is not damaged resumes if the others lose their quorum.
/// 6. Until its log has reached its RestartBarrier, a member replicates only with peers whose log
///    has. Without a quorum, it stops etcd once for each peer that needs to know its log.
/// 7. After a crash, a member serves only once the checksums of all its records have matched.
class LocalMember {
 public:
  /// `state` is what the disk holds.
  LocalMember(LocalMemberOptions options, const SupervisorState& state, Instant now);

  /// `dialed_address` is empty if the peer opened the connection.
  void handle_peer_status(const SupervisorStatus& status, const std::string& dialed_address,
                          Instant now);
  void handle_peer_disconnected(StoreId store_id);
  /// `member_list` is used only if `health.is_leader`.
  void handle_etcd_health(const EtcdHealth& health, uint64_t log_index,
                          const MemberList& member_list, Instant now);
  /// The local etcd has applied an entry that it proposed after list_uncommitted_sessions()
  /// returned `sessions`. handle_etcd_health() has reported that entry.
  void handle_commit(const RestartStatus::Sessions& sessions);
  /// `log` is empty if etcd's files are unreadable.
  void handle_log_read(const std::optional<LogState>& log, LogTail tail, Instant now);
  /// etcd has exited, or must do so because it returned a corrupt record.
  void handle_etcd_failure(Instant now);
  /// The owner has read every record from the local etcd.
  void handle_verification(bool is_intact);
  /// The owner has stopped etcd for good, and synced its files, which have `digest`.
  void handle_clean_stop(uint64_t digest);
  /// For a decommissioned store, whose machine may now start another cluster. The address stays
  /// while the store is live or a member.
  void forget_address(StoreId store_id);
  void record_decommission() { state_.member.is_decommissioned = true; }
  /// The store at `address` has a cluster id, so it cannot bootstrap a cluster.
  void forget_former_address(const std::string& address);
  void handle_state_saved(const SupervisorState& state) { saved_state_ = state; }
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  void set_joining(bool is_joining) { is_joining_ = is_joining; }
  void set_inactive(bool is_inactive) { is_inactive_ = is_inactive; }
  /// The stores that a running `alate cluster resume` names.
  void set_waived_stores(std::set<StoreId> store_ids) { waived_stores_ = std::move(store_ids); }

  void update_state(Instant now);

  /// The owner saves it whenever it differs from get_saved_state().
  const SupervisorState& get_state() const { return state_; }
  const SupervisorState& get_saved_state() const { return saved_state_; }
  bool should_run_etcd() const;
  /// Whether the owner must read the log of the stopped etcd, and call handle_log_read().
  bool should_read_log(Instant now) const;
  /// Before it reports a new run as saved, the owner applies this to etcd's log.
  const LogRepair& get_log_repair() const { return log_repair_; }
  /// The restarted peers for which the owner must commit an entry, if its etcd serves.
  RestartStatus::Sessions list_uncommitted_sessions() const {
    return list_unanswered_sessions(commit_answers_);
  }
  /// Whether a majority of the voters would wait for the learner `key` after a restart.
  bool may_promote_learner(MemberKey key) const;
  /// The stores for which this one or a live peer waits. Empty if there is a quorum.
  std::set<StoreId> list_awaited_stores() const;
  /// The join address by which alone an awaited store is known, or else an empty string.
  std::string find_awaited_address(StoreId store_id) const;
  /// Whether the current run follows a clean stop, is the member's first, or has served.
  bool is_trusted() const { return is_trusted_; }
  /// If false, the member does not serve until handle_verification().
  bool is_verified() const { return is_verified_; }
  /// Whether the leader has removed this store, and has complete members without it.
  bool should_delete_etcd_files() const;
  /// Whether etcd may exchange Raft messages with that of `store_id`.
  bool may_replicate_with(StoreId store_id) const;

  /// Without `sequence` and `settled_tokens`.
  SupervisorStatus make_status() const;
  const std::map<StoreId, SupervisorStatus>& get_live_peers() const { return peers_; }
  bool have_peers_quorum() const;
  /// See CatalogStatus::is_settled. `own_status` is the published one.
  bool is_settled(const SupervisorStatus& own_status, Instant now) const;

 private:
  /// The live peer that leads, or null.
  const SupervisorStatus* find_leader() const;
  bool can_elect_leader(const SupervisorStatus& own_status) const;
  /// The MemberList::removed_store_id of `new_list`, which follows the current list.
  StoreId find_removed_store(const MemberList& new_list) const;
  void merge_records(const SupervisorStatus& status);
  void check_own_record(const MemberRun& recorded_run);
  bool may_join_dialing_peer(const SupervisorStatus& peer, Instant now) const;
  bool has_usable_log() const;
  std::vector<std::string> list_silent_join_addresses() const;
  /// Those that the barrier needs if its newest list names only this store.
  std::vector<std::string> list_awaited_addresses() const;
  RestartStatus::Sessions list_unanswered_sessions(const RestartStatus::Sessions& answers) const;
  LogTail select_log_tail() const;
  void answer_restarted_peers(Instant now);
  void merge_waived_keys(const std::set<MemberKey>& keys);
  bool may_bootstrap(Instant now) const;
  void bootstrap_cluster();
  void apply_member_list(const MemberList& member_list);
  void start_run();
  void end_run();

  LocalMemberOptions options_;
  SupervisorState state_;
  SupervisorState saved_state_;
  uint64_t session_id_;
  MemberKey candidate_key_;
  MemberPhase phase_;
  bool is_draining_ = false;
  bool is_joining_ = false;
  bool is_inactive_ = false;
  EtcdHealth health_;

  RestartBarrier barrier_;
  std::optional<LogState> log_;  // See RestartStatus::log.
  bool is_log_read_ = false;     // Since the end of the last run.
  Instant next_log_read_time_;
  Instant quorum_time_;   // When this store last saw a quorum, or started a run.
  LogTail log_tail_;      // As last read, until this store sees a quorum.
  LogRepair log_repair_;  // Of the current run.
  RestartStatus::Sessions stop_answers_;
  RestartStatus::Sessions commit_answers_;
  std::set<StoreId> waived_stores_;
  bool has_seen_own_waiver_ = false;

  bool is_trusted_;
  bool is_verified_;
  Instant earliest_start_time_;
  std::optional<Instant> peer_quorum_time_;  // Of the last update, if the peers then had a quorum.
  Instant reconnection_deadline_;  // Until then, a stall of this store may explain silent peers.
  Instant next_progress_time_;
  std::pair<uint64_t, uint64_t> recorded_position_;  // The term and log index.
  uint64_t max_recorded_start_count_ = 0;

  std::map<StoreId, SupervisorStatus> peers_;
  struct Contact {
    uint64_t session_id = 0;
    uint64_t sequence = 0;
    Instant time;
  };
  std::map<StoreId, Contact> contacts_;
  std::map<std::string, StoreIdentity> identities_by_address_;
  std::set<StoreId> stores_awaiting_recovery_;
};

/// Whether a disk with `runs` is older than the one on which a peer saw `recorded_run`.
bool is_old_disk(const std::vector<MemberRun>& runs, const MemberRun& recorded_run);

}  // namespace alate
