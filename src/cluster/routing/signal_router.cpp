// Sending and receiving. Holds and route changes are in signal_router_holds.cpp, and failures are
// in signal_router_losses.cpp.
#include "cluster/routing/signal_router.h"

#include <algorithm>

#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr size_t kMaxHeldByteCount = 1 << 20;
/// The end of a lookup visits every hold that awaits one.
constexpr size_t kMaxLookupHoldCount = 256;

}  // namespace

SignalRouter::SignalRouter(Endpoint& endpoint, Membership& membership, RequestService& requests,
                           SignalHost& host)
    : endpoint_(endpoint),
      membership_(membership),
      host_(host),
      self_(endpoint.get_node_id()),
      watches_(endpoint,
               [this](const RoutedSignal& watch, NodeId node) {
                 fail_watch(watch, node, SignalFailure::kNodeDownUnknown);
               }),
      leases_(
          endpoint, host,
          [this](const RoutedSignal& signal) {
            if (!starts_watch(signal.kind)) return;
            route_signal(make_failure_answer(signal, SignalFailure::kNodeDownNotApplied, self_));
          }),
      directory_(endpoint, membership, requests,
                 [this] {
                   handle_writable(kNoNode);
                   for (const GlobalId pid : std::exchange(holds_awaiting_lookup_, {}))
                     schedule_hold(pid);
                 }),
      undelivered_(endpoint, membership, requests,
                   std::bind_front(&SignalRouter::handle_removed_backlog, this)),
      missed_(endpoint, membership, requests, undelivered_,
              [this](GlobalId target, GlobalId sender, NodeId node) {
                if (host_.has_process(target)) host_.report_loss(target, sender, node);
              }) {
  endpoint.register_service(ServiceId::kSignals, *this);
  endpoint.register_service(ServiceId::kRoutes, control_service_);
  sweep_routes();
}

SendResult SignalRouter::send_signal(const RoutedSignal& signal, ByteView bytes,
                                     const Dependencies& dependencies, size_t expansion_factor) {
  if (!is_message(signal.kind)) {
    watches_.remove_ended_watch(signal, /*is_outgoing=*/true);
    LossMark* mark = losses_.find_mark(signal.sender, signal.target);
    if (mark != nullptr && is_answer(signal.kind) &&
        is_enabled(Safeguard::kMarkedAnswerSubstitute) && signal.kind != SignalKind::kResult &&
        !(signal.kind == SignalKind::kReply && std::exchange(mark->has_told_target, true))) {
      route_signal(make_node_down_substitute(signal, self_));
    } else {
      route_signal(signal, bytes, dependencies);
    }
    return SendResult::kSent;
  }

  if (const LossMark* mark = losses_.find_mark(signal.sender, signal.target))
    return send_after_failure(signal, mark->node, bytes, dependencies);
  Route route;
  const RouteStatus status = resolve_route(signal.target, route);
  if (status == RouteStatus::kDown)
    return send_after_failure(signal, route.node, bytes, dependencies);
  missed_.record_send(route.node, signal);
  if (status == RouteStatus::kLookingUp) {
    // The sender waits only if the result can make this send fail. A drain needs a lookup per pid.
    if (!membership_.may_answer(route.node) || holds_.size() >= kMaxLookupHoldCount)
      return block_sender(signal.sender, kNoNode);
    get_hold(signal.target);
  }

  if (!is_enabled(Safeguard::kHoldIsolation) && !holds_.empty())
    return block_sender(signal.sender, kNoNode);
  if (Hold* hold = find_hold(signal.target)) {
    if (hold->queued_byte_count > kMaxHeldByteCount && is_enabled(Safeguard::kBackpressure)) {
      hold->release_callbacks.emplace_back([this, pid = signal.sender] { host_.wake_sender(pid); });
      return SendResult::kBlocked;
    }
  } else if (route.node != self_ &&
             endpoint_.is_congested(route.node, Lane::kNormal, expansion_factor) &&
             is_enabled(Safeguard::kBackpressure)) {
    return block_sender(signal.sender, route.node);
  } else if (transmit_signal(signal, route, bytes, dependencies)) {
    return SendResult::kSent;
  }
  hold_signal(signal, bytes, dependencies);
  return SendResult::kSent;
}

void SignalRouter::end_burst(const RoutedSignal& signal, ByteView payloads) {
  ByteReader reader(payloads);
  if (const LossMark* mark = losses_.find_mark(signal.sender, signal.target)) {
    // The messages follow a gap that the sender has not been told of, so they are lost too.
    for (const NodeId node = mark->node; !reader.is_at_end();)
      mark_loss({{signal, {Bytes(reader.read_bytes())}}}, node);
  } else if (const Route route = get_route(signal.target); route.node == self_ ||
                                                           needs_lookup(route.node) ||
                                                           find_hold(signal.target) != nullptr) {
    while (!reader.is_at_end()) route_signal(signal, reader.read_bytes());
  } else if (!payloads.empty()) {
    send_fences(route.node);
    HeaderBuffer header;
    write_header(header, {.signal = signal, .is_burst = true}, route);
    endpoint_.send_frame(route.node, ServiceId::kSignals, header.get_bytes(), Lane::kNormal,
                         payloads);
  }
  burst_targets_.erase(std::ranges::find(burst_targets_, signal.target));
  update_direct_delivery(signal.target);
}

SendResult SignalRouter::send_spawn(NodeId node, RoutedSignal& signal, ByteView bytes,
                                    const Dependencies& dependencies) {
  if (membership_.is_down(node)) return SendResult::kNodeDown;
  if (endpoint_.is_congested(node)) return block_sender(signal.sender, node);
  const std::optional<GlobalId> pid = leases_.take_pid(node, signal.sender);
  if (!pid) return SendResult::kBlocked;
  signal.target = *pid;
  route_signal(signal, bytes, dependencies);
  return SendResult::kSent;
}

SendResult SignalRouter::block_sender(GlobalId sender, NodeId node) {
  blocked_senders_[node].push_back(sender);
  return SendResult::kBlocked;
}

void SignalRouter::handle_writable(NodeId peer) {
  const auto entry = blocked_senders_.find(peer);
  if (entry == blocked_senders_.end()) return;
  for (const GlobalId sender : entry->second) host_.wake_sender(sender);
  blocked_senders_.erase(entry);
}

void SignalRouter::monitor_node(GlobalId watcher, GlobalId ref, NodeId node) {
  const RoutedSignal watch{SignalKind::kMonitor, watcher, {node, 0}, ref};
  if (membership_.is_down(node)) {
    route_signal(make_failure_answer(watch, SignalFailure::kNodeDownNotApplied, node));
  } else {
    watches_.add_watch(watch, {node, 0});
  }
}

void SignalRouter::demonitor_node(GlobalId watcher, GlobalId ref) {
  watches_.remove_watch({SignalKind::kMonitor, watcher, {}, ref});
}

/// A drained node may be switched off at any moment, so its bounces cannot be relied on.
bool SignalRouter::needs_lookup(NodeId node) const {
  return node != self_ && (membership_.is_down(node) || membership_.is_draining(node));
}

/// Sets `route` to the best known route of `pid`, asking the directory if necessary.
SignalRouter::RouteStatus SignalRouter::resolve_route(GlobalId pid, Route& route) {
  for (route = get_route(pid); needs_lookup(route.node); route = get_route(pid)) {
    const std::optional<Route> found = is_enabled(Safeguard::kLocationDirectory)
                                           ? directory_.find_route(pid, route.node)
                                           : Route();
    if (!found) return RouteStatus::kLookingUp;
    if (found->version <= route.version) {
      return membership_.may_answer(route.node) ? RouteStatus::kUsable : RouteStatus::kDown;
    }
    update_route(pid, *found);
  }
  return RouteStatus::kUsable;
}

/// Sends a signal whose sender cannot wait.
void SignalRouter::route_signal(const RoutedSignal& signal, ByteView bytes,
                                const Dependencies& dependencies) {
  const Route route = get_route(signal.target);
  if (find_hold(signal.target) != nullptr || needs_lookup(route.node) ||
      !transmit_signal(signal, route, bytes, dependencies)) {
    hold_signal(signal, bytes, dependencies);
  }
}

/// Returns false, having sent nothing, if the signal must be held.
bool SignalRouter::transmit_signal(const RoutedSignal& signal, Route route, ByteView bytes,
                                   const Dependencies& dependencies) {
  if (route.node == self_) {
    if (is_frozen(signal.target)) return false;
    accept_signal(signal, self_, bytes, dependencies);
    return true;
  }
  const bool has_dependencies = !dependencies.is_empty();
  if (has_dependencies && (!host_.prepare_dependencies(route.node, dependencies) ||
                           is_refused(signal, route.node, dependencies)))
    return false;
  if (!pending_fences_.empty()) send_fences(route.node);
  if (starts_watch(signal.kind)) {
    // A repeated kLink may have been held while the link ended.
    if (signal.kind != SignalKind::kLink || host_.is_watch_held(signal)) {
      watches_.add_watch(signal, route);
    }
  } else if (signal.kind == SignalKind::kDemonitor ||
             (ends_link(signal.kind) &&
              !host_.is_watch_held({SignalKind::kLink, signal.sender, signal.target}))) {
    // The signal that started the watch may have been held until just now. A resent signal may
    // instead be older than the current link.
    watches_.remove_ended_watch(signal, /*is_outgoing=*/true);
  }

  HeaderBuffer header;
  write_header(header, {.signal = signal, .has_dependencies = has_dependencies}, route);
  if (!has_dependencies) {
    endpoint_.send_frame(route.node, ServiceId::kSignals, header.get_bytes(), Lane::kNormal, bytes);
  } else {
    frame_prefix_ = header.get_bytes();
    ByteWriter(frame_prefix_).write_bytes(host_.encode_dependencies(route.node, dependencies));
    endpoint_.send_frame(route.node, ServiceId::kSignals, frame_prefix_, Lane::kNormal, bytes);
    endpoint_.retain_until_acknowledged(route.node, share_dependencies(dependencies));
  }
  if (signal.kind != SignalKind::kMessage) endpoint_.request_urgency(route.node, request_urgency_);
  return true;
}

/// The destination itself reports the refusal of any other kind of signal.
bool SignalRouter::is_refused(const RoutedSignal& signal, NodeId node,
                              const Dependencies& dependencies) {
  return signal.kind == SignalKind::kMessage && host_.are_dependencies_refused(node, dependencies);
}

/// Consecutive spawns usually have the same dependencies, and then share one copy.
std::shared_ptr<Dependencies> SignalRouter::share_dependencies(const Dependencies& dependencies) {
  std::shared_ptr<Dependencies> copy = last_dependencies_.lock();
  if (copy == nullptr || copy->blobs != dependencies.blobs ||
      copy->references != dependencies.references) {
    last_dependencies_ = copy = std::make_shared<Dependencies>(dependencies);
  }
  return copy;
}

/// Adds the versions to `header`, and writes it.
void SignalRouter::write_header(HeaderBuffer& buffer, SignalHeader&& header, Route route) {
  const Route sender_route = get_route(header.signal.sender);
  header.sender_version = sender_route.node == self_ ? sender_route.version : 0;
  header.target_version = route.version;
  header.write(buffer, self_, route.node);
}

void SignalRouter::send_fences(NodeId peer) {
  const auto pending = pending_fences_.find(peer);
  if (pending == pending_fences_.end() || std::exchange(pending->second.are_sent, true)) return;
  for (const EpochFence& fence : pending->second.fences) {
    endpoint_.send_frame(peer, ServiceId::kRoutes, encode_fields(ControlType::kFence, fence));
  }
}

void SignalRouter::send_route(NodeId node, const Location& location) {
  endpoint_.send_frame(node, ServiceId::kRoutes, encode_fields(ControlType::kRoute, location));
}

void SignalRouter::preview_frames(std::span<const PreviewedFrame> frames) {
  previewed_targets_.clear();
  for (const auto& [source, payload] : frames) {
    ByteReader reader(payload);
    const GlobalId target = SignalHeader::read(reader, source, self_).signal.target;
    if (target.node == self_) previewed_targets_.push_back(target);
  }
  host_.prefetch_processes(previewed_targets_);
}

void SignalRouter::handle_frame(NodeId source, ByteView payload) {
  const uint64_t frame_offset = endpoint_.get_current_frame_offset();
  ByteReader reader(payload);
  const SignalHeader header = SignalHeader::read(reader, source, self_);
  const RoutedSignal& signal = header.signal;
  Dependencies dependencies;
  if (header.has_dependencies &&
      (is_enabled(Safeguard::kBouncedReferences) || get_route(signal.target).node == self_ ||
       header.target_version > get_route(signal.target).version))
    dependencies = host_.decode_dependencies(source, reader.read_bytes());
  if (header.sender_version != 0) update_route(signal.sender, {source, header.sender_version});
  // A version is disclosed only after its commit, so this may start a prepared process.
  if (header.target_version != 0 && is_enabled(Safeguard::kCommitBySignal))
    update_route(signal.target, {self_, header.target_version});

  if (!refused_pairs_.empty() && would_reveal_gap(signal.kind) &&
      refused_pairs_.contains({source, {signal.sender, signal.target}}))
    return endpoint_.order_acknowledgements_after_frame(source);
  const Route route = get_route(signal.target);
  const bool is_current = route.node == self_ && (route.version == header.target_version ||
                                                  !is_enabled(Safeguard::kRouteVersionCheck));
  const bool must_retry = is_frozen(signal.target) && is_enabled(Safeguard::kFrozenBounce);
  if (is_current && !must_retry) {
    // The sender waits for the admission of a large blob, but not for that of a small one.
    if (dependencies.is_refused && signal.kind == SignalKind::kMessage) {
      refused_pairs_.insert({source, {signal.sender, signal.target}});
      endpoint_.send_frame(source, ServiceId::kRoutes,
                           encode_fields(ControlType::kRefusal, frame_offset));
      return endpoint_.order_acknowledgements_after_frame(source);
    }
    if (header.is_burst) return accept_burst(signal, source, reader.get_remaining());
    return accept_signal(signal, source, reader.get_remaining(), dependencies);
  }
  if (must_retry) frozen_processes_[signal.target].bounced_nodes.insert(source);
  endpoint_.send_frame(source, ServiceId::kRoutes,
                       encode_fields(ControlType::kBounce, frame_offset, route));
  endpoint_.order_acknowledgements_after_frame(source);
}

void SignalRouter::handle_control_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  switch (reader.read_fixed<ControlType>()) {
    case ControlType::kBounce: {
      const auto frame_offset = reader.read_fixed<uint64_t>();
      return handle_bounce(source, frame_offset, reader.read_fixed<Route>());
    }
    case ControlType::kRoute: {
      const auto location = reader.read_fixed<Location>();
      return update_route(location.pid, location.route);
    }
    case ControlType::kRefusal:
      return handle_refusal(source, reader.read_fixed<uint64_t>());
    case ControlType::kRefusalEnd:
      refused_pairs_.erase(
          {source, {reader.read_fixed<GlobalId>(), reader.read_fixed<GlobalId>()}});
      return;
    case ControlType::kFence: {
      const auto fence = reader.read_fixed<EpochFence>();
      return endpoint_.fence_epoch(fence.source, fence.epoch);
    }
  }
  throw DecodeError("unknown routing frame type");
}

/// Handles a signal whose target is at this node, or has exited here.
void SignalRouter::accept_signal(const RoutedSignal& signal, NodeId source, ByteView bytes,
                                 const Dependencies& dependencies) {
  if (apply_signal(signal, source, bytes, dependencies) ||
      leases_.buffer_early_signal(signal, bytes, dependencies)) {
    return;
  }
  if (starts_watch(signal.kind))
    route_signal(make_failure_answer(signal, SignalFailure::kNoProcess));
}

void SignalRouter::accept_burst(const RoutedSignal& signal, NodeId source, ByteView payloads) {
  if (host_.deliver_burst(signal, payloads)) return;
  for (ByteReader reader(payloads); !reader.is_at_end();) {
    accept_signal(signal, source, reader.read_bytes(), {});
  }
}

void SignalRouter::apply_spawn(const RoutedSignal& signal, NodeId source, ByteView bytes,
                               const Dependencies& dependencies) {
  const auto early_signals = leases_.accept_spawn(signal.target, source);
  if (!early_signals) return;
  if (starts_link(signal.kind)) accept_link(signal);
  host_.spawn_process(signal, bytes, dependencies, early_signals->empty());
  if (early_signals->empty()) return;
  for (const auto& [early, payload] : *early_signals) {
    accept_signal(early, get_route(early.sender).node, payload.bytes, payload.dependencies);
  }
  update_direct_delivery(signal.target);
}

void SignalRouter::accept_link(const RoutedSignal& link) {
  watches_.add_watch({SignalKind::kLink, link.target, link.sender}, get_route(link.sender));
}

bool SignalRouter::apply_exit(const RoutedSignal& signal, ByteView bytes,
                              const Dependencies& dependencies) {
  const bool breaks_link = signal.failure > SignalFailure::kNoProcess &&
                           host_.is_watch_held({SignalKind::kLink, signal.target, signal.sender});
  watches_.remove_ended_watch(signal, /*is_outgoing=*/false);
  const bool is_delivered = host_.deliver_signal(signal, bytes, dependencies);
  // Only this end may have seen the failure, and a link must break at both.
  if (breaks_link) {
    route_signal(make_node_down_substitute({signal.kind, signal.target, signal.sender}, self_));
  }
  return is_delivered;
}

void SignalRouter::apply_moved_notice(const RoutedSignal& notice, Route route) {
  const SignalKind kind = notice.ref.node == kNoNode ? SignalKind::kLink : SignalKind::kMonitor;
  // A resent notice has the latest route, to which the watch may not have moved.
  if (notice.failure == SignalFailure::kNone) {
    watches_.confirm_watch({kind, notice.target, notice.sender, notice.ref}, route);
  }
  update_route(notice.sender, route);
}

/// Returns false if the target does not exist.
bool SignalRouter::apply_signal(const RoutedSignal& signal, NodeId source, ByteView bytes,
                                const Dependencies& dependencies) {
  switch (signal.kind) {
    case SignalKind::kMessage:
      break;
    case SignalKind::kSpawn:
    case SignalKind::kSpawnLink:
    case SignalKind::kSpawnMonitor:
      apply_spawn(signal, source, bytes, dependencies);
      return true;
    case SignalKind::kMoved:
      apply_moved_notice(signal, ByteReader(bytes).read_fixed<Route>());
      return true;
    case SignalKind::kLocate:
      if (!host_.has_process(signal.target)) return false;
      route_signal({SignalKind::kResult, signal.target, signal.sender, signal.ref},
                   encode_fields(self_));
      return true;
    case SignalKind::kMigrate:
      if (!host_.has_process(signal.target)) return false;
      listener_->handle_migration_request(signal, ByteReader(bytes).read_fixed<NodeId>());
      return true;
    case SignalKind::kLink:
      accept_link(signal);
      break;
    case SignalKind::kExit:
      return apply_exit(signal, bytes, dependencies);
    default:
      watches_.remove_ended_watch(signal, /*is_outgoing=*/false);
  }
  return host_.deliver_signal(signal, bytes, dependencies);
}

}  // namespace alate
