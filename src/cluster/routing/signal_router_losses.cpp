#include <algorithm>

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

}  // namespace

void SignalRouter::handle_epoch_end(NodeId peer) {
  if (const auto pending = pending_fences_.find(peer); pending != pending_fences_.end()) {
    pending->second.are_sent = false;
  }
  std::vector<RoutedSignal> lost;
  for_each_unacknowledged_signal(peer, [&](const RoutedSignal& signal) { lost.push_back(signal); });
  const EpochFence fence{self_, peer, endpoint_.get_epoch(peer) - 1};
  for (const RoutedSignal& signal : lost) {
    if (is_message(signal.kind) && host_.has_process(signal.sender)) {
      losses_.add_fence(signal.sender, fence);
    }
  }

  // Losses are marked before any watcher is told, so that it cannot send past the gap.
  const std::vector<RoutedSignal> watches =
      watches_.list_watches(is_enabled(Safeguard::kWatchFailure) ? peer : kNoNode);
  std::vector<RoutedSignal> unsent = mark_losses(lost, peer);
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

  for (const RoutedSignal& signal : lost) park_signal(signal, peer);
  for (const RoutedSignal& watch : watches)
    fail_watch(watch, peer, SignalFailure::kNodeDownUnknown);
  abandon_unsent_signals(unsent, peer);
  retry_parked_signals(peer);
  handle_writable(peer);
}

/// Marks the pair of each message in `lost`. Removes and returns the held signals of those pairs.
std::vector<RoutedSignal> SignalRouter::mark_losses(const std::vector<RoutedSignal>& lost,
                                                    NodeId node) {
  std::map<GlobalId, std::set<GlobalId>> senders_by_held_target;
  const auto mark_loss = [&](const RoutedSignal& signal) {
    // A request needs no mark, because its sender is told by its failure or its timeout.
    if (is_message(signal.kind) && !starts_watch(signal.kind) && is_enabled(Safeguard::kLossMark)) {
      add_loss_mark(signal.sender, signal.target, {node, signal.is_loss_silent});
    }
  };
  for (const RoutedSignal& signal : lost) {
    mark_loss(signal);
    if (is_message(signal.kind) && find_hold(signal.target) != nullptr) {
      senders_by_held_target[signal.target].insert(signal.sender);
    }
  }
  std::vector<RoutedSignal> unsent;
  if (!is_enabled(Safeguard::kHeldSignalFailure)) return unsent;
  for (const auto& entry : senders_by_held_target) {
    const auto signals = take_held_signals(
        entry.first, [&](const RoutedSignal& held) { return entry.second.contains(held.sender); });
    unsent.insert(unsent.end(), signals.begin(), signals.end());
  }
  std::ranges::for_each(unsent, mark_loss);
  return unsent;
}

std::vector<RoutedSignal> SignalRouter::take_held_signals(
    GlobalId pid, const std::function<bool(const RoutedSignal&)>& matches) {
  std::vector<RoutedSignal> signals;
  const auto take_signal = [&](const HeldSignal& held) {
    if (!matches(held.signal)) return false;
    signals.push_back(held.signal);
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

void SignalRouter::abandon_unsent_signals(const std::vector<RoutedSignal>& signals, NodeId node) {
  const SignalFailure failure = is_enabled(Safeguard::kLookupNodeDown)
                                    ? SignalFailure::kNodeDownNotApplied
                                    : SignalFailure::kNoProcess;
  for (const RoutedSignal& signal : signals) {
    if (starts_watch(signal.kind)) fail_watch(signal, node, failure);
    park_signal(signal, node);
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
  if (is_message(signal.kind) || starts_watch(signal.kind) ||
      signal.kind == SignalKind::kThrottle || signal.kind == SignalKind::kStopFlood) {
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
  losses_.remove_mark(sender, target);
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
