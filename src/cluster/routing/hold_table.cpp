#include "cluster/routing/hold_table.h"

#include <algorithm>
#include <map>

#include "cluster/routing/loss_reporter.h"
#include "cluster/routing/retained_signals.h"
#include "cluster/routing/route_resolver.h"
#include "cluster/routing/routing_frames.h"
#include "cluster/routing/signal_sender.h"

namespace alate {
namespace {

/// What a lookup may add to kFailureTimeout, so that a failure is still reported within 5 s.
constexpr Duration kMinLookupTimeout = std::chrono::milliseconds(750);
constexpr Duration kRouteRefreshInterval = std::chrono::milliseconds(500);
/// Just above the heartbeat interval, so that a healthy old node rarely causes a refresh.
constexpr Duration kMinSilence = std::chrono::milliseconds(750);

}  // namespace

Hold& HoldTable::get_hold(GlobalId pid) {
  std::unique_ptr<Hold>& hold = holds_[pid];
  if (hold == nullptr) {
    hold = std::make_unique<Hold>();
    hold->creation_time = context_.endpoint.get_now();
    context_.gate.add_exclusion(pid);
    schedule_hold(pid);
  }
  return *hold;
}

void HoldTable::add_awaited_node(GlobalId pid, Hold& hold, NodeId node) {
  if (std::ranges::count(hold.awaited_nodes, node) > 0) return;
  hold.awaited_nodes.push_back(node);
  pids_by_awaited_node_.add_key(node, pid);
}

void HoldTable::set_watched_node(Hold& hold, NodeId node) {
  if (node == context_.self) node = kNoNode;
  if (node != kNoNode) context_.endpoint.watch_peer(node);
  if (hold.watched_node != kNoNode) context_.endpoint.unwatch_peer(hold.watched_node);
  hold.watched_node = node;
}

void HoldTable::hold_signal(const RoutedSignal& signal, ByteView bytes,
                            const Dependencies& dependencies) {
  Hold& hold = get_hold(signal.target);
  hold.queued_byte_count += sizeof(HeldSignal) + bytes.size();
  if (is_spawn(signal.kind)) add_awaited_node(signal.target, hold, signal.target.node);
  const bool keeps_order = is_enabled(Safeguard::kHoldOrder) || !dependencies.is_empty();
  if (!keeps_order &&
      context_.sender.transmit_signal(signal, context_.routes.get_route(signal.target), bytes, {}))
    return;
  hold.queued.push_back({signal, {Bytes(bytes), dependencies}});
}

std::vector<LostSignal> HoldTable::take_held_signals(
    GlobalId pid, const std::function<bool(const RoutedSignal&)>& matches) {
  std::vector<LostSignal> signals;
  const auto take_signal = [&](const HeldSignal& held) {
    if (!matches(held.signal)) return false;
    signals.push_back({held});
    return true;
  };
  Hold& hold = *find_hold(pid);
  std::erase_if(hold.bounced, take_signal);
  hold.queued.erase(std::remove_if(hold.queued.begin(), hold.queued.end(), take_signal),
                    hold.queued.end());
  schedule_hold(pid);
  return signals;
}

void HoldTable::call_when_released(GlobalId target, std::function<void()> callback) {
  Hold* hold = find_hold(target);
  if (hold == nullptr) return callback();
  hold->release_callbacks.push_back(std::move(callback));
}

void HoldTable::call_when_all_released(std::vector<GlobalId> targets,
                                       std::function<void()> callback) {
  while (!targets.empty() && find_hold(targets.back()) == nullptr) targets.pop_back();
  if (targets.empty()) return callback();
  const GlobalId target = targets.back();
  targets.pop_back();
  call_when_released(
      target, [this, targets = std::move(targets), callback = std::move(callback)]() mutable {
        call_when_all_released(std::move(targets), std::move(callback));
      });
}

void HoldTable::schedule_hold(GlobalId pid) {
  scheduled_holds_.push_back(pid);
  context_.endpoint.request_flush(ServiceId::kSignals);
}

void HoldTable::advance_scheduled_holds() {
  std::vector<GlobalId> pids = std::exchange(scheduled_holds_, {});
  std::ranges::sort(pids);  // Held spawns then start in the order in which they were made.
  pids.erase(std::unique(pids.begin(), pids.end()), pids.end());
  for (const GlobalId pid : pids) advance_hold(pid);
}

std::vector<GlobalId> HoldTable::restart_holds(NodeId peer) {
  std::vector<GlobalId> unspawned_pids;
  for (const GlobalId pid : pids_by_awaited_node_.list_keys(peer)) {
    if (context_.routes.get_route(pid).node != peer) continue;
    Hold* hold = find_hold(pid);
    hold->frozen_version.reset();  // The report of the decision may be among the lost frames.
    record_timeout(pid, *hold, peer);
    schedule_hold(pid);
    if (std::ranges::any_of(hold->queued,
                            [](const auto& held) { return is_spawn(held.signal.kind); }))
      unspawned_pids.push_back(pid);
  }
  return unspawned_pids;
}

void HoldTable::settle_route(GlobalId pid, NodeId old_node) {
  Hold& hold = get_hold(pid);
  if (!is_enabled(Safeguard::kRouteSettling)) return schedule_hold(pid);
  if (std::exchange(hold.is_settling, true)) return;
  hold.old_node = old_node;
  schedule_route_refresh();
  context_.endpoint.call_when_acknowledged(old_node,
                                           [this, pid, old_node, &hold](bool /*is_acknowledged*/) {
                                             hold.is_settling = false;
                                             schedule_hold(pid);
                                             record_timeout(pid, hold, old_node);
                                           });
}

void HoldTable::schedule_route_refresh() {
  if (!std::exchange(is_route_refresh_scheduled_, true))
    context_.endpoint.start_timer(kRouteRefreshInterval, [this] { refresh_routes(); });
}

/// A hold that settles on a silent node sends nothing, so no bounce reports the target's next move.
/// After that node's timeout, it could wait another one for a node that the target has long left.
void HoldTable::refresh_routes() {
  is_route_refresh_scheduled_ = false;
  std::map<NodeId, std::vector<Location>> locations_by_node;
  for (const auto& [pid, hold] : holds_) {
    if (!hold->is_settling) continue;
    schedule_route_refresh();
    if (context_.endpoint.get_unconfirmed_duration(hold->old_node) < kMinSilence) continue;
    const Route route = context_.routes.get_route(pid);
    if (route.node != hold->old_node && route.node != context_.self)
      locations_by_node[route.node].push_back({pid, route});
  }
  for (const auto& [node, locations] : locations_by_node) {
    if (context_.membership.is_down(node) || !nodes_with_pending_refresh_.insert(node).second)
      continue;
    context_.requests.send_request(node, RefreshRoutesRequest{locations},
                                   [this, peer = node](std::optional<EmptyReply>) {
                                     nodes_with_pending_refresh_.erase(peer);
                                   });
  }
}

/// If `node`, for which `hold` has waited, has timed out, the next node does not get a full
/// timeout.
void HoldTable::record_timeout(GlobalId pid, const Hold& hold, NodeId node) {
  Endpoint& endpoint = context_.endpoint;
  if (endpoint.is_unreachable(node) && !endpoint.has_exited(node) &&
      timed_out_hold_times_.emplace(pid, hold.creation_time).second)
    endpoint.start_timer(kMinLookupTimeout, [this, pid] { timed_out_hold_times_.erase(pid); });
}

void HoldTable::handle_bounce(NodeId source, uint64_t frame_offset, Route route) {
  std::vector<HeldSignal> signals;
  const SignalHeader header =
      context_.retained.read_retained_signals(source, frame_offset, signals);
  const GlobalId pid = header.signal.target;
  if (starts_watch(header.signal.kind)) context_.watches.remove_watch(header.signal);
  Hold& hold = get_hold(pid);
  const bool starts_round = hold.bounced.empty();
  std::ranges::move(signals, std::back_inserter(hold.bounced));
  if (route.version == header.target_version) {
    hold.frozen_version = route.version;
    add_awaited_node(pid, hold, source);
  }
  settle_route(pid, source);
  context_.resolver.update_route(pid, route);

  constexpr int kBounceCountBeforePin = 3;
  if (starts_round && ++context_.routes.get_entry(pid).bounce_count == kBounceCountBeforePin) {
    context_.routes.get_entry(pid).bounce_count = 0;
    context_.resolver.get_listener().request_pin(pid);
  }
}

void HoldTable::handle_dependencies_ready(NodeId peer) {
  for (const GlobalId pid : pids_by_awaited_node_.list_keys(peer)) schedule_hold(pid);
}

void HoldTable::handle_lookup_end() {
  for (const GlobalId pid : std::exchange(holds_awaiting_lookup_, {})) schedule_hold(pid);
}

/// A hold that has already waited for a node must not wait a full timeout for registrars that
/// failed together with it.
void HoldTable::start_lookup_timer(GlobalId pid, Hold& hold, Route route) {
  const Duration age = context_.endpoint.get_now() - hold.creation_time;
  if (age < kMinLookupTimeout || context_.membership.may_answer(route.node) ||
      std::exchange(hold.timed_lookup_version, route.version) == route.version)
    return;
  context_.registry.call_if_registrars_are_silent(
      pid, std::max(kMinLookupTimeout, kFailureTimeout - age), [this, pid, route] {
        Hold* current = find_hold(pid);
        if (current == nullptr || current->timed_lookup_version != route.version) return;
        current->expired_lookup_version = route.version;
        schedule_hold(pid);
      });
}

bool HoldTable::has_lookup_expired(const Hold& hold, Route route) const {
  return hold.expired_lookup_version == route.version &&
         !context_.membership.may_answer(route.node);
}

/// A bounce just after the old node's timeout can name a third node, which has failed with it.
void HoldTable::inherit_timeout(GlobalId pid, NodeId node) {
  if (const auto time = timed_out_hold_times_.find(pid); time != timed_out_hold_times_.end())
    context_.endpoint.inherit_unconfirmed_duration(node,
                                                   context_.endpoint.get_now() - time->second);
}

void HoldTable::advance_hold(GlobalId pid) {
  Hold* hold = find_hold(pid);
  if (hold == nullptr) return;
  // The failure timeouts of the old and the new node run concurrently.
  if (hold->is_settling) return set_watched_node(*hold, context_.routes.get_route(pid).node);
  for (; !hold->bounced.empty(); hold->bounced.pop_back()) {
    hold->queued.push_front(std::move(hold->bounced.back()));
  }

  const NodeId awaited_node = transmit_held_signals(pid, *hold);
  if (awaited_node != kNoNode) add_awaited_node(pid, *hold, awaited_node);
  set_watched_node(*hold, awaited_node);
  if (!hold->queued.empty() || hold->is_settling) return;

  const auto callbacks = std::move(hold->release_callbacks);
  for (const NodeId node : hold->awaited_nodes) pids_by_awaited_node_.remove_key(node, pid);
  holds_.erase(pid);
  context_.gate.remove_exclusion(pid);
  context_.resolver.update_direct_delivery(pid);
  for (const auto& callback : callbacks) callback();
}

NodeId HoldTable::transmit_held_signals(GlobalId pid, Hold& hold) {
  while (!hold.queued.empty()) {
    Route route = context_.routes.get_route(pid);
    // A spawn fails only with an epoch, which also ends the watches on its pid at the target.
    const RouteStatus status = is_spawn(hold.queued.front().signal.kind)
                                   ? RouteStatus::kUsable
                                   : context_.resolver.resolve_route(pid, route);
    if (status == RouteStatus::kLookingUp && !has_lookup_expired(hold, route)) {
      holds_awaiting_lookup_.push_back(pid);
      start_lookup_timer(pid, hold, route);
      // The node's failure timeout runs during the lookup, so that a report takes no longer.
      return context_.membership.may_answer(route.node) ? route.node : kNoNode;
    }
    if (hold.is_settling) return kNoNode;
    if (status != RouteStatus::kUsable) {
      // Gossip can precede the end of the epoch, and a pair's losses must be recorded in order.
      if (!context_.endpoint.is_unreachable(route.node) &&
          context_.retained.may_have_signals_in_flight(pid, route.node)) {
        settle_route(pid, route.node);
        return kNoNode;
      }
      context_.reporter.fail_held_signals(pid, route.node);
      continue;
    }
    inherit_timeout(pid, route.node);
    if (hold.frozen_version == route.version) return route.node;

    HeldSignal held = std::move(hold.queued.front());
    hold.queued.pop_front();
    if (!context_.sender.transmit_signal(held.signal, route, held.payload.bytes,
                                         held.payload.dependencies)) {
      const HeldSignal& first = hold.queued.emplace_front(std::move(held));
      if (route.node == context_.self) return kNoNode;
      if (!context_.sender.is_refused(first.signal, route.node, first.payload.dependencies))
        return route.node;
      context_.reporter.refuse_messages(first.signal, route.node);
    }
  }
  return kNoNode;
}

}  // namespace alate
