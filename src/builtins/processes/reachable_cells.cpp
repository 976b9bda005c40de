// The steps of %check-nested-cells, which searches the contents of the cells that a daemon or a job
// reaches for objects whose home is a client.

#include "builtins/processes/process_support.h"
#include "codec/wire/wire.h"
#include "data/lists.h"
#include "node/proxy/operations.h"
#include "objects/weak_table.h"

namespace alate {
namespace {

Value list_cells(Heap& heap, const Payload& payload) {
  ListBuilder cells(heap);
  for (const Value object : list_bound_objects(payload.dependencies)) {
    if (is_shared_container(object)) cells.append_element(object);
  }
  return cells.finish_list();
}

Value list_captured_cells(CallContext& call, Value thunk) {
  Heap& heap = call.get_heap();
  const Payload payload =
      encode_value(heap, heap.make_pair(thunk, list_detached_bindings(call)), kSpawnOptions);
  // %spawn-daemon and %submit-job report a direct reference.
  return find_client_object(payload) ? ListBuilder(heap).finish_list() : list_cells(heap, payload);
}

/// Returns the content of a shared cell, or a list of the values of a weak table of this node.
Value read_container(CallContext& call, Value container) {
  if (!is_shared_container(container)) throw_type_error("a shared cell or weak table", container);
  BoundObject& object = BoundObject::from_value(container);
  if (is_shared_cell(container)) return read_cell_at_home(call, object).content;
  // A table that has moved since the caller was sent to its home is skipped, as one that is down.
  if (object.resolve_moves().is_proxy()) return kNull;
  return call.get_heap().make_list(static_cast<WeakTable&>(object.resolve_moves()).list_values());
}

Value list_nested_cells(CallContext& call, Value cell) {
  Heap& heap = call.get_heap();
  const Value content = read_container(call, cell);
  if (content == kSignal) return kSignal;
  const Payload payload =
      encode_value(heap, content.is_pointer() ? content : kFalse, kSpawnOptions);
  const std::optional<Value> object = find_client_object(payload);
  return object ? *object : list_cells(heap, payload);
}

constexpr Builtin kReachableCellBuiltins[] = {
    {"(%list-captured-cells thunk)", "The cells of servers that a detached `thunk` refers to.",
     invoke_builtin<list_captured_cells>},
    {"(%list-nested-cells cell)",
     "An object of a client in the content of `cell`, or else the list of the cells in it.",
     invoke_builtin<list_nested_cells>},
};
const BuiltinTopic kTopic("Processes", kReachableCellBuiltins);

}  // namespace
}  // namespace alate
