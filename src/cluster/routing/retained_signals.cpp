#include "cluster/routing/retained_signals.h"

#include "cluster/routing/hold_table.h"

namespace alate {
namespace {

/// Above this many unacknowledged bytes, waiting one round trip is cheaper than searching them.
constexpr size_t kMaxSearchedByteCount = 4 << 10;

}  // namespace

SignalHeader RetainedSignals::read_retained_signals(NodeId peer, uint64_t frame_offset,
                                                    std::vector<HeldSignal>& signals) {
  const std::optional<RetainedFrame> frame =
      context_.endpoint.find_retained_frame(peer, frame_offset);
  if (!frame) throw DecodeError("frame_offset names a frame that is not retained");
  ByteReader reader(frame->payload);
  const SignalHeader header = SignalHeader::read(reader, context_.self, peer);
  HeldSignal held{header.signal};
  if (header.has_dependencies) {
    if (frame->attachment == nullptr) throw DecodeError("frame_offset does not name a signal");
    reader.read_bytes();
    const auto& attachment = *static_cast<const SignalAttachment*>(frame->attachment.get());
    held.payload.dependencies = attachment.dependencies;
    held.signal.sender_client = attachment.sender_client;
  }
  if (!is_enabled(Safeguard::kDependencyRetention)) held.payload.dependencies = {};
  do {
    signals.emplace_back(held).payload.bytes =
        header.is_burst ? reader.read_bytes() : reader.get_remaining();
  } while (header.is_burst && !reader.is_at_end());
  return header;
}

std::vector<LostSignal> RetainedSignals::read_lost_signals(NodeId peer) {
  const uint64_t epoch = context_.endpoint.get_epoch_receipt().epoch;
  std::vector<LostSignal> lost;
  context_.endpoint.for_each_retained_frame(
      peer, ServiceId::kSignals, [&](ByteView, uint64_t offset) {
        std::vector<HeldSignal> signals;
        read_retained_signals(peer, offset, signals);
        for (HeldSignal& held : signals) lost.push_back({std::move(held), {{epoch, offset}}});
      });
  return lost;
}

bool RetainedSignals::may_have_signals_in_flight(GlobalId pid, NodeId node) {
  if (node == context_.self) return false;
  if (context_.endpoint.get_retained_size(node) > kMaxSearchedByteCount) return true;
  bool is_found = false;
  for_each_unacknowledged_signal(
      node, [&](const RoutedSignal& signal) { is_found |= signal.target == pid; });
  return is_found;
}

size_t RetainedSignals::count_unsettled_signals(const std::function<bool(SignalKind)>& is_counted) {
  size_t signal_count = 0;
  for (const NodeId peer : context_.endpoint.list_peers_with_retained_frames()) {
    const size_t previous_count = signal_count;
    for_each_unacknowledged_signal(
        peer, [&](const RoutedSignal& signal) { signal_count += is_counted(signal.kind); });
    if (signal_count != previous_count) await_acknowledgement(peer);
  }
  for (const auto& [pid, hold] : context_.holds.get_holds()) {
    for (const HeldSignal& held : hold->bounced) signal_count += is_counted(held.signal.kind);
    for (const HeldSignal& held : hold->queued) signal_count += is_counted(held.signal.kind);
  }
  return signal_count;
}

std::set<GlobalId> RetainedSignals::list_unsettled_targets() {
  context_.host.drain_outboxes();
  std::set<GlobalId> targets;
  for (const NodeId peer : context_.endpoint.list_peers_with_retained_frames()) {
    for_each_unacknowledged_signal(
        peer, [&](const RoutedSignal& signal) { targets.insert(signal.target); });
  }
  for (const auto& [pid, hold] : context_.holds.get_holds()) targets.insert(pid);
  return targets;
}

void RetainedSignals::call_when_settled(GlobalId sender, std::function<void()> callback) {
  context_.host.drain_outboxes();  // These have signals from before the pause.
  settling_senders_[sender] = std::move(callback);
  context_.endpoint.request_flush(ServiceId::kSignals);
}

void RetainedSignals::check_settling_senders() {
  if (settling_senders_.empty()) return;
  auto settled = std::exchange(settling_senders_, {});
  const auto keep_waiting = [&](const RoutedSignal& signal) {
    if (signal.kind == SignalKind::kMoved) return false;  // Left over from an earlier departure.
    if (signal.is_sent_during_pause) return false;
    settling_senders_.insert(settled.extract(signal.sender));
    return settling_senders_.contains(signal.sender);
  };
  if (is_enabled(Safeguard::kSenderSettling)) {
    for (const NodeId peer : context_.endpoint.list_peers_with_retained_frames()) {
      bool is_awaited = false;
      for_each_unacknowledged_signal(
          peer, [&](const RoutedSignal& signal) { is_awaited |= keep_waiting(signal); });
      if (is_awaited) await_acknowledgement(peer);
    }
    for (const auto& [pid, hold] : context_.holds.get_holds()) {
      keep_waiting({.sender = pid});  // The failure of one of its requests may be held.
      for (const HeldSignal& held : hold->bounced) keep_waiting(held.signal);
      for (const HeldSignal& held : hold->queued) keep_waiting(held.signal);
    }
  }
  for (const auto& [sender, callback] : settled) {
    for (const auto& [target, mark] : context_.losses.get_losses(sender).marks)
      context_.undelivered.abandon_backlog(mark.node, {sender, target});
    callback();
  }
}

void RetainedSignals::await_acknowledgement(NodeId peer) {
  if (!awaited_peers_.insert(peer).second) return;
  context_.endpoint.call_when_acknowledged(peer, [this, peer](bool /*is_acknowledged*/) {
    awaited_peers_.erase(peer);
    context_.endpoint.request_flush(ServiceId::kSignals);
  });
}

void RetainedSignals::for_each_unacknowledged_signal(
    NodeId peer, const std::function<void(const RoutedSignal&)>& visit) {
  context_.endpoint.for_each_retained_frame(
      peer, ServiceId::kSignals, [&](ByteView payload, uint64_t) {
        ByteReader reader(payload);
        visit(SignalHeader::read(reader, context_.self, peer).signal);
      });
}

}  // namespace alate
