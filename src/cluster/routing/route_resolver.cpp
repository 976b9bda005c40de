#include "cluster/routing/route_resolver.h"

#include "cluster/routing/hold_table.h"
#include "cluster/routing/loss_reporter.h"
#include "cluster/routing/retained_signals.h"
#include "cluster/routing/routing_frames.h"
#include "cluster/routing/signal_sender.h"

namespace alate {
namespace {

constexpr auto kRouteSweepInterval = std::chrono::minutes(2);
constexpr auto kClientProbeInterval = std::chrono::seconds(2);
constexpr auto kRouteCheckInterval = std::chrono::milliseconds(500);
/// Above the silence of a healthy node.
constexpr auto kMinSilence = std::chrono::milliseconds(1250);
/// Each target of a home with many migrated processes needs a lookup of its own.
constexpr size_t kMaxCheckedRouteCount = 4096;

}  // namespace

bool RouteResolver::needs_lookup(NodeId node) const {
  return node != context_.self &&
         (context_.membership.is_down(node) || context_.membership.is_draining(node) ||
          is_unconfirmed_client(node));
}

bool RouteResolver::is_unconfirmed_client(NodeId node) const {
  return !context_.endpoint.has_received_from(node) && !context_.membership.is_down(node) &&
         may_be_client(node);
}

bool RouteResolver::may_be_client(NodeId node) const {
  const Member* member = context_.membership.find_member(node);
  return member == nullptr || member->is_client;
}

RouteStatus RouteResolver::resolve_route(GlobalId pid, Route& route) {
  for (route = context_.routes.get_route(pid); needs_lookup(route.node);
       route = context_.routes.get_route(pid)) {
    const std::optional<Route> found = is_enabled(Safeguard::kLocationRegistry)
                                           ? context_.registry.find_route(pid, route.node)
                                           : Route();
    if (!found) return RouteStatus::kLookingUp;
    if (found->version <= route.version) {
      return context_.membership.may_answer(route.node) ? RouteStatus::kUsable : RouteStatus::kDown;
    }
    update_route(pid, *found);
  }
  return RouteStatus::kUsable;
}

void RouteResolver::update_route(GlobalId pid, Route route) {
  const Route old_route = context_.routes.get_route(pid);
  if (route.version <= old_route.version) return;
  context_.routes.get_entry(pid).route = route;
  track_client_route(pid, route.node);
  if (route.node == context_.self && is_enabled(Safeguard::kArrivalDrain)) {
    arrived_pids_.insert(pid);
    context_.endpoint.request_flush(ServiceId::kSignals);
  }
  if (context_.losses.has_marks_for(pid))
    context_.undelivered.abandon_backlogs_for(old_route.node, pid);
  if (context_.retained.may_have_signals_in_flight(pid, old_route.node))
    context_.holds.settle_route(pid, old_route.node);
  if (context_.holds.find_hold(pid) != nullptr) context_.holds.schedule_hold(pid);

  if (is_frozen(pid)) unfreeze_process(pid, route);
  // If the source failed just after its commit, only this frame starts the watched process.
  if (context_.watches.move_target(pid, route)) send_route(route.node, {pid, route});
  listener_->handle_route_change(pid, route);
  update_direct_delivery(pid);
}

void RouteResolver::send_route(NodeId node, const Location& location) {
  RouteFrames::send(context_.endpoint, node, RouteFrame{location});
}

void RouteResolver::set_route_retained(GlobalId pid, bool is_retained) {
  context_.routes.get_entry(pid).is_retained = is_retained;
}

void RouteResolver::update_direct_delivery(GlobalId pid) {
  if (context_.routes.get_route(pid).node != context_.self || is_frozen(pid)) return;
  context_.host.set_direct_delivery(
      pid, context_.holds.find_hold(pid) == nullptr && !context_.losses.has_marks_for(pid) &&
               !context_.sender.has_open_burst(pid) && !arrived_pids_.contains(pid));
}

void RouteResolver::schedule_route_check(NodeId node) {
  if (nodes_with_route_check_.insert(node).second)
    context_.endpoint.start_timer(kRouteCheckInterval, [this, node] { check_routes(node); });
}

void RouteResolver::check_routes(NodeId node) {
  Endpoint& endpoint = context_.endpoint;
  nodes_with_route_check_.erase(node);
  if (endpoint.get_retained_size(node) == 0 || endpoint.is_unreachable(node)) return;
  const Duration silence_duration = endpoint.get_unconfirmed_duration(node);
  // An echo of a later packet shows that `node` was alive after the send.
  if (silence_duration >= kRouteCheckInterval) schedule_route_check(node);
  if (silence_duration < kMinSilence) return;
  std::set<GlobalId> targets;
  context_.retained.for_each_unacknowledged_signal(node, [&](const RoutedSignal& signal) {
    if (is_repeatable_watch(signal.kind) && targets.size() < kMaxCheckedRouteCount)
      targets.insert(signal.target);
  });
  for (const GlobalId pid : targets) {
    const Route route = context_.routes.get_route(pid);
    if (route.node != node) continue;
    const std::optional<Route> found = context_.registry.find_route(pid, node);
    if (!found || found->version <= route.version) continue;
    update_route(pid, *found);
    // If that node has failed too, the report is still due within 5 s.
    endpoint.inherit_unconfirmed_duration(found->node, silence_duration - kMinSilence / 2);
  }
}

void RouteResolver::sweep_routes() {
  context_.routes.remove_unused_entries([this](GlobalId pid, Route route) {
    if (context_.holds.find_hold(pid) != nullptr ||
        context_.retained.may_have_signals_in_flight(pid, route.node))
      return false;
    client_routes_.erase(pid);
    return true;
  });
  context_.endpoint.start_timer(kRouteSweepInterval, [this] { sweep_routes(); });
}

void RouteResolver::finish_arrivals() {
  for (const GlobalId pid : std::exchange(arrived_pids_, {})) update_direct_delivery(pid);
}

void RouteResolver::freeze_process(GlobalId pid) {
  context_.host.finish_deliveries(pid);
  frozen_processes_.try_emplace(pid);
}

void RouteResolver::unfreeze_process(GlobalId pid, Route route) {
  const FrozenProcess frozen = std::move(frozen_processes_.at(pid));
  frozen_processes_.erase(pid);
  for (const NodeId node : frozen.bounced_nodes) send_route(node, {pid, route});
  for (const auto& [watch, node] : frozen.broken_watches) {
    context_.watches.remove_watch(watch);
    context_.reporter.report_watch_failure(watch, node, SignalFailure::kNodeDownUnknown);
  }
}

void RouteResolver::track_client_route(GlobalId pid, NodeId node) {
  client_routes_.erase(pid);
  if (node == context_.self || !is_enabled(Safeguard::kClientRouteProbe) || !may_be_client(node))
    return;
  client_routes_[pid] = node;
  schedule_client_probes();
}

void RouteResolver::schedule_client_probes() {
  if (client_routes_.empty() || std::exchange(are_client_probes_scheduled_, true)) return;
  context_.endpoint.start_timer(kClientProbeInterval, [this] {
    are_client_probes_scheduled_ = false;
    std::erase_if(client_routes_,
                  [this](const auto& entry) { return context_.endpoint.has_exited(entry.second); });
    for (const auto& [pid, client] : client_routes_) {
      if (!context_.endpoint.is_unreachable(client))
        context_.retained.await_acknowledgement(client);
    }
    schedule_client_probes();
  });
}

}  // namespace alate
