#include "etcd/supervisor.h"

#include <future>
#include <mutex>

#include "base/log.h"
#include "cluster/catalog/store_registry.h"
#include "etcd/catalog_gateway.h"
#include "etcd/local_etcd.h"
#include "etcd/log_segment.h"
#include "etcd/recovery.h"
#include "etcd/resume_request.h"
#include "net/reactor_thread.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using ChangeKind = MemberChange::Kind;

constexpr Duration kTickInterval = 50ms;
constexpr Duration kHeartbeatInterval = 500ms;
/// For a healthy member of a stable cluster.
constexpr Duration kObservationInterval = 1s;
constexpr Duration kSaveRetryDelay = 1s;
constexpr Duration kLeaderMoveTimeout = 500ms;
/// After this time a drain ignores changes of members, which may wait for a store that has failed.
constexpr Duration kDrainSettleTimeout = 10s;
/// Longer than the interval at which a peer of another cluster is dialed.
constexpr Duration kDescendantRetention = 5s;

constexpr std::array kPhaseNames = {"spare", "waiting", "retired", "running"};

/// Progress changes several times a second, and most stores are spares, which need not follow it.
bool differs_only_in_progress(SupervisorStatus status, const SupervisorStatus& previous) {
  if (status.runs.empty() != previous.runs.empty()) return false;
  if (!status.runs.empty()) status.runs.back().progress = previous.runs.back().progress;
  for (auto& [store_id, record] : status.records) {
    if (const auto entry = previous.records.find(store_id); entry != previous.records.end())
      record.last_run.progress = entry->second.last_run.progress;
  }
  status.restart.log.position = previous.restart.log.position;
  status.health.database_bytes = previous.health.database_bytes;
  return status == previous;
}

LocalMemberOptions make_member_options(const SupervisorOptions& options,
                                       const StoreDirectory& directory, bool is_new_cluster) {
  std::set<std::string> addresses(options.join_addresses.begin(), options.join_addresses.end());
  if (addresses == std::set{options.address}) addresses.clear();
  const bool should_rejoin = directory.record_join_addresses(addresses);
  return {.machine = options.machine,
          .address = options.address,
          .join_addresses = options.join_addresses,
          .generate_random = generate_random_id,
          .former_store_id = should_rejoin ? 0 : directory.read_former_store_id(),
          .awaits_recovery = should_rejoin || directory.awaits_recovery(),
          .may_have_unlisted_members = !is_new_cluster && !options.is_single_machine &&
                                       !options.is_loopback_only && !options.is_replacement};
}

/// Makes the disk, etcd, the peers and the nodes follow the decisions of LocalMember and, on the
/// leader, of VoterPlanner.
class Supervisor final : public CatalogSupervisor {
 public:
  Supervisor(const SupervisorOptions& options, const SupervisorState& state, bool is_new_cluster)
      : directory_(options.state_directory, options.on_progress),
        join_addresses_(options.join_addresses),
        is_single_machine_(options.is_single_machine),
        lineage_(state.identity.get_lineage()),
        connector_(reactor_, options.secret, kWireVersion, this),
        member_(make_member_options(options, directory_, is_new_cluster), state, Clock::now()) {}

  ~Supervisor() override { stop_threads(StopReason::kFailure); }

  void stop_threads(StopReason reason) override {
    if (!std::exchange(is_started_, false)) return;
    thread_.post_task([this, reason] {
      is_stopping_ = true;
      is_stop_requested_ = reason == StopReason::kOperatorRequest;
      reconcile_state();
    });
    leadership_released_.get_future().wait_for(kLeaderMoveTimeout);
    thread_.stop_thread();
    disk_thread_.stop_thread();
    record_clean_stop();
  }

  void start_threads() override {
    is_started_ = true;
    thread_.post_task([this] { handle_tick(); });
    disk_thread_.start_thread();
    thread_.start_thread();
  }

  ClusterLineage get_lineage() const override {
    const std::lock_guard lock(lineage_mutex_);
    return lineage_;
  }

  bool is_single_machine() const override { return is_single_machine_; }

  void handle_descendant_peer() override {
    descendant_expiry_ = Clock::now() + kDescendantRetention;
  }

  void accept_stream(ReleasedStream stream) override {
    thread_.post_task([this, shared = std::make_shared<ReleasedStream>(std::move(stream))] {
      peers_.accept_stream(std::move(*shared));
    });
  }

 private:
  void handle_tick() {
    reactor_.start_timer(kTickInterval, [this] { handle_tick(); });
    const bool is_corrupt = gateway_.handle_tick();
    // If every replica has the same corrupt record, a second replacement would not help.
    const bool must_be_replaced = is_corrupt && member_.have_peers_quorum() &&
                                  !std::exchange(has_replaced_corrupt_member_, true);
    // The run of a member whose files are unreadable is never saved, so its etcd never exits.
    const bool cannot_resume = has_save_failed_ && status_.phase == MemberPhase::kWaiting &&
                               !member_.is_trusted() && member_.have_peers_quorum();
    if (etcd_.has_exited() || must_be_replaced || cannot_resume) {
      log_error("etcd_failed", {{"log", directory_.get_etcd_log_path().string()}});
      member_.handle_etcd_failure(Clock::now());
    }
    reconcile_state();
    maintain_disk();
  }

  /// A disk that hangs must not block the gateway. A later run of etcd follows the deletion,
  /// because its state is saved on the same thread.
  void maintain_disk() {
    if (status_.health.is_serving) is_disk_full_ = false;
    if (status_.health.is_serving || has_stopped_ || std::exchange(is_maintaining_disk_, true))
      return;
    disk_thread_.post_task([this, should_delete = member_.should_delete_etcd_files()] {
      if (should_delete) directory_.delete_etcd_files();
      thread_.post_task([this, is_disk_full = directory_.is_disk_full()] {
        is_maintaining_disk_ = false;
        is_disk_full_ = is_disk_full;
      });
    });
  }

  void reconcile_state() {
    if (has_stopped_) return;
    const Instant now = Clock::now();
    // The only voter keeps its vote when it stops, because the whole cluster may be stopping.
    const NodePhase node_phase = gateway_.update_node_phase();
    member_.set_joining(node_phase == NodePhase::kJoining);
    member_.set_draining(
        node_phase == NodePhase::kDraining ||
        (is_stopping_ && member_.get_state().member.member_list.count_voters() > 2));
    member_.set_inactive(is_stop_requested_ || gateway_.is_drained());
    if (!member_.is_verified() && observation_.health.is_serving) verify_records();
    for (const StoreId store_id : observation_.decommissioned_stores)
      member_.forget_address(store_id);
    if (observation_.decommissioned_stores.contains(member_.get_state().identity.store_id))
      member_.record_decommission();
    member_.set_waived_stores(resume_listener_.list_waived_stores());
    member_.update_state(now);
    {
      const std::lock_guard lock(lineage_mutex_);
      lineage_ = member_.get_state().identity.get_lineage();
    }
    reconcile_process(now);
    read_log(now);
    save_state();

    SupervisorStatus status = member_.make_status();
    status.is_disk_full = !status.health.is_serving && is_disk_full_;
    const MemberChange change = status.health.is_leader ? plan_change(status, now) : MemberChange{};
    if (member_.is_verified() && change.kind == ChangeKind::kNone)
      etcd_.get_verifier().reset_result();
    publish_status(std::move(status), now);
    const bool is_lagging = node_phase == NodePhase::kDraining && is_replica_lagging();
    observe_etcd(change, is_lagging, now);
    maintain_links();
    gateway_.select_voter(status_);
    if (node_phase != NodePhase::kDraining) drain_start_time_ = now;
    gateway_.report_status(status_, !status_.is_joining && !is_lagging && is_settled(now),
                           now < descendant_expiry_.load());
    if (is_stopping_ && change.kind != ChangeKind::kMoveLeader) {
      has_stopped_ = true;
      leadership_released_.set_value();
    }
  }

  /// Returns whether the verification has ended, and the member may continue.
  bool verify_records() {
    const std::optional<bool> is_intact = etcd_.get_verifier().poll_result();
    if (is_intact) member_.handle_verification(*is_intact);
    return is_intact && member_.should_run_etcd();
  }

  bool is_settled(Instant now) const {
    return member_.is_settled(status_, now) ||
           (now >= drain_start_time_ + kDrainSettleTimeout && !status_.health.is_leader &&
            member_.have_peers_quorum());
  }

  /// A drained store may be stopped for a backup, which must have what was confirmed before. One
  /// whose disk has failed is stopped for a repair.
  bool is_replica_lagging() {
    return member_.get_state().member.key != 0 && !has_save_failed_ && !status_.is_disk_full &&
           !gateway_.covers_drain_start(observation_.revision);
  }

  /// Whether `member` has a run that `saved` lacks, and that continues with etcd's files.
  static bool starts_run(const LocalMemberState& member, const LocalMemberState& saved) {
    return member.has_log && !member.is_damaged && saved.has_log &&
           member.runs.back().run_id != saved.runs.back().run_id;
  }

  /// Makes durable what `member` says about etcd's files. Runs on `disk_thread_`.
  void sync_etcd_files(const LocalMemberState& member, const LocalMemberState& saved) const {
    if (!member.has_log || member.is_damaged) return;
    if (starts_run(member, saved) && saved.stop_digest == 0) directory_.rewrite_etcd_files();
    directory_.sync_etcd_directories();
  }

  void read_log(Instant now) {
    if (!member_.should_read_log(now) || std::exchange(is_reading_log_, true)) return;
    disk_thread_.post_task([this] {
      std::optional<LogState> log;
      LogTail tail;
      try {
        log = read_log_state(directory_.list_log_segments(), tail);
      } catch (const std::exception& error) {
        log_error("catalog_files_unreadable", {{"reason", error.what()}});
      }
      thread_.post_task([this, log, tail = std::move(tail)] {
        is_reading_log_ = false;
        member_.handle_log_read(log, tail, Clock::now());
        reconcile_state();
      });
    });
  }

  /// A sync can take a second on a busy disk, so it must not block the tunnels.
  void save_state() {
    if (is_saving_ || member_.get_state() == member_.get_saved_state()) return;
    is_saving_ = true;
    disk_thread_.post_task([this, state = member_.get_state(), saved = member_.get_saved_state(),
                            repair = member_.get_log_repair(), is_retry = has_save_failed_] {
      try {
        sync_etcd_files(state.member, saved.member);
        directory_.save_state(state, saved);
        // The digest of a clean stop, which this write would invalidate, is no longer on disk.
        if (repair != LogRepair{} && starts_run(state.member, saved.member)) {
          if (is_retry) directory_.rewrite_etcd_files();
          repair_log(directory_.list_log_segments(), repair);
        }
        thread_.post_task([this, state] {
          is_saving_ = has_save_failed_ = false;
          member_.handle_state_saved(state);
          reconcile_state();
        });
      } catch (const std::exception& error) {
        log_error("catalog_state_not_saved", {{"reason", error.what()}});
        thread_.post_task([this] {
          has_save_failed_ = true;
          reactor_.start_timer(kSaveRetryDelay, [this] { is_saving_ = false; });
        });
      }
    });
  }

  void reconcile_process(Instant now) {
    const LocalMemberState& state = member_.get_state().member;
    const bool should_run = member_.should_run_etcd();
    if (!should_run && etcd_.is_started()) {
      etcd_.stop_process();
      observation_ = {};
    }
    try {
      peers_.listen_for_members(should_run ? state.member_list : MemberList{});
      if (should_run && !etcd_.is_started()) etcd_.start_process(state);
      etcd_.restart_after_first_snapshot();
    } catch (const std::exception& error) {
      log_error("etcd_failed", {{"reason", error.what()}});
      member_.handle_etcd_failure(now);
    }
  }

  /// Whether `change` may discard an intact replica, or copy the leader's database to another.
  static bool replaces_replica(const MemberChange& change) {
    return change.kind == ChangeKind::kAddLearner || change.kind == ChangeKind::kRemove;
  }

  /// Also fills in the settled tokens and the decommissioned stores of `status`.
  MemberChange plan_change(SupervisorStatus& status, Instant now) {
    for (const StoreId store_id : observation_.decommissioned_stores) {
      if (member_.get_live_peers().contains(store_id))
        status.decommissioned_stores.insert(store_id);
    }
    const MemberChange change = planner_.plan_change(status, member_.get_live_peers(),
                                                     observation_.decommissioned_stores, now);
    if (replaces_replica(change) && !verify_records()) return {ChangeKind::kWait};
    if (change.kind == ChangeKind::kPromote && !member_.may_promote_learner(change.member.key))
      return {ChangeKind::kWait};
    if (change.kind != ChangeKind::kNone) return change;
    status.settled_tokens.push_back(status.get_token());
    for (const auto& [store_id, peer] : member_.get_live_peers())
      status.settled_tokens.push_back(peer.get_token());
    return change;
  }

  void publish_status(SupervisorStatus status, Instant now) {
    status.sequence = status_.sequence;
    const bool is_heartbeat = now >= publication_time_ + kHeartbeatInterval;
    if (status == status_ && !is_heartbeat) return;
    const bool includes_spares = is_heartbeat || !differs_only_in_progress(status, status_);
    if (status.phase != status_.phase || status.identity != status_.identity) {
      log_info("catalog_phase", {{"phase", kPhaseNames[static_cast<size_t>(status.phase)]},
                                 {"is_damaged", member_.get_state().member.is_damaged},
                                 {"store", format_id(status.identity.store_id)},
                                 {"cluster", format_id(status.identity.cluster_id)}});
    }
    ++status.sequence;
    status_ = std::move(status);
    if (includes_spares) publication_time_ = now;
    peers_.broadcast_status(status_, includes_spares);
  }

  void observe_etcd(const MemberChange& change, bool is_lagging, Instant now) {
    const auto has_later_term = [this](const auto& entry) {
      return entry.second.health.term > status_.health.term;
    };
    const RestartStatus::Sessions sessions =
        status_.health.is_serving ? member_.list_uncommitted_sessions() : RestartStatus::Sessions{};
    const bool is_urgent = change.kind > ChangeKind::kWait || !sessions.empty() || is_lagging ||
                           !status_.is_healthy() ||
                           std::ranges::any_of(member_.get_live_peers(), has_later_term);
    if (!etcd_.is_started() || etcd_.is_busy() ||
        now < observation_time_ + (is_urgent ? kTickInterval / 2 : kObservationInterval)) {
      return;
    }
    observation_time_ = now;
    etcd_.apply_and_observe(change, !sessions.empty(),
                            [this, sessions](const EtcdObservation& observation) {
                              observation_ = observation;
                              member_.handle_etcd_health(observation.health, observation.log_index,
                                                         observation.member_list, Clock::now());
                              if (observation.has_committed_entry) member_.handle_commit(sessions);
                              reconcile_state();
                            });
  }

  void maintain_links() {
    std::set<std::string> addresses(join_addresses_.begin(), join_addresses_.end());
    // A former member may return with an old disk, or know the way to the current members.
    const bool dials_former_members = status_.health.is_leader || !gateway_.has_quorum();
    for (const auto& [store_id, record] : status_.records) {
      if (dials_former_members || status_.member_list.has_store(store_id))
        addresses.insert(record.address);
    }
    // Machines that were reset for a restore would bootstrap a cluster if they list only each
    // other.
    for (const auto& [store_id, address] : member_.get_state().member.former_addresses)
      addresses.insert(address);
    addresses.erase("");
    peers_.maintain_links(addresses);
  }

  /// Runs after both threads have stopped.
  void record_clean_stop() {
    has_stopped_ = true;
    const bool was_healthy =
        etcd_.is_started() && !etcd_.has_reported_failure() && member_.is_trusted();
    etcd_.stop_process();
    try {
      if (was_healthy) member_.handle_clean_stop(directory_.seal_etcd_files());
      sync_etcd_files(member_.get_state().member, member_.get_saved_state().member);
      directory_.save_state(member_.get_state(), member_.get_saved_state());
      member_.handle_state_saved(member_.get_state());
      publish_status(member_.make_status(), Clock::now());
      reactor_.dispatch_events();  // Sends the status.
    } catch (const std::exception& error) {
      log_error("catalog_state_not_saved", {{"reason", error.what()}});
    }
  }

  ReactorThread thread_;
  ReactorThread disk_thread_;
  Reactor& reactor_ = thread_.get_reactor();
  const StoreDirectory directory_;
  const std::vector<std::string> join_addresses_;
  const bool is_single_machine_;
  mutable std::mutex lineage_mutex_;
  ClusterLineage lineage_;
  std::atomic<Instant> descendant_expiry_;
  bool is_started_ = false;
  std::promise<void> leadership_released_;

  // While `thread_` runs, only it uses the rest.
  Connector connector_;
  LocalMember member_;
  VoterPlanner planner_;
  LocalEtcd etcd_{reactor_, directory_};
  PeerNetwork peers_{reactor_, connector_, directory_, member_, [this] { reconcile_state(); }};
  CatalogGateway gateway_{reactor_, directory_, member_, peers_};
  ResumeListener resume_listener_{reactor_, directory_};
  SupervisorStatus status_;      // As last published.
  EtcdObservation observation_;  // The latest one of the running etcd.
  Instant publication_time_;     // The last one to all peers.
  Instant observation_time_;
  Instant drain_start_time_ = Clock::now();
  bool is_saving_ = false;
  bool is_reading_log_ = false;
  bool is_maintaining_disk_ = false;
  bool is_disk_full_ = false;
  bool has_save_failed_ = false;
  bool has_replaced_corrupt_member_ = false;
  bool is_stopping_ = false;
  bool is_stop_requested_ = false;
  bool has_stopped_ = false;
};

}  // namespace

std::unique_ptr<CatalogSupervisor> create_catalog_supervisor(const SupervisorOptions& options) {
  EtcdProcess::check_server_version();
  const StoreDirectory directory(options.state_directory, options.on_progress);
  directory.create_store();
  SupervisorState state = directory.load_state();
  const auto is_other_store = [&](const CatalogMember& member) {
    return member.store_id != state.identity.store_id;
  };
  if (options.is_single_machine &&
      std::ranges::any_of(state.member.member_list.list_required_members(), is_other_store)) {
    throw std::runtime_error(
        "--single-machine is given, but the catalog has other members; omit it, or decommission "
        "them first");
  }
  const bool is_new_cluster = try_renew_recovered_cluster(directory, state);
  return std::make_unique<Supervisor>(options, state, is_new_cluster);
}

}  // namespace alate
