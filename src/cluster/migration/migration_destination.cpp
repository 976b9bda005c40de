// An undecided snapshot is discarded 10 minutes after its source has ended or, if that is a
// client, after 10 minutes in which the destination could reach a server. The latter does not apply
// to a process of another live client, or to a daemon.

#include "base/format_count.h"
#include "cluster/migration/migration.h"
#include "cluster/migration/migration_frames.h"

namespace alate {
namespace {

/// A source may have disclosed its commit to a third node just before it exited, and that node's
/// signals still start the process.
constexpr auto kOrphanedStateRetention = std::chrono::minutes(10);
constexpr auto kOrphanSweepInterval = std::chrono::seconds(30);

}  // namespace

void Migration::handle_frame(NodeId source, ByteView payload) {
  MigrationFrames::dispatch(
      payload, [&](MigrationStateFrame frame) { handle_state(source, std::move(frame)); },
      [&](const PreparedVoteFrame& vote) {
        handle_vote(source, vote.location, SignalFailure::kNone);
      },
      [&](const RefusedVoteFrame& vote) {
        handle_vote(source, vote.location, SignalFailure::kNodeDownNotApplied);
      },
      [&](const TooLargeVoteFrame& vote) {
        handle_vote(source, vote.location, SignalFailure::kMemoryLimit);
      },
      [&](const DepartedExitFrame& frame) {
        const auto& [pid, route] = frame.location;
        signal_service_.get_resolver().update_route(pid, route);
        signal_service_.get_resolver().set_route_retained(pid, false);
        host_.handle_departed_exit(pid);
      },
      [&](const WatchAgeFrame& frame) {
        if (signal_host_.has_process(frame.watcher))
          inherit_timeout(frame.watcher, frame.node, frame.unconfirmed_duration);
      });
}

void Migration::handle_state(NodeId source, MigrationStateFrame frame) {
  PreparedState prepared{
      source,
      endpoint_.get_now(),
      std::move(frame.state),
      {Bytes(frame.snapshot), signal_host_.decode_dependencies(source, frame.dependencies)}};
  const Location location{prepared.state.pid, {self_, prepared.state.version}};
  for (const EpochFence& fence : prepared.state.losses.fences) {
    if (fence.peer == self_) endpoint_.fence_epoch(fence.source, fence.epoch);
  }

  const auto existing = prepared_states_.find(location.pid);
  const uint64_t known_version = existing != prepared_states_.end()
                                     ? existing->second.state.version
                                     : signal_service_.get_route(location.pid).version;
  if (location.route.version <= known_version && is_enabled(Safeguard::kStateVersionCheck)) {
    return;
  }
  if (membership_.get_self().is_draining) {
    return MigrationFrames::send(endpoint_, source, RefusedVoteFrame{location});
  }
  if (!prepared.snapshot.dependencies.is_refused)
    prepared.memory_reservation = host_.reserve_memory(prepared.snapshot);
  if (!prepared.memory_reservation) {
    return MigrationFrames::send(endpoint_, source, TooLargeVoteFrame{location});
  }
  const auto entry = prepared_states_.insert_or_assign(location.pid, std::move(prepared)).first;
  schedule_orphan_sweep();
  host_.reserve_groups(entry->second.snapshot,
                       std::bind_front(&Migration::send_vote, this, location));
}

void Migration::send_vote(const Location& location, std::shared_ptr<void> group_reservation) {
  const auto entry = prepared_states_.find(location.pid);
  if (entry == prepared_states_.end() || entry->second.state.version != location.route.version)
    return;  // The source has aborted.
  const NodeId source = entry->second.source;
  if (!group_reservation) {
    prepared_states_.erase(entry);
    return MigrationFrames::send(endpoint_, source, RefusedVoteFrame{location});
  }
  entry->second.group_reservation = std::move(group_reservation);
  MigrationFrames::send(endpoint_, source, PreparedVoteFrame{location});
  if (!is_enabled(Safeguard::kCommitWait)) {
    signal_service_.get_resolver().update_route(location.pid, location.route);
  }
}

/// Every decision arrives here, because a decision is a route: the prepared version at this node is
/// a commit, and any higher version is an abort.
void Migration::handle_route_change(GlobalId pid, Route route) {
  pins_.handle_route_change(pid);
  const auto entry = prepared_states_.find(pid);
  if (entry == prepared_states_.end() || entry->second.state.version > route.version) return;
  const auto prepared = prepared_states_.extract(entry);
  prepared.mapped().memory_reservation.reset();
  if (prepared.mapped().state.version == route.version) start_arrival(prepared.mapped());
}

void Migration::start_arrival(const PreparedState& prepared) {
  const MigrationState& state = prepared.state;
  host_.restore_process(state.pid, prepared.snapshot);
  ++arrival_count_;
  former_nodes_[state.pid] = state.former_nodes;
  signal_service_.get_resolver().set_route_retained(state.pid, true);
  signal_service_.get_registry().add_resident(state.pid, state.version);
  signal_service_.get_loss_reporter().restore_losses(state.pid, state.losses);
  for (MigrationState::Watch watch : state.watches) {
    watch.unconfirmed_duration += endpoint_.get_now() - prepared.preparation_time;
    restore_watch(watch);
  }
  host_.resume_process(state.pid);
  add_requests(state.pid, state.requests);
}

void Migration::restore_watch(const MigrationState::Watch& watch) {
  if (!is_enabled(Safeguard::kWatchRestoration)) return;
  const GlobalId target = watch.signal.target;
  const Route route =
      std::ranges::max(watch.current_route, signal_service_.get_route(target), {}, &Route::version);
  // Learning a route to this node starts another arrival. A frame defers that, so that a long
  // chain of linked processes does not recurse.
  if (route.node != self_) signal_service_.get_resolver().update_route(target, route);
  if (route.version != 0) signal_service_.get_resolver().send_route(route.node, {target, route});
  signal_service_.get_watches().add_watch(watch.signal, watch.confirmed_route, route);
  inherit_timeout(watch.signal.sender, watch.current_route.node, watch.unconfirmed_duration);
  // No notice of the target's move can come, and the timeout for it restarts at each arrival.
  const Route former = watch.confirmed_route;
  if (former.version >= route.version || membership_.may_answer(former.node)) return;
  endpoint_.start_timer({}, [this, signal = watch.signal, former] {
    const std::optional<Route> current = signal_service_.get_watches().find_confirmed_route(signal);
    if (current && current->version == former.version) {
      signal_service_.get_loss_reporter().fail_watch(signal, former.node,
                                                     SignalFailure::kNodeDownUnknown);
    }
  });
}

void Migration::inherit_timeout(GlobalId watcher, NodeId node, Duration unconfirmed_duration) {
  if (unconfirmed_duration <= Duration::zero() || !is_enabled(Safeguard::kDeadlineInheritance))
    return;
  endpoint_.inherit_unconfirmed_duration(node, unconfirmed_duration);
  // Each node allows an overdue peer one probe, so constant migration would postpone the report.
  if (unconfirmed_duration > kFailureTimeout - std::chrono::seconds(1))
    pins_.add_pin(watcher, node);
}

void Migration::handle_process_exit(GlobalId pid) {
  const auto entry = former_nodes_.find(pid);
  if (entry == former_nodes_.end()) return;
  const DepartedExitFrame frame{{pid, signal_service_.get_route(pid)}};
  for (const NodeId node : entry->second) {
    if (!endpoint_.has_exited(node)) MigrationFrames::send(endpoint_, node, frame);
  }
  former_nodes_.erase(entry);
  signal_service_.get_resolver().set_route_retained(pid, false);
  signal_service_.get_registry().remove_resident(pid, /*has_exited=*/true);
}

void Migration::handle_peer_exit(NodeId peer) {
  if (prepared_states_.empty()) return;
  endpoint_.start_timer(kOrphanedStateRetention, [this, peer] { discard_prepared_states(peer); });
}

/// Whether `prepared` may be discarded if its source stays silent.
bool Migration::may_expire(const PreparedState& prepared) const {
  if (!is_client_node(membership_, prepared.source)) return membership_.has_ended(prepared.source);
  const NodeId owner = prepared.state.client;
  // A daemon outlives any sleep of its source.
  return owner != kNoNode && (owner == prepared.source || endpoint_.is_abandoned(owner));
}

/// Nothing reports the crash of a client. A live one sends its decision through any server, and the
/// work of one that has reached none for this long is abandoned.
void Migration::schedule_orphan_sweep() {
  if (prepared_states_.empty() || std::exchange(is_orphan_sweep_scheduled_, true)) return;
  endpoint_.start_timer(kOrphanSweepInterval, [this] {
    is_orphan_sweep_scheduled_ = false;
    const bool is_connected = !membership_.is_seeking_server();
    for (auto& [pid, prepared] : prepared_states_) {
      if (is_connected && may_expire(prepared)) prepared.undecided_duration += kOrphanSweepInterval;
      if (membership_.get_self().is_client && is_client_node(membership_, prepared.source))
        signal_service_.query_client_exit(prepared.source);
    }
    std::erase_if(prepared_states_, [](const auto& entry) {
      return entry.second.undecided_duration > kOrphanedStateRetention;
    });
    schedule_orphan_sweep();
  });
}

void Migration::continue_drain(std::vector<std::string>& remaining) {
  // A source that is down may have committed, and the snapshot is then the only copy.
  std::map<NodeId, size_t> counts_by_source;
  for (const auto& [pid, prepared] : prepared_states_) ++counts_by_source[prepared.source];
  for (const auto& [source, count] : counts_by_source) {
    if (membership_.has_ended(source)) continue;
    remaining.push_back(format_count(count, "arriving process") + " from " +
                        membership_.get_name(source) +
                        (membership_.is_down(source) ? ", which is down" : ""));
  }
}

void Migration::discard_prepared_states(NodeId source) {
  std::erase_if(prepared_states_, [&](const auto& entry) { return entry.second.source == source; });
}

}  // namespace alate
