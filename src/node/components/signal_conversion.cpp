#include "node/components/signal_conversion.h"

#include "node/node.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {

RoutedSignal convert_to_routed_signal(const Signal& signal) {
  const auto find_node = [](Value name) { return get_node().find_node(get_symbol_name(name)); };
  const bool has_failed_node =
      signal.failure != SignalFailure::kNone && is_symbol(signal.failed_node);
  return {.kind = signal.kind,
          .sender = get_global_id(signal.sender),
          .target = signal.target.is_pid() ? get_global_id(signal.target)
                                           : GlobalId{find_node(signal.target), 0},
          .ref = has_ref(signal.kind) ? get_global_id(signal.ref) : GlobalId(),
          .failure = signal.failure,
          .failed_node = has_failed_node ? find_node(signal.failed_node) : kNoNode,
          .is_loss_silent = signal.is_loss_silent,
          .may_block = signal.may_block,
          .tag = signal.tag};
}

Signal convert_to_local_signal(const RoutedSignal& signal) {
  const bool has_failed_node =
      signal.failure != SignalFailure::kNone && signal.failed_node != kNoNode;
  return {.kind = signal.kind == SignalKind::kResult ? SignalKind::kReply : signal.kind,
          .sender = make_pid(signal.sender),
          .target = make_pid(signal.target),
          .ref = has_ref(signal.kind) ? make_ref(signal.ref) : kFalse,
          .failure = signal.failure,
          .failed_node = has_failed_node ? intern_node_name(signal.failed_node) : kFalse,
          .tag = signal.tag};
}

Value intern_node_name(NodeId node) { return intern_symbol(get_node().get_node_name(node)); }

}  // namespace alate
