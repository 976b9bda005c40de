#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/payload.h"
#include "cluster/migration/decision_sender.h"
#include "cluster/migration/eviction_pacer.h"
#include "cluster/migration/migration_pins.h"
#include "cluster/migration/migration_state.h"
#include "cluster/peer_index.h"
#include "cluster/routing/signal_service.h"

namespace alate {

struct MigrationStateFrame;

enum class PauseOutcome : uint8_t { kPaused, kNoProcess, kNotMigratable };

/// What migration needs from the scheduler.
class MigrationHost {
 public:
  virtual ~MigrationHost() = default;

  /// Stops running `pid`, which still accepts signals. Answers with Migration::handle_pause().
  virtual void pause_process(GlobalId pid) = 0;
  /// Encodes a paused process. Answers with Migration::handle_snapshot().
  virtual void snapshot_process(GlobalId pid) = 0;
  /// Lets a paused or restored process run.
  virtual void resume_process(GlobalId pid) = 0;
  /// Discards, without signals, a snapshotted process that is now at `route`.
  virtual void remove_process(GlobalId pid, Route route) = 0;
  /// Reserves memory for restore_process() until the result is destroyed. Null if it does not fit.
  virtual std::shared_ptr<void> reserve_memory(const Payload& snapshot) = 0;
  /// Calls `on_done`, possibly at once, when the catalog lists this node for the groups of the
  /// process. That lasts until its argument is destroyed. Null means that the catalog has failed.
  virtual void reserve_groups(const Payload& snapshot,
                              std::function<void(std::shared_ptr<void>)> on_done) = 0;
  /// Creates a paused process from a snapshot, with direct delivery off.
  virtual void restore_process(GlobalId pid, const Payload& snapshot) = 0;
  /// A process that lived here has exited on another node.
  virtual void handle_departed_exit(GlobalId pid) = 0;
};

/// Moves processes between nodes so that each runs on one node; see docs/internals/protocols.md.
///
/// A kMigrate signal is answered with a kResult whose payload is the NodeId where the process then
/// is. That differs from the requested one if the process cannot migrate. A draining destination
/// refuses the process, as does one that cannot record its groups, and the request fails with
/// kNodeDownNotApplied.
///
/// Invariants:
/// 1. Only the source decides, and it never changes a decision.
/// 2. The destination starts a process only after it learns of the commit.
/// 3. A signal is accepted only at the route version that it names, so never at both nodes.
class Migration final : public Service, private RouteListener {
 public:
  Migration(Endpoint& endpoint, Membership& membership, SignalService& signal_service,
            SignalHost& signal_host, MigrationHost& host);

  /// Moves the local process `pid` with nobody to answer, unless it is migrating already or
  /// the EvictionPacer makes it wait.
  void evict_process(GlobalId pid, NodeId destination);
  void clear_refusals() { pacer_.clear_refusals(); }
  /// The host asks this before it encodes about `byte_count` bytes of `pid`. If the result is
  /// false, it answers with an empty snapshot.
  bool admit_encoding(GlobalId pid, uint64_t share_id, size_t byte_count);

  // Answers from the host, during its call or later.
  void handle_pause(GlobalId pid, PauseOutcome outcome);
  /// `snapshot` is empty if encoding failed. `watches` are the links, monitors and calls that
  /// `pid` holds (as their sender), and the monitors and calls on it (as their target).
  void handle_snapshot(GlobalId pid, std::optional<Payload> snapshot,
                       std::vector<RoutedSignal> watches);

  /// A local process has exited.
  void handle_process_exit(GlobalId pid);
  /// A SignalHost::prepare_dependencies() that returned false may now return true.
  void handle_dependencies_ready(NodeId destination);

  /// Whether a move from this draining node to `destination` has failed since the last such call.
  bool take_failure(NodeId destination) { return failed_destinations_.erase(destination) != 0; }
  size_t get_departure_count() const { return departures_.size(); }
  size_t get_prepared_count() const { return prepared_states_.size(); }
  bool has_committed_departure() const { return has_committed_departure_; }
  /// How many processes have arrived here.
  uint64_t get_arrival_count() const { return arrival_count_; }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  enum class Phase : uint8_t { kPausing, kSettling, kSnapshotting, kTransferring, kPreparing };

  /// A local process with migration requests. The first request is being served.
  struct Departure {
    Phase phase = Phase::kPausing;
    std::vector<MigrationRequest> requests;
    Payload snapshot;
    std::vector<RoutedSignal> watches;
    Instant state_send_time;
    std::optional<EvictionPacer::Attempt> eviction;  ///< If the first request is one.

    NodeId get_destination() const { return requests.front().destination; }
  };
  struct PreparedState {
    NodeId source;
    Instant preparation_time;
    MigrationState state;
    Payload snapshot;
    std::shared_ptr<void> memory_reservation;
    std::shared_ptr<void> group_reservation;
    Duration undecided_duration{};  ///< Counts only time in which a relayed decision could arrive.
  };

  void handle_route_change(GlobalId pid, Route route) override;
  void handle_migration_request(const RoutedSignal& request, NodeId destination) override;
  void request_pin(GlobalId pid) override { pins_.request_pin(pid); }

  // migration_source.cpp
  void add_requests(GlobalId pid, const std::vector<MigrationRequest>& requests);
  void finish_eviction(const Departure& departure, EvictionPacer::Outcome outcome);
  void answer_request(GlobalId pid, const MigrationRequest& request, SignalFailure failure);
  void take_snapshot(GlobalId pid);
  MigrationState::Watch export_watch(const RoutedSignal& watch);
  void send_state(GlobalId pid, Departure& departure);
  void handle_vote(NodeId destination, const Location& location, SignalFailure refusal);
  void commit_departure(GlobalId pid, Route route);
  void notify_watchers(GlobalId pid, Route route, const Departure& departure);
  void send_watcher_routes(GlobalId pid, const Departure& departure);
  void send_watch_ages(GlobalId pid, const Departure& departure);
  void release_watches(GlobalId pid, Route route, const Departure& departure);
  /// Answers the first request with `failure`.
  void abort_departure(GlobalId pid, SignalFailure failure);

  // migration_destination.cpp
  void handle_state(NodeId source, MigrationStateFrame frame);
  void send_vote(const Location& location, std::shared_ptr<void> group_reservation);
  void start_arrival(const PreparedState& prepared);
  void restore_watch(const MigrationState::Watch& watch);
  void inherit_timeout(GlobalId watcher, NodeId node, Duration unconfirmed_duration);
  void discard_prepared_states(NodeId source);
  bool may_expire(const PreparedState& prepared) const;
  void schedule_orphan_sweep();

  Endpoint& endpoint_;
  Membership& membership_;
  SignalService& signal_service_;
  SignalHost& signal_host_;
  MigrationHost& host_;
  const NodeId self_;
  DecisionSender decisions_;
  MigrationPins pins_;
  std::map<GlobalId, Departure> departures_;
  PeerIndex<GlobalId> outbound_pids_;  // The departures that watch their destination.
  std::map<GlobalId, PreparedState> prepared_states_;
  /// For each local process with a nonzero version, the other nodes that keep its route.
  boost::unordered_flat_map<GlobalId, std::vector<NodeId>> former_nodes_;
  EvictionPacer pacer_;
  std::set<NodeId> failed_destinations_;
  uint64_t arrival_count_ = 0;
  bool has_committed_departure_ = false;
  bool is_orphan_sweep_scheduled_ = false;
};

}  // namespace alate
