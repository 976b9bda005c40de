#include "codec/procedure_hash.h"
#include "codec/segments/freeze.h"
#include "codec/stored/stored_format.h"
#include "codec/wire/wire.h"
#include "node/node.h"
#include "node/node_collector.h"
#include "process/messaging/request.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

std::string format_procedure_hash(ProcedureRef procedure) {
  if (ParameterRef::matches(procedure)) {
    return format_hex(compute_frozen_hash(load_slot(procedure, 0)));
  }
  return format_hex(compute_procedure_hash(ClosureRef(procedure.get_value())));
}

Value collect_heap(CallContext& call) {
  return call.collect_and_return(kUnspecified, CollectionKind::kMajor);
}

Value collect_node(CallContext& call) {
  const auto start_cycle = [](RequestToken token) {
    get_node().get_component<NodeCollector>().request_cycle([token] { token.complete(); });
  };
  return await_request(start_cycle, {.is_restartable = true}) ? kUnspecified : call.suspend();
}

Value freeze_argument(Heap& heap, Value value) {
  return freeze_value(heap, value, SegmentKind::kFrozen);
}

BytevectorRef serialize_value(Heap& heap, Value value) {
  return heap.make_bytevector(
      encode_stored_value(encode_value(heap, value, {.moves_large_graphs = false})));
}

Value deserialize_value(Heap& heap, BytevectorRef bytes) {
  try {
    return decode_value(heap, decode_stored_value(get_bytes(bytes), SegmentKind::kCopyOnWrite));
  } catch (const DecodeError& error) {
    throw SchemeError(ErrorKind::kRead, error.what());
  }
}

constexpr Builtin kSharingBuiltins[] = {
    {"(freeze value)",
     "Returns a read-only deep copy of `value`, which sends share instead of copying.",
     invoke_builtin<freeze_argument>, BuiltinEffect::kComputes},
    {"(frozen? value)", "Returns whether `value` is read-only or has no mutable state.",
     invoke_builtin<is_frozen>, BuiltinEffect::kComputes},
    {"(thaw value)",
     "Returns a mutable deep copy of `value`. Boxes, ports and weak tables keep their identity.",
     invoke_builtin<thaw_value>, BuiltinEffect::kComputes},
    {"(serialize value)",
     "Returns a bytevector with what a send of `value` would carry, in the format of stored "
     "datasets, which every later release reads.",
     invoke_builtin<serialize_value>},
    {"(deserialize bytevector)", "Returns the value that `serialize` wrote to `bytevector`.",
     invoke_builtin<deserialize_value>},
    {"(procedure-hash procedure)",
     "Returns a string that names the code of `procedure`, and all code that it calls by name, on "
     "every node.",
     invoke_builtin<format_procedure_hash>},
    {"(%collect-heap)", "Runs a major collection of this process's heap.",
     invoke_builtin<collect_heap>},
    {"(%collect-node)", "Waits for a whole cycle of the node collector.",
     invoke_builtin<collect_node>},
};

const BuiltinTopic kTopic("Sharing and memory", kSharingBuiltins);

}  // namespace
}  // namespace alate
