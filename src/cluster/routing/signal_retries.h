#pragma once

#include <boost/container/deque.hpp>
#include <map>

#include "cluster/routing/routing_context.h"

namespace alate {

/// Retries the signals that must arrive although their node is down.
class SignalRetries {
 public:
  explicit SignalRetries(RoutingContext& context) : context_(context) {}

  /// Keeps a signal that failed at `node` for another attempt, unless a loss mark or a watch covers
  /// it. An answer may have been applied, so node-down replaces it.
  void park_signal(const RoutedSignal& signal, NodeId node);
  void retry_lost_signals(NodeId node);
  bool has_parked_kill(NodeId node) const;

 private:
  /// Signals that must arrive, for a node that is down.
  struct ParkedSignals {
    boost::container::deque<RoutedSignal> signals;
    Instant expiry;
  };

  void retry_parked_signals(NodeId node);
  /// Retries periodically, because the targets may migrate to a node that is reachable.
  void sweep_parked_signals(NodeId node);

  RoutingContext& context_;
  std::map<NodeId, ParkedSignals> parked_signals_;
};

}  // namespace alate
