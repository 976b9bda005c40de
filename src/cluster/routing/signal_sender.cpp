#include "cluster/routing/signal_sender.h"

#include <algorithm>

#include "cluster/membership/reconnection.h"
#include "cluster/routing/hold_table.h"
#include "cluster/routing/loss_reporter.h"
#include "cluster/routing/retained_signals.h"
#include "cluster/routing/route_resolver.h"
#include "cluster/routing/routing_frames.h"
#include "cluster/routing/signal_receiver.h"

namespace alate {
namespace {

constexpr size_t kMaxHeldByteCount = 1 << 20;
/// Such a reply takes no more memory than its call, so it never makes a server wait for one caller.
constexpr size_t kMaxUnblockedReplySize = 1 << 10;
/// The end of a lookup visits every hold that awaits one.
constexpr size_t kMaxLookupHoldCount = 256;

}  // namespace

void SignalSender::end_burst(const RoutedSignal& signal, ByteView payloads) {
  ByteReader reader(payloads);
  if (const LossMark* mark = context_.losses.find_mark(signal.sender, signal.target)) {
    for (const NodeId node = mark->node; !reader.is_at_end();)
      context_.reporter.fail_message_after_gap({{signal, {Bytes(reader.read_bytes())}}}, node);
  } else if (const Route route = context_.routes.get_route(signal.target);
             route.node == context_.self || context_.resolver.needs_lookup(route.node) ||
             context_.holds.find_hold(signal.target) != nullptr) {
    while (!reader.is_at_end()) route_signal(signal, reader.read_bytes());
  } else if (!payloads.empty()) {
    send_fences(route.node);
    HeaderBuffer header;
    write_header(header, {.signal = signal, .is_burst = true}, route);
    context_.endpoint.send_frame(route.node, ServiceId::kSignals, header.get_bytes(), Lane::kNormal,
                                 payloads);
  }
  burst_targets_.erase(std::ranges::find(burst_targets_, signal.target));
  context_.resolver.update_direct_delivery(signal.target);
}

bool SignalSender::has_open_burst(GlobalId target) const {
  return std::ranges::count(burst_targets_, target) != 0;
}

SendResult SignalSender::send_signal(const RoutedSignal& signal, ByteView bytes,
                                     const Dependencies& dependencies, size_t expansion_factor) {
  if (!is_message(signal.kind)) {
    if (signal.may_block && bytes.size() > kMaxUnblockedReplySize) {
      const NodeId node = context_.routes.get_route(signal.target).node;
      if (node != context_.self && context_.endpoint.is_congested(node))
        return block_sender(signal.sender, node);
    }
    if (!signal.is_sent_during_pause && context_.retained.is_settling(signal.sender)) {
      RoutedSignal marked = signal;
      marked.is_sent_during_pause = true;
      return send_signal(marked, bytes, dependencies, expansion_factor);
    }
    context_.watches.remove_ended_watch(signal, /*is_outgoing=*/true);
    LossMark* mark = context_.losses.find_mark(signal.sender, signal.target);
    if (mark != nullptr && !mark->is_redelivered && is_answer(signal.kind) &&
        is_enabled(Safeguard::kMarkedAnswerSubstitute) && signal.kind != SignalKind::kResult &&
        !(signal.kind == SignalKind::kReply && std::exchange(mark->has_told_target, true))) {
      route_signal(make_node_down_substitute(signal, context_.self));
    } else {
      route_signal(signal, bytes, dependencies);
      if (signal.kind == SignalKind::kReply) update_gate(signal.target.node, expansion_factor);
    }
    return SendResult::kSent;
  }

  if (starts_watch(signal.kind) && context_.membership.get_self().is_client) {
    const NodeId node = context_.routes.get_route(signal.target).node;
    if (wake_barrier_.must_wait(node) ||
        context_.undelivered.is_loss_deferred(node, {signal.sender, signal.target}))
      return block_sender(signal.sender, node);
  }
  if (const LossMark* mark = context_.losses.find_mark(signal.sender, signal.target))
    return context_.reporter.send_after_failure(signal, mark->node, bytes, dependencies);
  Route route;
  const RouteStatus status = context_.resolver.resolve_route(signal.target, route);
  if (status == RouteStatus::kDown)
    return context_.reporter.send_after_failure(signal, route.node, bytes, dependencies);
  context_.missed.record_send(route.node, signal);
  if (status == RouteStatus::kLookingUp) {
    // The sender waits only if the result can make this send fail. A drain needs a lookup per pid.
    if (!context_.membership.may_answer(route.node) ||
        context_.holds.get_holds().size() >= kMaxLookupHoldCount)
      return block_sender(signal.sender, kNoNode);
    context_.holds.get_hold(signal.target);
  }

  if (!is_enabled(Safeguard::kHoldIsolation) && !context_.holds.get_holds().empty())
    return block_sender(signal.sender, kNoNode);
  if (Hold* hold = context_.holds.find_hold(signal.target)) {
    if (hold->queued_byte_count > kMaxHeldByteCount && is_enabled(Safeguard::kBackpressure)) {
      hold->release_callbacks.emplace_back(
          [this, pid = signal.sender] { context_.host.wake_sender(pid); });
      return SendResult::kBlocked;
    }
  } else if (route.node != context_.self &&
             context_.endpoint.is_congested(route.node, Lane::kNormal, expansion_factor) &&
             is_enabled(Safeguard::kBackpressure)) {
    return block_sender(signal.sender, route.node);
  } else if (transmit_signal(signal, route, bytes, dependencies)) {
    update_gate(route.node, expansion_factor);
    return SendResult::kSent;
  }
  context_.holds.hold_signal(signal, bytes, dependencies);
  return SendResult::kSent;
}

void SignalSender::send_buffered_signal(const RoutedSignal& signal, ByteView bytes,
                                        size_t expansion_factor) {
  const NodeId node = signal.target.node;
  if (signal.kind == SignalKind::kMessage && context_.gate.admits(signal.target)) {
    if (!pending_fences_.empty()) send_fences(node);
    HeaderBuffer header;
    write_header(header, {.signal = signal}, {node, 0});
    context_.endpoint.send_deferrable_frame(node, ServiceId::kSignals, header.get_bytes(), bytes);
  } else if (!is_message(signal.kind)) {
    send_signal(signal, bytes);
  } else if (const LossMark* mark = context_.losses.find_mark(signal.sender, signal.target)) {
    context_.reporter.fail_message_after_gap({{signal, {Bytes(bytes)}}}, mark->node);
  } else {
    route_signal(signal, bytes);
  }
  if (context_.endpoint.is_congested(node, Lane::kNormal, expansion_factor))
    context_.gate.close_node(node);
}

void SignalSender::update_gate(NodeId node, size_t expansion_factor) {
  const bool is_open = node != context_.self && !context_.resolver.needs_lookup(node) &&
                       !context_.missed.has_notices(node) &&
                       !context_.endpoint.is_congested(node, Lane::kNormal, expansion_factor);
  is_open ? context_.gate.open_node(node) : context_.gate.close_node(node);
}

SendResult SignalSender::send_spawn(NodeId node, RoutedSignal& signal, ByteView bytes,
                                    const Dependencies& dependencies) {
  const bool may_wait = signal.kind == SignalKind::kSpawn &&
                        may_reconnect(context_.endpoint, context_.membership, node);
  if (context_.membership.is_down(node) && !may_wait) return SendResult::kNodeDown;
  if (context_.endpoint.is_congested(node)) return block_sender(signal.sender, node);
  const std::optional<GlobalId> pid = context_.leases.take_pid(node, signal.sender);
  if (!pid) return SendResult::kBlocked;
  signal.target = *pid;
  route_signal(signal, bytes, dependencies);
  return SendResult::kSent;
}

void SignalSender::route_signal(const RoutedSignal& signal, ByteView bytes,
                                const Dependencies& dependencies) {
  const Route route = context_.routes.get_route(signal.target);
  if (context_.holds.find_hold(signal.target) != nullptr ||
      context_.resolver.needs_lookup(route.node) ||
      !transmit_signal(signal, route, bytes, dependencies)) {
    context_.holds.hold_signal(signal, bytes, dependencies);
  }
}

bool SignalSender::transmit_signal(const RoutedSignal& signal, Route route, ByteView bytes,
                                   const Dependencies& dependencies) {
  if (route.node == context_.self) {
    if (context_.resolver.is_frozen(signal.target)) return false;
    context_.receiver.accept_signal(signal, context_.self, bytes, dependencies);
    return true;
  }
  const bool has_dependencies = !dependencies.is_empty();
  if (has_dependencies && (!context_.host.prepare_dependencies(route.node, dependencies) ||
                           is_refused(signal, route.node, dependencies)))
    return false;
  if (!pending_fences_.empty()) send_fences(route.node);
  if (starts_watch(signal.kind)) {
    // A repeated kLink may have been held while the link ended.
    if (signal.kind != SignalKind::kLink || context_.host.is_watch_held(signal)) {
      context_.watches.add_watch(signal, route);
    }
    if (is_repeatable_watch(signal.kind)) context_.resolver.schedule_route_check(route.node);
  } else if (signal.kind == SignalKind::kDemonitor ||
             (ends_link(signal.kind) &&
              !context_.host.is_watch_held({SignalKind::kLink, signal.sender, signal.target}))) {
    // The signal that started the watch may have been held until just now. A resent signal may
    // instead be older than the current link.
    context_.watches.remove_ended_watch(signal, /*is_outgoing=*/true);
  }

  HeaderBuffer header;
  write_header(header, {.signal = signal, .has_dependencies = has_dependencies}, route);
  if (!has_dependencies) {
    context_.endpoint.send_frame(route.node, ServiceId::kSignals, header.get_bytes(), Lane::kNormal,
                                 bytes);
  } else {
    frame_prefix_ = header.get_bytes();
    ByteWriter(frame_prefix_)
        .write_bytes(context_.host.encode_dependencies(route.node, dependencies));
    context_.endpoint.send_frame(route.node, ServiceId::kSignals, frame_prefix_, Lane::kNormal,
                                 bytes);
    context_.endpoint.retain_until_acknowledged(route.node, share_attachment(signal, dependencies));
  }
  if (signal.kind != SignalKind::kMessage)
    context_.endpoint.request_urgency(route.node, request_urgency_);
  return true;
}

bool SignalSender::is_refused(const RoutedSignal& signal, NodeId node,
                              const Dependencies& dependencies) {
  return signal.kind == SignalKind::kMessage &&
         context_.host.are_dependencies_refused(node, dependencies);
}

void SignalSender::monitor_node(GlobalId watcher, GlobalId ref, NodeId node) {
  const RoutedSignal watch{SignalKind::kMonitor, watcher, {node, 0}, ref};
  if (context_.membership.is_down(node)) {
    route_signal(make_failure_answer(watch, SignalFailure::kNodeDownNotApplied, node));
  } else {
    context_.watches.add_watch(watch, {node, 0});
  }
}

void SignalSender::demonitor_node(GlobalId watcher, GlobalId ref) {
  context_.watches.remove_watch({SignalKind::kMonitor, watcher, {}, ref});
}

SendResult SignalSender::block_sender(GlobalId sender, NodeId node) {
  blocked_senders_[node].push_back(sender);
  context_.gate.close_node(node);
  return SendResult::kBlocked;
}

void SignalSender::wake_blocked_senders(NodeId peer) {
  const auto entry = blocked_senders_.find(peer);
  if (entry == blocked_senders_.end()) return;
  for (const GlobalId sender : entry->second) context_.host.wake_sender(sender);
  blocked_senders_.erase(entry);
}

void SignalSender::add_fence(const EpochFence& fence) {
  PendingFences& pending = pending_fences_[fence.peer];
  merge_fence(pending.fences, fence);
  pending.are_sent = false;
}

void SignalSender::mark_fences_unsent(NodeId peer) {
  if (const auto pending = pending_fences_.find(peer); pending != pending_fences_.end()) {
    pending->second.are_sent = false;
  }
}

void SignalSender::remove_fences(NodeId peer) { pending_fences_.erase(peer); }

std::shared_ptr<SignalAttachment> SignalSender::share_attachment(const RoutedSignal& signal,
                                                                 const Dependencies& dependencies) {
  std::shared_ptr<SignalAttachment> attachment = last_attachment_.lock();
  if (attachment == nullptr || attachment->sender_client != signal.sender_client ||
      attachment->dependencies.blobs != dependencies.blobs ||
      attachment->dependencies.references != dependencies.references) {
    last_attachment_ = attachment =
        std::make_shared<SignalAttachment>(SignalAttachment{dependencies, signal.sender_client});
  }
  return attachment;
}

void SignalSender::write_header(HeaderBuffer& buffer, SignalHeader&& header, Route route) {
  const Route sender_route = context_.routes.get_route(header.signal.sender);
  header.sender_version = sender_route.node == context_.self ? sender_route.version : 0;
  header.target_version = route.version;
  header.write(buffer, context_.self, route.node);
}

void SignalSender::send_fences(NodeId peer) {
  const auto pending = pending_fences_.find(peer);
  if (pending == pending_fences_.end() || std::exchange(pending->second.are_sent, true)) return;
  for (const EpochFence& fence : pending->second.fences) {
    RouteFrames::send(context_.endpoint, peer, EpochFenceFrame{fence});
  }
}

}  // namespace alate
