#include "cluster/routing/loss_reporter.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/membership/reconnection.h"
#include "cluster/routing/hold_table.h"
#include "cluster/routing/hosting_tracker.h"
#include "cluster/routing/retained_signals.h"
#include "cluster/routing/route_resolver.h"
#include "cluster/routing/routing_frames.h"
#include "cluster/routing/signal_receiver.h"
#include "cluster/routing/signal_retries.h"

namespace alate {
namespace {

/// Positive, so that the node's lock is released between two steps.
constexpr std::chrono::microseconds kWatchFailureInterval{50};

bool follows_gap_at(const RoutedSignal& dropped, const RoutedSignal& later) {
  return later.sender == dropped.sender && later.target == dropped.target &&
         would_reveal_gap(later.kind);
}

}  // namespace

void LossReporter::fail_epoch(NodeId peer) {
  context_.gate.close_node(peer);
  context_.sender.mark_fences_unsent(peer);
  context_.undelivered.record_receipt(peer);
  context_.receiver.clear_refusals(peer);
  const std::vector<LostSignal> lost = context_.retained.read_lost_signals(peer);
  const EpochFence fence{context_.self, peer, context_.endpoint.get_epoch(peer) - 1};
  for (const LostSignal& entry : lost) {
    const RoutedSignal& signal = entry.signal;
    if (is_message(signal.kind) && context_.host.has_process(signal.sender)) {
      context_.losses.add_fence(signal.sender, fence);
    }
  }

  // Losses are marked before any watcher is told, so that it cannot send past the gap.
  const bool was_failing = context_.watches.has_failure_steps();
  const std::vector<RoutedSignal> watches =
      context_.watches.begin_failure(is_enabled(Safeguard::kWatchFailure) ? peer : kNoNode);
  if (!was_failing) schedule_watch_failures();
  std::vector<LostSignal> unsent = mark_losses(lost, peer);
  for (const GlobalId pid : context_.holds.restart_holds(peer)) {
    const auto signals =
        context_.holds.take_held_signals(pid, [](const RoutedSignal&) { return true; });
    mark_losses(signals, peer);
    unsent.insert(unsent.end(), signals.begin(), signals.end());
  }

  for (const LostSignal& entry : lost) context_.retries.park_signal(entry.signal, peer);
  for (const RoutedSignal& watch : watches)
    fail_watch(watch, peer, SignalFailure::kNodeDownUnknown);
  for (const LostSignal& entry : lost) {
    // A watch whose target has since left `peer`, perhaps without it, is not among `watches`.
    if (!starts_watch(entry.signal.kind) ||
        context_.routes.get_route(entry.signal.target).node == peer)
      continue;
    const std::optional<Route> route = context_.watches.find_confirmed_route(entry.signal);
    if (!route || route->node != peer) continue;
    if (is_repeatable_watch(entry.signal.kind) &&
        !context_.resolver.is_frozen(entry.signal.sender) &&
        context_.holds.find_hold(entry.signal.target) != nullptr) {
      context_.watches.remove_watch(entry.signal);
      context_.holds.get_hold(entry.signal.target).bounced.push_back(entry);
    } else {
      fail_watch(entry.signal, peer, SignalFailure::kNodeDownUnknown);
    }
  }
  abandon_unsent_signals(unsent, peer);
  context_.retries.retry_lost_signals(peer);
  context_.sender.wake_blocked_senders(peer);
}

void LossReporter::schedule_watch_failures() {
  if (!context_.watches.has_failure_steps()) return;
  context_.endpoint.start_timer(kWatchFailureInterval, [this] {
    auto [node, watches_by_watcher] = context_.watches.continue_failure();
    for (auto& [watcher, watches] : watches_by_watcher) report_watch_failures(watches, node);
    schedule_watch_failures();
  });
}

void LossReporter::report_watch_failures(std::span<RoutedSignal> watches, NodeId node) {
  constexpr SignalFailure kFailure = SignalFailure::kNodeDownUnknown;
  const GlobalId watcher = watches.front().sender;
  if (context_.resolver.is_frozen(watcher)) {
    for (const RoutedSignal& watch : watches) fail_watch(watch, node, kFailure);
    return;
  }
  // Since the end of the epoch, the watcher may have migrated, and `node` may have returned.
  if (context_.routes.get_route(watcher).node != context_.self ||
      !context_.membership.is_down(node)) {
    for (const RoutedSignal& watch : watches) report_watch_failure(watch, node, kFailure);
    return;
  }
  remove_unreported_losses(watcher, node);
  for (RoutedSignal& watch : watches) {
    // Routing the end of a link would take a lookup, so it also waits for the paced retries.
    const SignalKind kind = starts_link(watch.kind) ? SignalKind::kExit : SignalKind::kDemonitor;
    if (watch.target.serial != 0)
      context_.retries.park_signal({kind, watcher, watch.target, watch.ref}, node);
    watch = make_failure_answer(watch, kFailure, node);
  }
  context_.host.finish_deliveries(watcher);
  context_.host.deliver_failures(watches);
}

void LossReporter::remove_unreported_losses(GlobalId sender, NodeId node) {
  context_.hosting.record_report(sender, node);
  for (auto loss = unreported_losses_.lower_bound({sender, {}});
       loss != unreported_losses_.end() && loss->first.sender == sender;)
    loss = loss->second == node ? unreported_losses_.erase(loss) : std::next(loss);
}

SendResult LossReporter::send_after_failure(const RoutedSignal& signal, NodeId node, ByteView bytes,
                                            const Dependencies& dependencies) {
  const LossMark* mark = context_.losses.find_mark(signal.sender, signal.target);
  const std::pair pair(signal.sender, signal.target);
  if (may_defer_loss(signal, node) &&
      (mark == nullptr || (mark->is_silent && context_.undelivered.has_backlog(node, pair)))) {
    if (context_.undelivered.is_full(node))
      return context_.sender.block_sender(signal.sender, node);
    if (mark == nullptr && context_.holds.find_hold(signal.target) != nullptr) {
      context_.holds.hold_signal(signal, bytes, dependencies);  // An earlier message may be held.
    } else {
      mark_loss({{signal, {Bytes(bytes), dependencies}}}, node);
    }
    return SendResult::kSent;
  }
  if (!context_.undelivered.is_loss_deferred(node, pair))
    clear_loss_mark(signal.sender, signal.target);
  context_.missed.record_failure(node, {{signal}});
  return node == kNoNode ? SendResult::kRefused : SendResult::kNodeDown;
}

void LossReporter::mark_loss(const LostSignal& lost, NodeId node, bool is_redeliverable) {
  const RoutedSignal& signal = lost.signal;
  if (signal.kind == SignalKind::kAcknowledgedMessage) context_.missed.record_failure(node, lost);
  // A request needs no mark, because its sender is told by its failure or its timeout.
  if (!is_message(signal.kind) || starts_watch(signal.kind) || !is_enabled(Safeguard::kLossMark))
    return;
  const LossMark* mark = context_.losses.find_mark(signal.sender, signal.target);
  const bool follows_gap = mark != nullptr && !mark->is_redelivered &&
                           !context_.undelivered.has_backlog(node, {signal.sender, signal.target});
  const bool is_kept = is_redeliverable && !follows_gap &&
                       (signal.kind == SignalKind::kMessage || may_defer_loss(signal, node)) &&
                       !context_.endpoint.has_exited(node);
  const bool is_deferred = is_kept && may_defer_loss(signal, node);
  // The target may have left `node`. The retries of a parked signal keep looking it up.
  if (is_deferred && !context_.undelivered.is_loss_deferred(node, {signal.sender, signal.target}))
    context_.retries.park_signal(
        {SignalKind::kDemonitor, signal.sender, signal.target, {context_.self, 0}}, node);
  is_kept ? context_.undelivered.add_message(node, lost, is_deferred)
          : context_.missed.record_failure(node, lost);
  if (is_kept && !signal.is_loss_silent && !context_.membership.get_self().is_client &&
      is_client_node(context_.membership, node))
    context_.replicas.record_message(node, lost);
  add_loss_mark(signal.sender, signal.target,
                {.node = node,
                 .is_silent = signal.is_loss_silent || is_deferred,
                 .sender_client = signal.sender_client,
                 .is_backlog_complete = is_kept});
  if (is_deferred && may_reconnect(context_.endpoint, context_.membership, node) &&
      reconnecting_nodes_.insert(node).second)
    check_reconnection(node);
}

void LossReporter::check_reconnection(NodeId node) {
  constexpr std::chrono::milliseconds kCheckInterval{250};
  if (may_reconnect(context_.endpoint, context_.membership, node)) {
    context_.endpoint.start_timer(kCheckInterval, [this, node] { check_reconnection(node); });
    return;
  }
  reconnecting_nodes_.erase(node);
  for (const auto& [sender, target] : context_.undelivered.end_deferrals(node))
    add_loss_mark(sender, target, {.node = node, .is_backlog_complete = true});
  context_.sender.wake_blocked_senders(node);
}

void LossReporter::handle_removed_backlog(NodeId node, const UndeliveredMessages::ProcessPair& pair,
                                          const UndeliveredMessages::Backlog& backlog,
                                          bool is_deliverable) {
  const auto [sender, target] = pair;
  if (is_deliverable) unreported_losses_.erase({sender, target});
  for (const LostSignal& message : backlog.messages) {
    if (is_deliverable) {
      context_.sender.route_signal(message.signal, message.payload.bytes,
                                   message.payload.dependencies);
    } else {
      context_.missed.record_failure(node, message);
    }
  }
  if (!context_.undelivered.has_backlogs(node)) context_.replicas.withdraw_notices(node);
  if (LossMark* mark = context_.losses.find_mark(sender, target)) {
    if (mark->is_silent && backlog.is_loss_deferred) {
      is_deliverable ? clear_loss_mark(sender, target) : add_loss_mark(sender, target, {node});
    } else if (is_deliverable && mark->is_backlog_complete) {
      mark->is_redelivered = true;
    }
  }
  if (!is_deliverable && !context_.host.has_process(sender)) report_exited_sender(sender);
  context_.sender.wake_blocked_senders(node);
}

void LossReporter::fail_held_signals(GlobalId pid, NodeId node) {
  const auto signals =
      context_.holds.take_held_signals(pid, [](const RoutedSignal&) { return true; });
  mark_losses(signals, node);
  abandon_unsent_signals(signals, node);
}

void LossReporter::handle_refusal(NodeId source, uint64_t frame_offset) {
  std::vector<HeldSignal> signals;
  const RoutedSignal first =
      context_.retained.read_retained_signals(source, frame_offset, signals).signal;
  context_.endpoint.for_each_retained_frame(
      source, ServiceId::kSignals, [&](ByteView, uint64_t offset) {
        if (offset > frame_offset) context_.retained.read_retained_signals(source, offset, signals);
      });
  std::vector<LostSignal> dropped;
  for (HeldSignal& held : signals) {
    if (follows_gap_at(first, held.signal)) dropped.push_back({std::move(held)});
  }
  RouteFrames::send(context_.endpoint, source, RefusalEndFrame{first.sender, first.target});
  refuse_messages(first, source, std::move(dropped));
}

void LossReporter::refuse_messages(RoutedSignal first, NodeId node, std::vector<LostSignal> sent) {
  log_warning("message_refused", {{"peer", context_.membership.get_name(node)}});
  if (context_.holds.find_hold(first.target) != nullptr) {
    std::ranges::move(
        context_.holds.take_held_signals(first.target, std::bind_front(follows_gap_at, first)),
        std::back_inserter(sent));
  }
  for (const LostSignal& lost : sent) {
    mark_loss(lost, kNoNode, /*is_redeliverable=*/false);
    if (starts_watch(lost.signal.kind)) fail_watch(lost.signal, node, SignalFailure::kMemoryLimit);
    context_.retries.park_signal(lost.signal, node);
  }
}

void LossReporter::fail_watch(const RoutedSignal& watch, NodeId node, SignalFailure failure) {
  if (context_.resolver.is_frozen(watch.sender)) {
    context_.resolver.get_frozen_process(watch.sender).broken_watches.emplace_back(watch, node);
    return;
  }
  context_.watches.remove_watch(watch);
  if (context_.host.has_process(watch.sender)) report_watch_failure(watch, node, failure);
}

void LossReporter::report_watch_failure(const RoutedSignal& watch, NodeId node,
                                        SignalFailure failure) {
  using enum SignalKind;
  remove_unreported_losses(watch.sender, node);
  if (!starts_link(watch.kind) && watch.target.serial != 0) {
    const RoutedSignal withdrawal{kDemonitor, watch.sender, watch.target, watch.ref};
    context_.membership.is_down(node) ? context_.retries.park_signal(withdrawal, node)
                                      : context_.sender.route_signal(withdrawal);
  }
  // A hold for a local watcher may wait for a failed node, and has no signal from a remote target.
  const RoutedSignal answer = make_failure_answer(watch, failure, node);
  const Route route = context_.routes.get_route(watch.sender);
  const bool may_bypass_hold =
      route.node == context_.self && context_.routes.get_route(watch.target).node != context_.self;
  if (!may_bypass_hold || !context_.sender.transmit_signal(answer, route, {}, {}))
    context_.sender.route_signal(answer);
}

void LossReporter::clear_loss_mark(GlobalId sender, GlobalId target) {
  const LossMark* mark = context_.losses.find_mark(sender, target);
  if (mark == nullptr) return;
  const NodeId node = mark->node;
  context_.losses.remove_mark(sender, target);
  unreported_losses_.erase({sender, target});
  context_.undelivered.abandon_backlog(node,
                                       {sender, target});  // The next message could overtake it.
  context_.resolver.update_direct_delivery(target);
}

void LossReporter::remove_departed_sender(GlobalId pid) {
  if (!context_.membership.get_self().is_client) {
    for (const auto& [target, mark] : context_.losses.get_losses(pid).marks)
      unreported_losses_.erase({pid, target});
  }
  remove_sender(pid);
}

void LossReporter::remove_sender(GlobalId pid) {
  const SenderLosses losses = context_.losses.take_losses(pid);
  for (const auto& [target, mark] : losses.marks) context_.resolver.update_direct_delivery(target);
}

void LossReporter::handle_sender_exit(GlobalId pid) {
  for (const auto& [target, mark] : context_.losses.get_losses(pid).marks) {
    if (mark.node == kNoNode && !mark.is_silent)
      context_.host.report_unraised_refusal(pid, target, mark.sender_client);
  }
  remove_sender(pid);
  report_exited_sender(pid);
}

void LossReporter::report_exited_sender(GlobalId pid) {
  if (context_.membership.get_self().is_client) return;  // It reports them when it exits.
  for (auto entry = unreported_losses_.lower_bound({pid, {}});
       entry != unreported_losses_.end() && entry->first.sender == pid;) {
    const auto [loss, node] = *entry++;
    if (context_.undelivered.has_backlog(node, {pid, loss.target})) continue;
    unreported_losses_.erase(loss);
    context_.host.report_unraised_loss(pid, loss.target, node);
  }
}

void LossReporter::record_unreported_loss(GlobalId sender, GlobalId target, const LossMark& mark) {
  // A server tells a target on a client instead, through MissedMessages.
  if (!mark.is_silent && !mark.is_redelivered && mark.node != kNoNode &&
      (context_.membership.get_self().is_client || !is_client_node(context_.membership, mark.node)))
    unreported_losses_[{sender, target}] = mark.node;
}

void LossReporter::remove_exited_senders() {
  for (const GlobalId pid : std::exchange(exited_senders_, {})) {
    if (!context_.host.has_process(pid)) handle_sender_exit(pid);
  }
}

void LossReporter::fail_message_after_gap(const LostSignal& message, NodeId node) {
  // A new backlog would precede the redelivered messages, if those are lost again.
  const LossMark* mark = context_.losses.find_mark(message.signal.sender, message.signal.target);
  mark_loss(message, node, /*is_redeliverable=*/!mark->is_redelivered);
  if (!starts_watch(message.signal.kind)) return;
  fail_watch(message.signal, context_.routes.get_route(message.signal.target).node,
             node == kNoNode ? SignalFailure::kMemoryLimit : SignalFailure::kNodeDownNotApplied);
}

void LossReporter::restore_losses(GlobalId pid, const SenderLosses& losses) {
  for (auto [target, mark] : losses.marks) {
    mark.sender_client = context_.host.find_client(pid);
    context_.losses.add_mark(pid, target, mark);  // The process's own state has the pending report.
    if (!context_.membership.get_self().is_client) record_unreported_loss(pid, target, mark);
    context_.resolver.update_direct_delivery(target);
  }
  for (const EpochFence& fence : losses.fences) {
    if (fence.peer == context_.self || context_.endpoint.has_exited(fence.peer)) continue;
    context_.losses.add_fence(pid, fence);
    context_.sender.add_fence(fence);
  }
}

void LossReporter::record_parked_signal(const RoutedSignal& signal, NodeId node) {
  if (!context_.membership.get_self().is_client || is_own_process(signal.target)) return;
  // The sleep of this client has already failed the calls to it.
  const bool is_awaited_reply = signal.kind == SignalKind::kReply && !signal.is_loss_silent &&
                                signal.failure == SignalFailure::kNone &&
                                !context_.endpoint.has_resumed_within(kFailureTimeout);
  if (is_awaited_reply || signal.kind == SignalKind::kKill)
    unreported_losses_[{signal.sender, signal.target, signal.kind}] = node;
}

void LossReporter::record_retry(const RoutedSignal& signal) {
  if (signal.kind == SignalKind::kKill)
    unreported_losses_.erase({signal.sender, signal.target, signal.kind});
}

void LossReporter::record_own_process(GlobalId pid) {
  const auto next = own_pid_ranges_.upper_bound(pid);
  const bool extends_range = next != own_pid_ranges_.begin() &&
                             std::prev(next)->first.node == pid.node &&
                             std::prev(next)->second == pid.serial;
  (extends_range ? std::prev(next)->second : own_pid_ranges_[pid]) = pid.serial + 1;
}

bool LossReporter::is_own_process(GlobalId pid) const {
  const auto next = own_pid_ranges_.upper_bound(pid);
  return next != own_pid_ranges_.begin() && std::prev(next)->first.node == pid.node &&
         pid.serial < std::prev(next)->second;
}

std::map<LossReporter::UnreportedLoss, NodeId> LossReporter::list_unreported_losses() const {
  auto losses = unreported_losses_;
  std::erase_if(losses, [this](const auto& entry) {
    return entry.first.kind != SignalKind::kMessage && context_.membership.has_ended(entry.second);
  });
  return losses;
}

bool LossReporter::may_defer_loss(const RoutedSignal& signal, NodeId node) {
  if (signal.kind == SignalKind::kSpawn)
    return may_reconnect(context_.endpoint, context_.membership, node);
  return signal.kind == SignalKind::kMessage && !signal.is_loss_silent &&
         context_.routes.get_route(signal.target).node == node &&
         !context_.endpoint.is_abandoned(node) &&
         (context_.host.find_client(signal.sender) == node ||
          may_reconnect(context_.endpoint, context_.membership, node));
}

std::vector<LostSignal> LossReporter::mark_losses(const std::vector<LostSignal>& lost,
                                                  NodeId node) {
  std::map<GlobalId, std::set<GlobalId>> senders_by_held_target;
  for (const LostSignal& entry : lost) {
    const Hold* hold = context_.holds.find_hold(entry.signal.target);
    // A bounced signal may precede `entry`, or be `entry` itself.
    mark_loss(entry, node, /*is_redeliverable=*/hold == nullptr || hold->bounced.empty());
    if (is_message(entry.signal.kind) && hold != nullptr) {
      senders_by_held_target[entry.signal.target].insert(entry.signal.sender);
    }
  }
  std::vector<LostSignal> unsent;
  if (!is_enabled(Safeguard::kHeldSignalFailure)) return unsent;
  for (const auto& entry : senders_by_held_target) {
    const bool is_redeliverable = context_.holds.find_hold(entry.first)->bounced.empty();
    const auto has_loss = [&](const RoutedSignal& held) {
      return entry.second.contains(held.sender);
    };
    for (LostSignal& held : context_.holds.take_held_signals(entry.first, has_loss))
      mark_loss(unsent.emplace_back(std::move(held)), node, is_redeliverable);
  }
  return unsent;
}

void LossReporter::abandon_unsent_signals(const std::vector<LostSignal>& signals, NodeId node) {
  const SignalFailure failure = is_enabled(Safeguard::kLookupNodeDown)
                                    ? SignalFailure::kNodeDownNotApplied
                                    : SignalFailure::kNoProcess;
  for (const LostSignal& lost : signals) {
    if (starts_watch(lost.signal.kind)) fail_watch(lost.signal, node, failure);
    context_.retries.park_signal(lost.signal, node);
  }
}

void LossReporter::add_loss_mark(GlobalId sender, GlobalId target, const LossMark& mark) {
  if (!is_enabled(Safeguard::kExitedSenderMark) && !context_.host.has_process(sender)) return;
  const bool must_report = context_.losses.add_mark(sender, target, mark);
  record_unreported_loss(sender, target, mark);
  if (!context_.host.has_process(sender)) {
    exited_senders_.push_back(sender);
    context_.endpoint.request_flush(ServiceId::kSignals);
  } else if (must_report) {
    context_.host.report_loss(sender, target, mark.node);
  }
  context_.resolver.update_direct_delivery(target);
}

}  // namespace alate
