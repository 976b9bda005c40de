#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "cluster/routing/routing_context.h"

namespace alate {

/// Reads unacknowledged signals back from the channels, and waits until a sender has none.
class RetainedSignals {
 public:
  explicit RetainedSignals(RoutingContext& context) : context_(context) {}

  /// Appends the signals of a frame that was sent to `peer` to `signals`. Throws DecodeError.
  SignalHeader read_retained_signals(NodeId peer, uint64_t frame_offset,
                                     std::vector<HeldSignal>& signals);
  std::vector<LostSignal> read_lost_signals(NodeId peer);
  bool may_have_signals_in_flight(GlobalId pid, NodeId node);
  /// Also asks for the acknowledgements that are outstanding.
  size_t count_unsettled_signals(const std::function<bool(SignalKind)>& is_counted);
  /// The targets of the signals that are unacknowledged, held or bounced, after draining the
  /// outboxes.
  std::set<GlobalId> list_unsettled_targets();
  /// Calls `callback` once no signal from `sender` is unacknowledged, held or bounced, and none for
  /// it is held here. It ignores the answers that the node sends for `sender` from now on.
  void call_when_settled(GlobalId sender, std::function<void()> callback);
  bool is_settling(GlobalId sender) const { return settling_senders_.contains(sender); }
  /// One pass over the unsettled signals serves every waiting sender, so sending counts nothing.
  void check_settling_senders();
  /// Asks `peer` to acknowledge at once, and then checks the settling senders again.
  void await_acknowledgement(NodeId peer);
  void for_each_unacknowledged_signal(NodeId peer,
                                      const std::function<void(const RoutedSignal&)>& visit);

 private:
  RoutingContext& context_;
  std::map<GlobalId, std::function<void()>> settling_senders_;
  std::set<NodeId> awaited_peers_;
};

}  // namespace alate
