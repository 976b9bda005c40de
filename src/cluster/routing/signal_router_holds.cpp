#include <algorithm>

#include "base/format_count.h"
#include "cluster/routing/signal_router.h"

namespace alate {
namespace {

/// Above this many unacknowledged bytes, waiting one round trip is cheaper than searching them.
constexpr size_t kMaxSearchedByteCount = 4 << 10;
constexpr auto kRouteSweepInterval = std::chrono::minutes(2);
constexpr auto kClientProbeInterval = std::chrono::seconds(2);

}  // namespace

SignalRouter::Hold& SignalRouter::get_hold(GlobalId pid) {
  std::unique_ptr<Hold>& hold = holds_[pid];
  if (hold == nullptr) {
    hold = std::make_unique<Hold>();
    schedule_hold(pid);
  }
  return *hold;
}

void SignalRouter::hold_signal(const RoutedSignal& signal, ByteView bytes,
                               const Dependencies& dependencies) {
  Hold& hold = get_hold(signal.target);
  hold.queued_byte_count += sizeof(HeldSignal) + bytes.size();
  const bool keeps_order = is_enabled(Safeguard::kHoldOrder) || !dependencies.is_empty();
  if (!keeps_order && transmit_signal(signal, get_route(signal.target), bytes, {})) return;
  hold.queued.push_back({signal, {Bytes(bytes), dependencies}});
}

/// Holds advance only in handle_flush(), so no caller sees one disappear.
void SignalRouter::schedule_hold(GlobalId pid) {
  scheduled_holds_.push_back(pid);
  endpoint_.request_flush(ServiceId::kSignals);
}

void SignalRouter::handle_dependencies_ready() {
  for (const auto& [pid, hold] : holds_) schedule_hold(pid);
}

void SignalRouter::handle_flush() {
  std::vector<GlobalId> pids = std::exchange(scheduled_holds_, {});
  std::ranges::sort(pids);  // Held spawns then start in the order in which they were made.
  pids.erase(std::unique(pids.begin(), pids.end()), pids.end());
  for (const GlobalId pid : pids) advance_hold(pid);
  if (!settling_senders_.empty()) check_settling_senders();
}

void SignalRouter::advance_hold(GlobalId pid) {
  Hold* hold = find_hold(pid);
  if (hold == nullptr || hold->is_settling) return;
  for (; !hold->bounced.empty(); hold->bounced.pop_back()) {
    hold->queued.push_front(std::move(hold->bounced.back()));
  }

  const NodeId awaited_node = transmit_held_signals(pid, *hold);
  if (awaited_node != kNoNode) endpoint_.watch_peer(awaited_node);
  if (hold->watched_node != kNoNode) endpoint_.unwatch_peer(hold->watched_node);
  hold->watched_node = awaited_node;
  if (!hold->queued.empty() || hold->is_settling) return;

  const auto callbacks = std::move(hold->release_callbacks);
  holds_.erase(pid);
  update_direct_delivery(pid);
  for (const auto& callback : callbacks) callback();
}

/// Returns the node that the remaining signals wait for, if any.
NodeId SignalRouter::transmit_held_signals(GlobalId pid, Hold& hold) {
  while (!hold.queued.empty()) {
    Route route = get_route(pid);
    // A spawn fails only with its lease's epoch, which also releases the pid at the target.
    const RouteStatus status = is_spawn(hold.queued.front().signal.kind)
                                   ? RouteStatus::kUsable
                                   : resolve_route(pid, route);
    if (status == RouteStatus::kLookingUp) holds_awaiting_lookup_.push_back(pid);
    if (status == RouteStatus::kLookingUp || hold.is_settling) return kNoNode;
    if (status == RouteStatus::kDown) {
      fail_held_signals(pid, route.node);
      continue;
    }
    if (hold.frozen_version == route.version) return route.node;

    HeldSignal held = std::move(hold.queued.front());
    hold.queued.pop_front();
    if (!transmit_signal(held.signal, route, held.payload.bytes, held.payload.dependencies)) {
      const HeldSignal& first = hold.queued.emplace_front(std::move(held));
      if (route.node == self_) return kNoNode;
      if (!is_refused(first.signal, route.node, first.payload.dependencies)) return route.node;
      refuse_messages(first.signal, route.node);
    }
  }
  return kNoNode;
}

void SignalRouter::update_route(GlobalId pid, Route route) {
  const Route old_route = get_route(pid);
  if (route.version <= old_route.version) return;
  routes_.get_entry(pid).route = route;
  track_client_route(pid, route.node);
  if (losses_.has_marks_for(pid)) undelivered_.abandon_backlogs_for(old_route.node, pid);
  if (may_have_signals_in_flight(pid, old_route.node)) settle_route(pid, old_route.node);
  if (find_hold(pid) != nullptr) schedule_hold(pid);

  if (is_frozen(pid)) unfreeze_process(pid, route);
  // If the source failed just after its commit, only this frame starts the watched process.
  if (watches_.move_target(pid, route)) send_route(route.node, {pid, route});
  listener_->handle_route_change(pid, route);
  update_direct_delivery(pid);
}

void SignalRouter::unfreeze_process(GlobalId pid, Route route) {
  const FrozenProcess frozen = std::move(frozen_processes_.at(pid));
  frozen_processes_.erase(pid);
  for (const NodeId node : frozen.bounced_nodes) send_route(node, {pid, route});
  for (const auto& [watch, node] : frozen.broken_watches) {
    watches_.remove_watch(watch);
    report_watch_failure(watch, node, SignalFailure::kNodeDownUnknown);
  }
}

void SignalRouter::update_direct_delivery(GlobalId pid) {
  if (get_route(pid).node != self_ || is_frozen(pid)) return;
  host_.set_direct_delivery(pid, find_hold(pid) == nullptr && !losses_.has_marks_for(pid) &&
                                     std::ranges::count(burst_targets_, pid) == 0);
}

void SignalRouter::set_route_retained(GlobalId pid, bool is_retained) {
  routes_.get_entry(pid).is_retained = is_retained;
}

void SignalRouter::for_each_unacknowledged_signal(
    NodeId peer, const std::function<void(const RoutedSignal&)>& visit) {
  endpoint_.for_each_retained_frame(peer, ServiceId::kSignals, [&](ByteView payload, uint64_t) {
    ByteReader reader(payload);
    visit(SignalHeader::read(reader, self_, peer).signal);
  });
}

bool SignalRouter::may_have_signals_in_flight(GlobalId pid, NodeId node) {
  if (node == self_) return false;
  if (endpoint_.get_retained_size(node) > kMaxSearchedByteCount) return true;
  bool is_found = false;
  for_each_unacknowledged_signal(
      node, [&](const RoutedSignal& signal) { is_found |= signal.target == pid; });
  return is_found;
}

/// Holds the signals for `pid` until `old_node` has accepted or bounced every one sent to it.
void SignalRouter::settle_route(GlobalId pid, NodeId old_node) {
  Hold& hold = get_hold(pid);
  if (!is_enabled(Safeguard::kRouteSettling)) return schedule_hold(pid);
  if (std::exchange(hold.is_settling, true)) return;
  endpoint_.call_when_acknowledged(old_node, [this, pid, &hold](bool /*is_acknowledged*/) {
    hold.is_settling = false;
    schedule_hold(pid);
  });
}

SignalHeader SignalRouter::read_retained_signals(NodeId peer, uint64_t frame_offset,
                                                 std::vector<HeldSignal>& signals) {
  const std::optional<RetainedFrame> frame = endpoint_.find_retained_frame(peer, frame_offset);
  if (!frame) throw DecodeError("frame_offset names a frame that is not retained");
  ByteReader reader(frame->payload);
  const SignalHeader header = SignalHeader::read(reader, self_, peer);
  HeldSignal held{header.signal};
  if (header.has_dependencies) {
    if (frame->attachment == nullptr) throw DecodeError("frame_offset does not name a signal");
    reader.read_bytes();
    held.payload.dependencies = *static_cast<const Dependencies*>(frame->attachment.get());
  }
  if (!is_enabled(Safeguard::kDependencyRetention)) held.payload.dependencies = {};
  do {
    signals.emplace_back(held).payload.bytes =
        header.is_burst ? reader.read_bytes() : reader.get_remaining();
  } while (header.is_burst && !reader.is_at_end());
  return header;
}

void SignalRouter::handle_bounce(NodeId source, uint64_t frame_offset, Route route) {
  std::vector<HeldSignal> signals;
  const SignalHeader header = read_retained_signals(source, frame_offset, signals);
  const GlobalId pid = header.signal.target;
  if (starts_watch(header.signal.kind)) watches_.remove_watch(header.signal);
  Hold& hold = get_hold(pid);
  const bool starts_round = hold.bounced.empty();
  std::ranges::move(signals, std::back_inserter(hold.bounced));
  if (route.version == header.target_version) hold.frozen_version = route.version;
  settle_route(pid, source);
  update_route(pid, route);

  constexpr int kBounceCountBeforePin = 3;
  if (starts_round && ++routes_.get_entry(pid).bounce_count == kBounceCountBeforePin) {
    routes_.get_entry(pid).bounce_count = 0;
    listener_->request_pin(pid);
  }
}

void SignalRouter::call_when_released(GlobalId target, std::function<void()> callback) {
  Hold* hold = find_hold(target);
  if (hold == nullptr) return callback();
  hold->release_callbacks.push_back(std::move(callback));
}

void SignalRouter::call_when_settled(GlobalId sender, std::function<void()> callback) {
  settling_senders_[sender] = std::move(callback);
  endpoint_.request_flush(ServiceId::kSignals);
}

/// Asks `peer` to acknowledge at once, and then checks the settling senders again.
void SignalRouter::await_acknowledgement(NodeId peer) {
  if (!awaited_peers_.insert(peer).second) return;
  endpoint_.call_when_acknowledged(peer, [this, peer](bool /*is_acknowledged*/) {
    awaited_peers_.erase(peer);
    endpoint_.request_flush(ServiceId::kSignals);
  });
}

/// One pass over the unsettled signals serves every waiting sender, so sending counts nothing.
void SignalRouter::check_settling_senders() {
  auto settled = std::exchange(settling_senders_, {});
  const auto keep_waiting = [&](const RoutedSignal& signal) {
    if (signal.kind == SignalKind::kMoved) return false;  // Left over from an earlier departure.
    settling_senders_.insert(settled.extract(signal.sender));
    return settling_senders_.contains(signal.sender);
  };
  if (is_enabled(Safeguard::kSenderSettling)) {
    for (const NodeId peer : endpoint_.list_peers_with_retained_frames()) {
      bool is_awaited = false;
      for_each_unacknowledged_signal(
          peer, [&](const RoutedSignal& signal) { is_awaited |= keep_waiting(signal); });
      if (is_awaited) await_acknowledgement(peer);
    }
    for (const auto& [pid, hold] : holds_) {
      keep_waiting({.sender = pid});  // The failure of one of its requests may be held.
      for (const HeldSignal& held : hold->bounced) keep_waiting(held.signal);
      for (const HeldSignal& held : hold->queued) keep_waiting(held.signal);
    }
  }
  for (const auto& [sender, callback] : settled) {
    for (const auto& [target, mark] : get_losses(sender).marks)
      undelivered_.abandon_backlog(mark.node, {sender, target});
    callback();
  }
}

void SignalRouter::continue_drain(std::vector<std::string>& remaining) {
  size_t signal_count = 0;
  for (const NodeId peer : endpoint_.list_peers_with_retained_frames()) {
    const size_t previous_count = signal_count;
    for_each_unacknowledged_signal(peer, [&](const RoutedSignal&) { ++signal_count; });
    if (signal_count != previous_count) await_acknowledgement(peer);
  }
  for (const auto& [pid, hold] : holds_) signal_count += hold->bounced.size() + hold->queued.size();
  if (signal_count > 0) remaining.push_back(format_count(signal_count, "undelivered signal"));
}

/// Forgetting a route is a route change, so it also waits for the route's signals.
void SignalRouter::sweep_routes() {
  routes_.remove_unused_entries([this](GlobalId pid, Route route) {
    if (find_hold(pid) != nullptr || may_have_signals_in_flight(pid, route.node)) return false;
    client_routes_.erase(pid);
    return true;
  });
  endpoint_.start_timer(kRouteSweepInterval, [this] { sweep_routes(); });
}

void SignalRouter::track_client_route(GlobalId pid, NodeId node) {
  client_routes_.erase(pid);
  if (node == self_ || !is_enabled(Safeguard::kClientRouteProbe)) return;
  const Member* member = membership_.find_member(node);
  if (member != nullptr && !member->is_client) return;
  client_routes_[pid] = node;
  schedule_client_probes();
}

/// Gossip does not report the crash of a client. Without probes, a route to one would be used until
/// a signal timed out on it, however long ago the process had left and the client had crashed.
void SignalRouter::schedule_client_probes() {
  if (client_routes_.empty() || std::exchange(are_client_probes_scheduled_, true)) return;
  endpoint_.start_timer(kClientProbeInterval, [this] {
    are_client_probes_scheduled_ = false;
    std::erase_if(client_routes_,
                  [this](const auto& entry) { return endpoint_.has_exited(entry.second); });
    for (const auto& [pid, client] : client_routes_) {
      if (!endpoint_.is_unreachable(client)) await_acknowledgement(client);
    }
    schedule_client_probes();
  });
}

}  // namespace alate
