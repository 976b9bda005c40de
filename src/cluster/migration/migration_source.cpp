// After a slow transfer, the source follows its commit with the time for which each watched node
// has been silent, so that no failure timeout restarts.

#include <algorithm>

#include "cluster/migration/migration.h"
#include "cluster/migration/migration_frames.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kMinReportedTransitDuration{250};

}  // namespace

Migration::Migration(Endpoint& endpoint, Membership& membership, SignalService& signal_service,
                     SignalHost& signal_host, MigrationHost& host)
    : endpoint_(endpoint),
      membership_(membership),
      signal_service_(signal_service),
      signal_host_(signal_host),
      host_(host),
      self_(endpoint.get_node_id()),
      decisions_(endpoint, membership, signal_service),
      pins_(endpoint, signal_service) {
  endpoint.register_service(ServiceId::kMigration, *this);
  signal_service.get_resolver().set_listener(*this);
}

void Migration::evict_process(GlobalId pid, NodeId destination) {
  if (departures_.contains(pid) || destination == self_ || membership_.is_down(destination)) return;
  const auto attempt = pacer_.start_attempt(pid, destination, endpoint_.get_now());
  if (!attempt) return;
  departures_[pid] = {.requests = {{destination}}, .eviction = attempt};
  host_.pause_process(pid);
}

bool Migration::admit_encoding(GlobalId pid, uint64_t share_id, size_t byte_count) {
  auto& eviction = departures_.at(pid).eviction;
  return !eviction || pacer_.admit_encoding(*eviction, share_id, byte_count, endpoint_.get_now());
}

void Migration::finish_eviction(const Departure& departure, EvictionPacer::Outcome outcome) {
  if (departure.eviction) pacer_.finish_attempt(*departure.eviction, outcome, endpoint_.get_now());
}

void Migration::handle_migration_request(const RoutedSignal& request, NodeId destination) {
  add_requests(request.target, {{destination, request.sender, request.ref}});
}

/// Answers the leading requests that need no move, and starts on the rest.
void Migration::add_requests(GlobalId pid, const std::vector<MigrationRequest>& requests) {
  if (const auto departure = departures_.find(pid); departure != departures_.end()) {
    std::ranges::copy(requests, std::back_inserter(departure->second.requests));
    return;
  }
  for (auto next = requests.begin(); next != requests.end(); ++next) {
    if (next->destination == self_) {
      answer_request(pid, *next, SignalFailure::kNone);
    } else if (membership_.is_down(next->destination)) {
      answer_request(pid, *next, SignalFailure::kNodeDownNotApplied);
    } else {
      departures_[pid].requests.assign(next, requests.end());
      return host_.pause_process(pid);
    }
  }
}

void Migration::answer_request(GlobalId pid, const MigrationRequest& request,
                               SignalFailure failure) {
  if (request.requester.node == kNoNode) return;
  signal_service_.get_sender().send_signal(
      {SignalKind::kResult, pid, request.requester, request.ref, failure, request.destination},
      encode_fields(self_));
}

void Migration::handle_pause(GlobalId pid, PauseOutcome outcome) {
  if (outcome == PauseOutcome::kPaused) {
    departures_.at(pid).phase = Phase::kSettling;
    return signal_service_.get_retained_signals().call_when_settled(
        pid, [this, pid] { pins_.call_when_unpinned(pid, [this, pid] { take_snapshot(pid); }); });
  }
  const auto departure = departures_.extract(pid);
  finish_eviction(departure.mapped(), EvictionPacer::Outcome::kFailed);
  const bool exists = outcome != PauseOutcome::kNoProcess;
  for (const MigrationRequest& request : departure.mapped().requests) {
    answer_request(pid, request, exists ? SignalFailure::kNone : SignalFailure::kNoProcess);
  }
}

void Migration::take_snapshot(GlobalId pid) {
  departures_.at(pid).phase = Phase::kSnapshotting;
  signal_host_.set_direct_delivery(pid, false);
  signal_service_.get_resolver().freeze_process(pid);
  host_.snapshot_process(pid);
}

void Migration::handle_snapshot(GlobalId pid, std::optional<Payload> snapshot,
                                std::vector<RoutedSignal> watches) {
  Departure& departure = departures_.at(pid);
  departure.watches = std::move(watches);
  if (!snapshot) return abort_departure(pid, SignalFailure::kNone);
  if (membership_.is_down(departure.get_destination())) {
    return abort_departure(pid, SignalFailure::kNodeDownNotApplied);
  }
  departure.phase = Phase::kTransferring;
  departure.snapshot = std::move(*snapshot);
  endpoint_.watch_peer(departure.get_destination());
  outbound_pids_.add_key(departure.get_destination(), pid);
  send_state(pid, departure);
}

void Migration::handle_dependencies_ready(NodeId destination) {
  for (const GlobalId pid : outbound_pids_.list_keys(destination)) {
    Departure& departure = departures_.at(pid);
    if (departure.phase == Phase::kTransferring) send_state(pid, departure);
  }
}

MigrationState::Watch Migration::export_watch(const RoutedSignal& watch) {
  const Route route = signal_service_.get_route(watch.target);
  if (const auto confirmed = signal_service_.get_watches().find_confirmed_route(watch)) {
    // The timeout may have expired since the freeze, which defers the report to the destination.
    const bool has_expired = endpoint_.is_unreachable(route.node);
    return {watch, *confirmed, route,
            has_expired ? kFailureTimeout : endpoint_.get_unconfirmed_duration(route.node)};
  }
  // The table omits a watch on a local target. If the target has left, it left without the watch.
  const bool has_left = route.node != self_ && route.version > 0;
  return {watch, has_left ? Route{self_, 0} : route, route};
}

void Migration::send_state(GlobalId pid, Departure& departure) {
  const NodeId destination = departure.get_destination();
  if (!signal_host_.prepare_dependencies(destination, departure.snapshot.dependencies)) return;
  departure.phase = Phase::kPreparing;
  departure.state_send_time = endpoint_.get_now();

  MigrationState state{pid, signal_service_.get_route(pid).version + 1, former_nodes_[pid],
                       departure.requests, signal_service_.get_loss_table().get_losses(pid)};
  state.client = signal_host_.find_client(pid);
  if (!is_enabled(Safeguard::kVersionSecrecy))
    signal_service_.get_resolver().send_route(membership_.select_random_server(),
                                              {pid, {destination, state.version}});
  std::erase_if(state.former_nodes,
                [&](NodeId node) { return node == destination || endpoint_.has_exited(node); });
  state.former_nodes.push_back(self_);
  if (!is_enabled(Safeguard::kLossMarkTransfer)) state.losses.marks.clear();
  if (!is_enabled(Safeguard::kEpochFence)) state.losses.fences.clear();
  for (const RoutedSignal& watch : departure.watches) {
    if (watch.sender == pid && watch.target != pid) state.watches.push_back(export_watch(watch));
  }

  const Bytes dependencies =
      signal_host_.encode_dependencies(destination, departure.snapshot.dependencies);
  MigrationFrames::send(endpoint_, destination, MigrationStateFrame{dependencies, std::move(state)},
                        std::exchange(departure.snapshot.bytes, {}));
}

void Migration::handle_vote(NodeId destination, const Location& location, SignalFailure refusal) {
  const auto departure = departures_.find(location.pid);
  if (departure == departures_.end() || departure->second.phase != Phase::kPreparing ||
      departure->second.get_destination() != destination ||
      location.route.version != signal_service_.get_route(location.pid).version + 1) {
    return;
  }
  if (refusal != SignalFailure::kNone) return abort_departure(location.pid, refusal);
  commit_departure(location.pid, {destination, location.route.version});
}

void Migration::commit_departure(GlobalId pid, Route route) {
  const auto departure = departures_.extract(pid);
  finish_eviction(departure.mapped(), EvictionPacer::Outcome::kMoved);
  endpoint_.unwatch_peer(route.node);
  outbound_pids_.remove_key(route.node, pid);
  if (is_enabled(Safeguard::kFinalCommit)) {
    host_.remove_process(pid, route);
  } else {
    endpoint_.call_when_acknowledged(route.node, [this, pid, route](bool is_acknowledged) {
      is_acknowledged ? host_.remove_process(pid, route) : host_.resume_process(pid);
    });
  }
  has_committed_departure_ = true;
  former_nodes_.erase(pid);
  signal_service_.get_registry().remove_resident(pid, /*has_exited=*/false);
  signal_service_.get_loss_reporter().remove_departed_sender(pid);
  send_watcher_routes(pid, departure.mapped());
  decisions_.send_decision(route.node, {pid, route});
  send_watch_ages(pid, departure.mapped());
  signal_service_.get_resolver().set_route_retained(pid, is_enabled(Safeguard::kLocationRetention));
  signal_service_.get_resolver().update_route(pid, route);
  notify_watchers(pid, route, departure.mapped());
  release_watches(pid, route, departure.mapped());
}

/// The destination would otherwise send `down` and kMoved to the node on which a watcher was
/// spawned.
void Migration::send_watcher_routes(GlobalId pid, const Departure& departure) {
  std::set<GlobalId> watchers;
  for (const RoutedSignal& watch : departure.watches) {
    const Route route = signal_service_.get_route(watch.sender);
    if (watch.sender != pid && route.version != 0 && watchers.insert(watch.sender).second)
      signal_service_.get_resolver().send_route(departure.get_destination(), {watch.sender, route});
  }
}

/// The durations in the state omit its time in transit, which only this node can measure.
void Migration::send_watch_ages(GlobalId pid, const Departure& departure) {
  if (endpoint_.get_now() - departure.state_send_time < kMinReportedTransitDuration) return;
  std::set<NodeId> target_nodes;
  for (const RoutedSignal& watch : departure.watches) {
    if (watch.sender == pid) target_nodes.insert(signal_service_.get_route(watch.target).node);
  }
  for (const NodeId node : target_nodes) {
    if (node == self_) continue;
    MigrationFrames::send(endpoint_, departure.get_destination(),
                          WatchAgeFrame{pid, node, endpoint_.get_unconfirmed_duration(node)});
  }
}

void Migration::release_watches(GlobalId pid, Route route, const Departure& departure) {
  std::set<NodeId> target_nodes;
  for (const RoutedSignal& watch : departure.watches) {
    if (watch.sender != pid) continue;
    signal_service_.get_watches().release_watch(watch);
    if (watch.kind != SignalKind::kLink && watch.target.serial != 0)
      target_nodes.insert(signal_service_.get_route(watch.target).node);
  }
  // The answers to its monitors and calls then do not depend on this node.
  for (const NodeId node : target_nodes) {
    if (node != self_ && !membership_.is_down(node))
      signal_service_.get_resolver().send_route(node, {pid, route});
  }
}

void Migration::notify_watchers(GlobalId pid, Route route, const Departure& departure) {
  WatchTable& watches = signal_service_.get_watches();
  const auto notify_watcher = [&](const RoutedSignal& watch) {
    if (watch.sender == pid || !is_enabled(Safeguard::kMovedNotice)) return;
    // A local watcher needed no heartbeats until now. The notice follows it if it is leaving too.
    if (signal_host_.is_watch_held(watch)) watches.add_watch(watch, route);
    signal_service_.get_sender().send_signal({SignalKind::kMoved, pid, watch.sender, watch.ref},
                                             encode_fields(route));
  };
  for (const RoutedSignal& watch : departure.watches) {
    if (watch.sender != pid) {
      notify_watcher(watch);
    } else if (watch.kind == SignalKind::kLink) {
      notify_watcher({SignalKind::kLink, watch.target, pid});
    }
  }
  for (const MigrationRequest& request : departure.requests) {
    if (request.requester.node == kNoNode) continue;
    notify_watcher({SignalKind::kMigrate, request.requester, pid, request.ref});
  }
}

void Migration::abort_departure(GlobalId pid, SignalFailure failure) {
  Departure departure = std::move(departures_.extract(pid).mapped());
  finish_eviction(departure, failure == SignalFailure::kMemoryLimit
                                 ? EvictionPacer::Outcome::kTooLarge
                                 : EvictionPacer::Outcome::kFailed);
  if (failure != SignalFailure::kNone && membership_.get_self().is_draining)
    failed_destinations_.insert(departure.get_destination());
  const uint64_t increment = is_enabled(Safeguard::kAbortIncrement) ? 2 : 1;
  const Route route{self_, signal_service_.get_route(pid).version + increment};
  if (departure.phase >= Phase::kTransferring) endpoint_.unwatch_peer(departure.get_destination());
  outbound_pids_.remove_key(departure.get_destination(), pid);
  if (departure.phase == Phase::kPreparing) {
    decisions_.send_decision(departure.get_destination(), {pid, route});
  }
  former_nodes_.try_emplace(pid);
  signal_service_.get_resolver().set_route_retained(pid, true);
  signal_service_.get_registry().add_resident(pid, route.version);
  host_.resume_process(pid);
  signal_service_.get_resolver().update_route(pid, route);

  answer_request(pid, departure.requests.front(), failure);
  departure.requests.erase(departure.requests.begin());
  // A watcher that learns of the new version fails its watch unless a notice confirms it.
  notify_watchers(pid, route, departure);
  add_requests(pid, departure.requests);
}

void Migration::handle_epoch_end(NodeId peer) {
  if (!is_enabled(Safeguard::kAbortOnFailure)) return;
  for (const GlobalId pid : outbound_pids_.list_keys(peer))
    abort_departure(pid, SignalFailure::kNodeDownNotApplied);
  if (!is_enabled(Safeguard::kPreparedRetention)) discard_prepared_states(peer);
}

}  // namespace alate
