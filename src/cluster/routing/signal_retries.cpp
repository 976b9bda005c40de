#include "cluster/routing/signal_retries.h"

#include <algorithm>

#include "cluster/routing/loss_reporter.h"
#include "cluster/routing/signal_sender.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr auto kParkedRetryInterval = std::chrono::seconds(4);
/// While their node is down, each signal needs a hold and a lookup, so many are retried in slices.
constexpr size_t kParkedSliceSize = 1024;
constexpr auto kMinParkedSliceInterval = std::chrono::milliseconds(50);
constexpr auto kParkedRetention = std::chrono::minutes(10);
/// A process may have left just before the exit, and the registry may not know that yet.
constexpr auto kRetentionAfterExit = std::chrono::seconds(10);

}  // namespace

void SignalRetries::park_signal(const RoutedSignal& signal, NodeId node) {
  if (is_message(signal.kind) || starts_watch(signal.kind) || is_flow_control(signal.kind)) {
    return;
  }
  if (is_answer(signal.kind) && !is_enabled(Safeguard::kNodeDownSubstitute)) return;
  context_.reporter.record_parked_signal(signal, node);
  const auto [parked, is_new] = parked_signals_.try_emplace(node);
  const bool has_payload = is_answer(signal.kind) || signal.kind == SignalKind::kMoved;
  parked->second.signals.push_back(has_payload ? make_node_down_substitute(signal, context_.self)
                                               : signal);
  if (!is_new) return;
  parked->second.expiry = context_.endpoint.get_now() + kParkedRetention;
  context_.endpoint.start_timer(kParkedRetryInterval, [this, node] { sweep_parked_signals(node); });
}

void SignalRetries::retry_lost_signals(NodeId node) {
  context_.undelivered.start_delivery(node);
  retry_parked_signals(node);
}

bool SignalRetries::has_parked_kill(NodeId node) const {
  const auto parked = parked_signals_.find(node);
  return parked != parked_signals_.end() &&
         std::ranges::count(parked->second.signals, SignalKind::kKill, &RoutedSignal::kind) > 0;
}

void SignalRetries::retry_parked_signals(NodeId node) {
  const auto parked = parked_signals_.find(node);
  if (parked == parked_signals_.end()) return;
  auto& signals = parked->second.signals;
  size_t count = signals.size();
  if (context_.membership.is_down(node)) {
    count = std::min(count, kParkedSliceSize);
  } else {
    parked->second.expiry = context_.endpoint.get_now() + kParkedRetention;
  }
  const auto end = signals.begin() + static_cast<ptrdiff_t>(count);
  const std::vector<RoutedSignal> retried(signals.begin(), end);
  signals.erase(signals.begin(), end);
  for (const RoutedSignal& signal : retried) {
    context_.reporter.record_retry(signal);
    const bool is_moved = signal.kind == SignalKind::kMoved;
    context_.sender.route_signal(
        signal, is_moved ? encode_fields(context_.routes.get_route(signal.sender)) : Bytes());
  }
}

void SignalRetries::sweep_parked_signals(NodeId node) {
  ParkedSignals& parked = parked_signals_.at(node);
  if (context_.endpoint.has_exited(node)) {
    parked.expiry = std::min(parked.expiry, context_.endpoint.get_now() + kRetentionAfterExit);
  }
  if (parked.signals.empty() || context_.endpoint.get_now() > parked.expiry) {
    parked_signals_.erase(node);
    return;
  }
  const auto slice_count = static_cast<int64_t>(1 + parked.signals.size() / kParkedSliceSize);
  retry_parked_signals(node);
  context_.endpoint.start_timer(
      std::max<Duration>(Duration(kParkedRetryInterval) / slice_count, kMinParkedSliceInterval),
      [this, node] { sweep_parked_signals(node); });
}

}  // namespace alate
