#include "cluster/routing/signal_receiver.h"

#include "cluster/routing/hold_table.h"
#include "cluster/routing/loss_reporter.h"
#include "cluster/routing/route_resolver.h"
#include "cluster/routing/routing_frames.h"
#include "cluster/routing/signal_sender.h"
#include "cluster/wire_format.h"

namespace alate {

void SignalReceiver::handle_frame(NodeId source, ByteView payload) {
  RouteFrames::dispatch(
      payload,
      [&](const BounceFrame& frame) {
        context_.holds.handle_bounce(source, frame.frame_offset, frame.route);
      },
      [&](const RouteFrame& frame) {
        context_.resolver.update_route(frame.location.pid, frame.location.route);
      },
      [&](const EpochFenceFrame& frame) {
        context_.endpoint.fence_epoch(frame.fence.source, frame.fence.epoch);
      },
      [&](RefusalFrame frame) { context_.reporter.handle_refusal(source, frame.frame_offset); },
      [&](const RefusalEndFrame& frame) {
        refused_pairs_.erase({source, {frame.sender, frame.target}});
      });
}

void SignalReceiver::handle_signal_frame(NodeId source, ByteView payload) {
  const uint64_t frame_offset = context_.endpoint.get_current_frame_offset();
  ByteReader reader(payload);
  const SignalHeader header = SignalHeader::read(reader, source, context_.self);
  const RoutedSignal& signal = header.signal;
  Dependencies dependencies;
  if (header.has_dependencies &&
      (is_enabled(Safeguard::kBouncedReferences) ||
       context_.routes.get_route(signal.target).node == context_.self ||
       header.target_version > context_.routes.get_route(signal.target).version))
    dependencies = context_.host.decode_dependencies(source, reader.read_bytes());
  if (header.sender_version != 0)
    context_.resolver.update_route(signal.sender, {source, header.sender_version});
  // A version is disclosed only after its commit, so this may start a prepared process.
  if (header.target_version != 0 && is_enabled(Safeguard::kCommitBySignal))
    context_.resolver.update_route(signal.target, {context_.self, header.target_version});

  if (!refused_pairs_.empty() && would_reveal_gap(signal.kind) &&
      refused_pairs_.contains({source, {signal.sender, signal.target}}))
    return context_.endpoint.order_acknowledgements_after_frame(source);
  const Route route = context_.routes.get_route(signal.target);
  const bool is_current =
      route.node == context_.self &&
      (route.version == header.target_version || !is_enabled(Safeguard::kRouteVersionCheck));
  const bool must_retry =
      context_.resolver.is_frozen(signal.target) && is_enabled(Safeguard::kFrozenBounce);
  if (is_current && !must_retry) {
    // The sender waits for the admission of a large blob, but not for that of a small one.
    if (dependencies.is_refused && signal.kind == SignalKind::kMessage) {
      refused_pairs_.insert({source, {signal.sender, signal.target}});
      RouteFrames::send(context_.endpoint, source, RefusalFrame{frame_offset});
      return context_.endpoint.order_acknowledgements_after_frame(source);
    }
    if (header.is_burst) return accept_burst(signal, source, reader.get_remaining());
    if (signal.kind == SignalKind::kMessage && !header.has_dependencies &&
        !context_.leases.is_unspawned(signal.target) &&
        context_.host.enqueue_message(signal, reader.get_remaining()))
      return context_.endpoint.report_unfinished_frame();
    return accept_signal(signal, source, reader.get_remaining(), dependencies);
  }
  if (must_retry) context_.resolver.get_frozen_process(signal.target).bounced_nodes.insert(source);
  RouteFrames::send(context_.endpoint, source, BounceFrame{frame_offset, route});
  context_.endpoint.order_acknowledgements_after_frame(source);
}

void SignalReceiver::accept_signal(const RoutedSignal& signal, NodeId source, ByteView bytes,
                                   const Dependencies& dependencies) {
  if (is_enabled(Safeguard::kInboxOrder)) context_.host.finish_deliveries(signal.target);
  if (apply_signal(signal, source, bytes, dependencies) ||
      context_.leases.buffer_early_signal(signal, bytes, dependencies)) {
    return;
  }
  if (!starts_watch(signal.kind)) return;
  context_.host.drain_outboxes();  // The last messages of the target precede the answer.
  context_.sender.route_signal(make_failure_answer(signal, SignalFailure::kNoProcess));
}

void SignalReceiver::clear_refusals(NodeId peer) {
  std::erase_if(refused_pairs_, [peer](const auto& entry) { return entry.first == peer; });
}

void SignalReceiver::accept_burst(const RoutedSignal& signal, NodeId source, ByteView payloads) {
  context_.host.finish_deliveries(signal.target);
  if (context_.host.deliver_burst(signal, payloads)) return;
  for (ByteReader reader(payloads); !reader.is_at_end();) {
    accept_signal(signal, source, reader.read_bytes(), {});
  }
}

void SignalReceiver::apply_spawn(const RoutedSignal& signal, NodeId source, ByteView bytes,
                                 const Dependencies& dependencies) {
  const auto early_signals = context_.leases.accept_spawn(signal.target, source);
  // A spawn that was sent again can find its lease expired or revoked.
  if (!early_signals)
    return context_.missed.forward_notice(source, {signal.sender, signal.target, context_.self});
  if (starts_link(signal.kind)) accept_link(signal);
  context_.host.spawn_process(signal, bytes, dependencies, early_signals->empty());
  if (early_signals->empty()) return;
  for (const auto& [early, payload] : *early_signals) {
    accept_signal(early, context_.routes.get_route(early.sender).node, payload.bytes,
                  payload.dependencies);
  }
  context_.resolver.update_direct_delivery(signal.target);
}

void SignalReceiver::accept_link(const RoutedSignal& link) {
  context_.watches.add_watch({SignalKind::kLink, link.target, link.sender},
                             context_.routes.get_route(link.sender));
}

bool SignalReceiver::apply_exit(const RoutedSignal& signal, ByteView bytes,
                                const Dependencies& dependencies) {
  const bool breaks_link =
      signal.failure > SignalFailure::kNoProcess &&
      context_.host.is_watch_held({SignalKind::kLink, signal.target, signal.sender});
  context_.watches.remove_ended_watch(signal, /*is_outgoing=*/false);
  const bool is_delivered = context_.host.deliver_signal(signal, bytes, dependencies);
  // Only this end may have seen the failure, and a link must break at both.
  if (breaks_link) {
    context_.sender.route_signal(
        make_node_down_substitute({signal.kind, signal.target, signal.sender}, context_.self));
  }
  return is_delivered;
}

/// `source` has resent the notice of a move to `route`. If `watch` is still confirmed only at
/// `source`, the original is lost, and another timeout would only delay the report.
void SignalReceiver::fail_unconfirmed_watch(const RoutedSignal& watch, NodeId source, Route route) {
  const std::optional<Route> confirmed = context_.watches.find_confirmed_route(watch);
  if (confirmed && confirmed->node == source && confirmed->version < route.version)
    context_.reporter.fail_watch(watch, source, SignalFailure::kNodeDownUnknown);
}

void SignalReceiver::apply_moved_notice(const RoutedSignal& notice, NodeId source, Route route) {
  const SignalKind kind = notice.ref.node == kNoNode ? SignalKind::kLink : SignalKind::kMonitor;
  const RoutedSignal watch{kind, notice.target, notice.sender, notice.ref};
  // A resent notice has the latest route, to which the watch may not have moved.
  if (notice.failure == SignalFailure::kNone) {
    context_.watches.confirm_watch(watch, route);
    // The notice may have waited for a frozen watcher while the new node timed out.
    if (context_.endpoint.is_unreachable(route.node))
      context_.endpoint.inherit_unconfirmed_duration(route.node, kFailureTimeout);
  }
  context_.resolver.update_route(notice.sender, route);
  // A newer link may be in transit to `source`. It has bounced before the release.
  if (notice.failure != SignalFailure::kNone) {
    context_.holds.call_when_released(watch.target,
                                      [=, this] { fail_unconfirmed_watch(watch, source, route); });
  }
  // The new node would otherwise send the answer to the node on which the watcher was spawned.
  if (notice.target.node != context_.self && route.node != context_.self &&
      !context_.membership.is_down(route.node))
    context_.resolver.send_route(route.node,
                                 {notice.target, context_.routes.get_route(notice.target)});
}

bool SignalReceiver::apply_signal(const RoutedSignal& signal, NodeId source, ByteView bytes,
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
      apply_moved_notice(signal, source, ByteReader(bytes).read_fixed<Route>());
      return true;
    case SignalKind::kLocate:
      if (!context_.host.has_process(signal.target)) return false;
      context_.sender.send_signal({SignalKind::kResult, signal.target, signal.sender, signal.ref},
                                  encode_fields(context_.self));
      return true;
    case SignalKind::kMigrate:
      if (!context_.host.has_process(signal.target)) return false;
      context_.resolver.get_listener().handle_migration_request(
          signal, ByteReader(bytes).read_fixed<NodeId>());
      return true;
    case SignalKind::kLink:
      accept_link(signal);
      break;
    case SignalKind::kUnlink: {
      const bool is_delivered = context_.host.deliver_signal(signal, bytes, dependencies);
      // The target ignores an unlink that has crossed its later link.
      if (!context_.host.is_watch_held({SignalKind::kLink, signal.target, signal.sender}))
        context_.watches.remove_ended_watch(signal, /*is_outgoing=*/false);
      return is_delivered;
    }
    case SignalKind::kExit:
      return apply_exit(signal, bytes, dependencies);
    default:
      context_.watches.remove_ended_watch(signal, /*is_outgoing=*/false);
  }
  return context_.host.deliver_signal(signal, bytes, dependencies);
}

}  // namespace alate
