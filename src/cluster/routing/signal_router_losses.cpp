#include <algorithm>

#include "base/log.h"
#include "cluster/routing/signal_router.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr auto kParkedRetryInterval = std::chrono::seconds(4);
/// While their node is down, each signal needs a hold and a lookup, so many are retried in slices.
constexpr size_t kParkedSliceSize = 1024;
constexpr auto kMinParkedSliceInterval = std::chrono::milliseconds(50);
constexpr auto kParkedRetention = std::chrono::minutes(10);
/// A process may have left just before the exit, and the directory may not know that yet.
constexpr auto kRetentionAfterExit = std::chrono::seconds(10);

bool follows_gap_at(const RoutedSignal& dropped, const RoutedSignal& later) {
  return later.sender == dropped.sender && later.target == dropped.target &&
         would_reveal_gap(later.kind);
}

}  // namespace

void SignalRouter::handle_epoch_end(NodeId peer) {
  if (const auto pending = pending_fences_.find(peer); pending != pending_fences_.end()) {
    pending->second.are_sent = false;
  }
  undelivered_.record_receipt(peer);
  std::erase_if(refused_pairs_, [peer](const auto& entry) { return entry.first == peer; });
  const std::vector<LostSignal> lost = read_lost_signals(peer);
  const EpochFence fence{self_, peer, endpoint_.get_epoch(peer) - 1};
  for (const LostSignal& entry : lost) {
    const RoutedSignal& signal = entry.signal;
    if (is_message(signal.kind) && host_.has_process(signal.sender)) {
      losses_.add_fence(signal.sender, fence);
    }
  }

  // Losses are marked before any watcher is told, so that it cannot send past the gap.
  const std::vector<RoutedSignal> watches =
      watches_.list_watches(is_enabled(Safeguard::kWatchFailure) ? peer : kNoNode);
  std::vector<LostSignal> unsent = mark_losses(lost, peer);
  for (const auto& [pid, hold] : holds_) {
    if (get_route(pid).node != peer) continue;
    hold->frozen_version.reset();  // The report of the decision may be among the lost frames.
    schedule_hold(pid);
    if (std::ranges::none_of(hold->queued,
                             [](const auto& held) { return is_spawn(held.signal.kind); }))
      continue;
    const auto signals = take_held_signals(pid, [](const RoutedSignal&) { return true; });
    mark_losses(signals, peer);
    unsent.insert(unsent.end(), signals.begin(), signals.end());
  }

  for (const LostSignal& entry : lost) park_signal(entry.signal, peer);
  for (const RoutedSignal& watch : watches)
    fail_watch(watch, peer, SignalFailure::kNodeDownUnknown);
  abandon_unsent_signals(unsent, peer);
  retry_lost_signals(peer);
  handle_writable(peer);
}

void SignalRouter::handle_peer_exit(NodeId peer) {
  pending_fences_.erase(peer);
  undelivered_.handle_peer_exit(peer);
}

std::vector<LostSignal> SignalRouter::read_lost_signals(NodeId peer) {
  const uint64_t epoch = endpoint_.get_epoch_receipt().epoch;
  std::vector<LostSignal> lost;
  endpoint_.for_each_retained_frame(peer, ServiceId::kSignals, [&](ByteView, uint64_t offset) {
    std::vector<HeldSignal> signals;
    read_retained_signals(peer, offset, signals);
    for (HeldSignal& held : signals) lost.push_back({std::move(held), {{epoch, offset}}});
  });
  return lost;
}

/// `node` is down, or is that of the pair's loss mark.
SendResult SignalRouter::send_after_failure(const RoutedSignal& signal, NodeId node, ByteView bytes,
                                            const Dependencies& dependencies) {
  const LossMark* mark = losses_.find_mark(signal.sender, signal.target);
  const std::pair pair(signal.sender, signal.target);
  if (may_defer_loss(signal, node) &&
      (mark == nullptr || (mark->is_silent && undelivered_.has_backlog(node, pair)))) {
    if (undelivered_.is_full(node)) return block_sender(signal.sender, node);
    mark_loss({{signal, {Bytes(bytes), dependencies}}}, node);
    return SendResult::kSent;
  }
  if (!undelivered_.is_loss_deferred(node, pair)) clear_loss_mark(signal.sender, signal.target);
  missed_.record_failure(node, {{signal}});
  return node == kNoNode ? SendResult::kRefused : SendResult::kNodeDown;
}

/// A client's processes outlast its sleep, so their messages to it wait instead of failing.
bool SignalRouter::may_defer_loss(const RoutedSignal& signal, NodeId node) {
  return signal.kind == SignalKind::kMessage && !signal.is_loss_silent &&
         get_route(signal.target).node == node && host_.find_client(signal.sender) == node &&
         !endpoint_.is_abandoned(node);
}

/// Marks the pair of each message in `lost`. Removes and returns the held signals of those pairs.
std::vector<LostSignal> SignalRouter::mark_losses(const std::vector<LostSignal>& lost,
                                                  NodeId node) {
  std::map<GlobalId, std::set<GlobalId>> senders_by_held_target;
  for (const LostSignal& entry : lost) {
    const Hold* hold = find_hold(entry.signal.target);
    // A bounced signal may precede `entry`, or be `entry` itself.
    mark_loss(entry, node, /*is_redeliverable=*/hold == nullptr || hold->bounced.empty());
    if (is_message(entry.signal.kind) && hold != nullptr) {
      senders_by_held_target[entry.signal.target].insert(entry.signal.sender);
    }
  }
  std::vector<LostSignal> unsent;
  if (!is_enabled(Safeguard::kHeldSignalFailure)) return unsent;
  for (const auto& entry : senders_by_held_target) {
    const bool is_redeliverable = find_hold(entry.first)->bounced.empty();
    const auto has_loss = [&](const RoutedSignal& held) {
      return entry.second.contains(held.sender);
    };
    for (LostSignal& held : take_held_signals(entry.first, has_loss))
      mark_loss(unsent.emplace_back(std::move(held)), node, is_redeliverable);
  }
  return unsent;
}

void SignalRouter::mark_loss(const LostSignal& lost, NodeId node, bool is_redeliverable) {
  const RoutedSignal& signal = lost.signal;
  if (signal.kind == SignalKind::kAcknowledgedMessage) missed_.record_failure(node, lost);
  // A request needs no mark, because its sender is told by its failure or its timeout.
  if (!is_message(signal.kind) || starts_watch(signal.kind) || !is_enabled(Safeguard::kLossMark))
    return;
  const bool follows_gap = losses_.find_mark(signal.sender, signal.target) != nullptr &&
                           !undelivered_.has_backlog(node, {signal.sender, signal.target});
  const bool is_kept = is_redeliverable && !follows_gap && signal.kind == SignalKind::kMessage &&
                       !endpoint_.has_exited(node);
  const bool is_deferred = is_kept && may_defer_loss(signal, node);
  // The target may have left `node`. The retries of a parked signal keep looking it up.
  if (is_deferred && !undelivered_.is_loss_deferred(node, {signal.sender, signal.target}))
    park_signal({SignalKind::kDemonitor, signal.sender, signal.target, {self_, 0}}, node);
  is_kept ? undelivered_.add_message(node, lost, is_deferred) : missed_.record_failure(node, lost);
  add_loss_mark(signal.sender, signal.target, {node, signal.is_loss_silent || is_deferred});
}

void SignalRouter::handle_removed_backlog(NodeId node, const UndeliveredMessages::ProcessPair& pair,
                                          const UndeliveredMessages::Backlog& backlog,
                                          bool is_deliverable) {
  const auto [sender, target] = pair;
  for (const LostSignal& message : backlog.messages) {
    if (is_deliverable) {
      route_signal(message.signal, message.payload.bytes, message.payload.dependencies);
    } else {
      missed_.record_failure(node, message);
    }
  }
  if (const LossMark* mark = losses_.find_mark(sender, target);
      mark != nullptr && mark->is_silent && backlog.is_loss_deferred)
    is_deliverable ? clear_loss_mark(sender, target) : add_loss_mark(sender, target, {node});
  handle_writable(node);
}

std::vector<LostSignal> SignalRouter::take_held_signals(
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

/// `pid` is at `node`, which is down, and the directory knows no other route.
void SignalRouter::fail_held_signals(GlobalId pid, NodeId node) {
  const auto signals = take_held_signals(pid, [](const RoutedSignal&) { return true; });
  mark_losses(signals, node);
  abandon_unsent_signals(signals, node);
}

void SignalRouter::handle_refusal(NodeId source, uint64_t frame_offset) {
  std::vector<HeldSignal> signals;
  const RoutedSignal first = read_retained_signals(source, frame_offset, signals).signal;
  endpoint_.for_each_retained_frame(source, ServiceId::kSignals, [&](ByteView, uint64_t offset) {
    if (offset > frame_offset) read_retained_signals(source, offset, signals);
  });
  std::vector<LostSignal> dropped;
  for (HeldSignal& held : signals) {
    if (follows_gap_at(first, held.signal)) dropped.push_back({std::move(held)});
  }
  endpoint_.send_frame(source, ServiceId::kRoutes,
                       encode_fields(ControlType::kRefusalEnd, first.sender, first.target));
  refuse_messages(first, source, std::move(dropped));
}

/// The message `first` does not fit at `node`. Fails `sent` and the held signals that follow it.
void SignalRouter::refuse_messages(RoutedSignal first, NodeId node, std::vector<LostSignal> sent) {
  log_warning("message_refused", {{"peer", membership_.get_name(node)}});
  if (find_hold(first.target) != nullptr) {
    std::ranges::move(take_held_signals(first.target, std::bind_front(follows_gap_at, first)),
                      std::back_inserter(sent));
  }
  for (const LostSignal& lost : sent) {
    mark_loss(lost, kNoNode, /*is_redeliverable=*/false);
    if (starts_watch(lost.signal.kind)) fail_watch(lost.signal, node, SignalFailure::kMemoryLimit);
    park_signal(lost.signal, node);
  }
}

void SignalRouter::abandon_unsent_signals(const std::vector<LostSignal>& signals, NodeId node) {
  const SignalFailure failure = is_enabled(Safeguard::kLookupNodeDown)
                                    ? SignalFailure::kNodeDownNotApplied
                                    : SignalFailure::kNoProcess;
  for (const LostSignal& lost : signals) {
    if (starts_watch(lost.signal.kind)) fail_watch(lost.signal, node, failure);
    park_signal(lost.signal, node);
  }
}

void SignalRouter::fail_watch(const RoutedSignal& watch, NodeId node, SignalFailure failure) {
  if (is_frozen(watch.sender)) {
    frozen_processes_[watch.sender].broken_watches.emplace_back(watch, node);
    return;
  }
  watches_.remove_watch(watch);
  if (host_.has_process(watch.sender)) report_watch_failure(watch, node, failure);
}

/// Reports node-down to the watcher, and withdraws the watch at its target once that is reachable.
void SignalRouter::report_watch_failure(const RoutedSignal& watch, NodeId node,
                                        SignalFailure failure) {
  using enum SignalKind;
  if (!starts_link(watch.kind) && watch.target.serial != 0) {
    const RoutedSignal withdrawal{kDemonitor, watch.sender, watch.target, watch.ref};
    membership_.is_down(node) ? park_signal(withdrawal, node) : route_signal(withdrawal);
  }
  route_signal(make_failure_answer(watch, failure, node));
}

/// Keeps a signal that failed at `node` for another attempt, unless a loss mark or a watch covers
/// it. An answer may have been applied, so node-down replaces it.
void SignalRouter::park_signal(const RoutedSignal& signal, NodeId node) {
  if (is_message(signal.kind) || starts_watch(signal.kind) || is_flow_control(signal.kind)) {
    return;
  }
  if (is_answer(signal.kind) && !is_enabled(Safeguard::kNodeDownSubstitute)) return;
  const auto [parked, is_new] = parked_signals_.try_emplace(node);
  const bool has_payload = is_answer(signal.kind) || signal.kind == SignalKind::kMoved;
  parked->second.signals.push_back(has_payload ? make_node_down_substitute(signal, self_) : signal);
  if (!is_new) return;
  parked->second.expiry = endpoint_.get_now() + kParkedRetention;
  endpoint_.start_timer(kParkedRetryInterval, [this, node] { sweep_parked_signals(node); });
}

void SignalRouter::retry_lost_signals(NodeId node) {
  undelivered_.start_delivery(node);
  retry_parked_signals(node);
}

void SignalRouter::retry_parked_signals(NodeId node) {
  const auto parked = parked_signals_.find(node);
  if (parked == parked_signals_.end()) return;
  auto& signals = parked->second.signals;
  size_t count = signals.size();
  if (membership_.is_down(node)) {
    count = std::min(count, kParkedSliceSize);
  } else {
    parked->second.expiry = endpoint_.get_now() + kParkedRetention;
  }
  const auto end = signals.begin() + static_cast<ptrdiff_t>(count);
  const std::vector<RoutedSignal> retried(signals.begin(), end);
  signals.erase(signals.begin(), end);
  for (const RoutedSignal& signal : retried) {
    const bool is_moved = signal.kind == SignalKind::kMoved;
    route_signal(signal, is_moved ? encode_fields(get_route(signal.sender)) : Bytes());
  }
}

/// Retries periodically, because the targets may migrate to a node that is reachable.
void SignalRouter::sweep_parked_signals(NodeId node) {
  ParkedSignals& parked = parked_signals_.at(node);
  if (endpoint_.has_exited(node)) {
    parked.expiry = std::min(parked.expiry, endpoint_.get_now() + kRetentionAfterExit);
  }
  if (parked.signals.empty() || endpoint_.get_now() > parked.expiry) {
    parked_signals_.erase(node);
    return;
  }
  const auto slice_count = static_cast<int64_t>(1 + parked.signals.size() / kParkedSliceSize);
  retry_parked_signals(node);
  endpoint_.start_timer(
      std::max<Duration>(Duration(kParkedRetryInterval) / slice_count, kMinParkedSliceInterval),
      [this, node] { sweep_parked_signals(node); });
}

void SignalRouter::add_loss_mark(GlobalId sender, GlobalId target, const LossMark& mark) {
  if (!host_.has_process(sender)) return;
  if (losses_.add_mark(sender, target, mark)) host_.report_loss(sender, target, mark.node);
  update_direct_delivery(target);
}

void SignalRouter::clear_loss_mark(GlobalId sender, GlobalId target) {
  const LossMark* mark = losses_.find_mark(sender, target);
  if (mark == nullptr) return;
  const NodeId node = mark->node;
  losses_.remove_mark(sender, target);
  undelivered_.abandon_backlog(node, {sender, target});  // The next message could overtake it.
  update_direct_delivery(target);
}

void SignalRouter::remove_sender(GlobalId pid) {
  const SenderLosses losses = losses_.take_losses(pid);
  for (const auto& [target, mark] : losses.marks) update_direct_delivery(target);
}

void SignalRouter::restore_losses(GlobalId pid, const SenderLosses& losses) {
  for (const auto& [target, mark] : losses.marks) {
    losses_.add_mark(pid, target, mark);  // The process's own state has the pending report.
    update_direct_delivery(target);
  }
  for (const EpochFence& fence : losses.fences) {
    if (fence.peer == self_ || endpoint_.has_exited(fence.peer)) continue;
    losses_.add_fence(pid, fence);
    PendingFences& pending = pending_fences_[fence.peer];
    merge_fence(pending.fences, fence);
    pending.are_sent = false;
  }
}

}  // namespace alate
