#pragma once

#include <set>

#include "cluster/routing/routing_context.h"

namespace alate {

/// Applies arriving signals to local processes, or bounces or refuses them. As a Service it
/// receives the RoutingFrameType frames.
class SignalReceiver final : public Service {
 public:
  explicit SignalReceiver(RoutingContext& context) : context_(context) {}

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_signal_frame(NodeId source, ByteView payload);
  /// Handles a signal whose target is at this node, or has exited here.
  void accept_signal(const RoutedSignal& signal, NodeId source, ByteView bytes,
                     const Dependencies& dependencies);
  void clear_refusals(NodeId peer);

 private:
  void accept_burst(const RoutedSignal& signal, NodeId source, ByteView payloads);
  void apply_spawn(const RoutedSignal& signal, NodeId source, ByteView bytes,
                   const Dependencies& dependencies);
  void accept_link(const RoutedSignal& link);
  bool apply_exit(const RoutedSignal& signal, ByteView bytes, const Dependencies& dependencies);
  void apply_moved_notice(const RoutedSignal& notice, NodeId source, Route route);
  void fail_unconfirmed_watch(const RoutedSignal& watch, NodeId source, Route route);
  /// Returns false if the target does not exist.
  bool apply_signal(const RoutedSignal& signal, NodeId source, ByteView bytes,
                    const Dependencies& dependencies);

  RoutingContext& context_;
  /// By source: the pairs whose messages are dropped until it has handled the refusal of one.
  std::set<std::pair<NodeId, UndeliveredMessages::ProcessPair>> refused_pairs_;
};

}  // namespace alate
