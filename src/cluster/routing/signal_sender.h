#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "cluster/membership/wake_barrier.h"
#include "cluster/routing/routing_context.h"

namespace alate {

enum class SendResult : uint8_t {
  kSent,
  kBlocked,   ///< Nothing was sent. SignalHost::wake_sender() follows.
  kNodeDown,  ///< Nothing was sent. The pair's loss mark, if any, is now reported and cleared.
  kRefused,   ///< As kNodeDown, for an earlier message that did not fit in its node's memory.
};

/// Puts signals on channels, or makes their senders wait.
///
/// A signal for a process that has never moved, with nothing held and no loss, is one append to the
/// channel. No record is kept: after a bounce or the end of an epoch, RetainedSignals reads it
/// back.
class SignalSender {
 public:
  explicit SignalSender(RoutingContext& context) : context_(context) {}

  /// After a kMessage has been sent, lets its sender buffer further ones to `target`. The sender
  /// must call end_burst() before any other signal to `target`.
  void begin_burst(GlobalId target) { burst_targets_.push_back(target); }
  /// Sends `signal` once for each length-prefixed payload in `payloads`. They have no dependencies.
  void end_burst(const RoutedSignal& signal, ByteView payloads);
  bool has_open_burst(GlobalId target) const;
  /// Sends a signal from a local process. Only is_message() kinds and a signal with `may_block` get
  /// another result than kSent.
  SendResult send_signal(const RoutedSignal& signal, ByteView bytes = {},
                         const Dependencies& dependencies = {}, size_t expansion_factor = 1);
  /// Sends a signal that the SendGate admitted earlier, when its sender was told kSent.
  void send_buffered_signal(const RoutedSignal& signal, ByteView bytes,
                            size_t expansion_factor = 1);
  /// Sets the target of `signal`, which has an is_spawn() kind, to a fresh pid on `node`, and sends
  /// it.
  SendResult send_spawn(NodeId node, RoutedSignal& signal, ByteView bytes,
                        const Dependencies& dependencies);
  /// Sends a signal whose sender cannot wait.
  void route_signal(const RoutedSignal& signal, ByteView bytes = {},
                    const Dependencies& dependencies = {});
  /// Returns false, having sent nothing, if the signal must be held.
  bool transmit_signal(const RoutedSignal& signal, Route route, ByteView bytes,
                       const Dependencies& dependencies);
  /// The destination itself reports the refusal of any other kind of signal.
  bool is_refused(const RoutedSignal& signal, NodeId node, const Dependencies& dependencies);
  /// Delivers a kDown for `ref` to `watcher` when `node` is or goes down. Its sender is serial 0 of
  /// `node`.
  void monitor_node(GlobalId watcher, GlobalId ref, NodeId node);
  void demonitor_node(GlobalId watcher, GlobalId ref);
  SendResult block_sender(GlobalId sender, NodeId node);
  /// Wakes the senders that wait for `peer`, or with kNoNode those that wait for a lookup.
  void wake_blocked_senders(NodeId peer);
  void add_fence(const EpochFence& fence);
  void mark_fences_unsent(NodeId peer);
  void remove_fences(NodeId peer);

 private:
  struct PendingFences {
    std::vector<EpochFence> fences;
    bool are_sent = false;  ///< In the current epoch.
  };

  /// Consecutive spawns usually have the same dependencies, and then share one copy.
  std::shared_ptr<SignalAttachment> share_attachment(const RoutedSignal& signal,
                                                     const Dependencies& dependencies);
  /// Adds the versions to `header`, and writes it.
  void write_header(HeaderBuffer& buffer, SignalHeader&& header, Route route);
  void update_gate(NodeId node, size_t expansion_factor);
  void send_fences(NodeId peer);

  RoutingContext& context_;
  WakeBarrier wake_barrier_{context_.endpoint, context_.membership,
                            [this](NodeId server) { wake_blocked_senders(server); }};
  UrgencyLimiter request_urgency_;  // Keeps calls and spawns fast beside a stream of messages.
  Bytes frame_prefix_;
  std::weak_ptr<SignalAttachment> last_attachment_;
  std::vector<GlobalId> burst_targets_;  // A few per worker.
  boost::unordered_flat_map<NodeId, std::vector<GlobalId>> blocked_senders_;
  boost::unordered_flat_map<NodeId, PendingFences> pending_fences_;
};

}  // namespace alate
