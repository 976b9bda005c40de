#include "builtins/tasks/task_support.h"

#include <algorithm>
#include <vector>

#include "builtins/sharing/cell_hints.h"
#include "builtins/sharing/view_transfer.h"
#include "cluster/membership/reconnection.h"
#include "codec/segments/freeze.h"
#include "codec/segments/receipts.h"
#include "codec/segments/task_bindings.h"
#include "codec/wire/wire.h"
#include "data/lists.h"
#include "data/printer.h"

namespace alate {
namespace {

Value get_views_tag() { return intern_permanent_symbol("%views"); }
Value get_hints_tag() {
  static const Value tag = intern_permanent_symbol("%cell-hints");
  return tag;
}

constexpr size_t kMaxNameElementCount = 1000;

/// Whether `name` is a small tree of values that have a written form.
bool is_small_datum(Value name) {
  std::vector<Value> pending{name};
  for (size_t count = 0; !pending.empty(); ++count) {
    if (count + pending.size() > kMaxNameElementCount) return false;
    const Value value = pending.back();
    pending.pop_back();
    if (value.is_pair()) {
      pending.insert(pending.end(), {get_car(value), get_cdr(value)});
    } else if (VectorRef::matches(value)) {
      const auto slots = VectorRef(value).get_slots();
      pending.insert(pending.end(), slots.begin(), slots.end());
    } else if (is_symbol(value)) {
      if (Symbol::from_value(value).is_generated()) return false;
    } else if (value.is_object()) {
      const ObjectType type = get_header(value).get_type();
      const bool is_raw_data = type >= ObjectType::kFloat && type <= ObjectType::kF64Vector;
      if (!is_raw_data && type != ObjectType::kRatio) return false;
    } else if (value.is_closure() || value.is_pid() || value.is_ref() || value == kUnspecified ||
               value == kEof) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool try_schedule_retry(const Failure* failure, std::function<void()> retry) {
  constexpr std::chrono::milliseconds kRetryInterval{250};
  if (failure == nullptr) record_catalog_success();
  if (failure == nullptr || (failure->kind != FailureKind::kNodeDownNotApplied &&
                             failure->kind != FailureKind::kHoldersLost))
    return false;
  Endpoint& endpoint = get_node().get_endpoint();
  const bool may_succeed = !has_catalog_recovered() &&
                           may_reconnect_to_any_server(endpoint, get_node().get_membership());
  if (may_succeed) endpoint.start_timer(kRetryInterval, std::move(retry));
  return may_succeed;
}

SchemeError make_failure_error(const Failure& failure, ErrorKind invalid_name_kind) {
  if (failure.kind == FailureKind::kInvalidName) return {invalid_name_kind, failure.message};
  if (failure.kind == FailureKind::kCancelled) return SchemeError(failure.message);
  if (failure.kind == FailureKind::kMemoryLimit) return {ErrorKind::kLimit, failure.message};
  SchemeError error(
      failure.kind == FailureKind::kHoldersLost ? ErrorKind::kDatasetLost : ErrorKind::kNodeDown,
      failure.message);
  error.outcome = failure.kind == FailureKind::kNodeDownUnknown ? ErrorOutcome::kUnknown
                                                                : ErrorOutcome::kNotApplied;
  if (failure.node != kNoNode) error.node_name = get_node().get_node_name(failure.node);
  return error;
}

std::string format_datum_name(Value name) {
  if (!is_small_datum(name)) {
    throw_type_error("a name: a small datum such as a symbol, a string or a list of them", name);
  }
  return format_value(name);
}

NodeId resolve_node_name(NodeNameRef name) {
  const NodeId node = get_node().find_node(get_symbol_name(name));
  if (node == kNoNode) throw_unreachable_node(name);
  return node;
}

Payload encode_task_procedure(CallContext& call, Value procedure, Value parameters,
                              bool is_stored) {
  Heap& heap = call.get_heap();
  const Value views =
      export_start_views(call, heap.make_pair(procedure, parameters),
                         is_stored ? ViewReceiver::kDetachedProcess : ViewReceiver::kProcess);
  switch_receipts_for_send(heap, parameters);
  const auto [frozen, bindings] = freeze_task_start(heap, procedure, parameters);
  std::vector<Value> fields = {frozen, bindings};
  if (!views.is_null()) fields.insert(fields.end(), {get_views_tag(), freeze_views(heap, views)});
  const Value hints = is_stored ? kNull : list_cell_hints(heap, heap.make_pair(frozen, parameters));
  if (!hints.is_null()) fields.insert(fields.end(), {get_hints_tag(), hints});
  return encode_value(heap, heap.make_list(fields), {.keeps_read_only = true});
}

Value install_task_procedure(CallContext& call, const Payload& payload) {
  const Value start = decode_value(call.get_heap(), payload);
  const std::vector<Value> fields = get_list_elements(start);
  // The thunk of a stored job may have further fields, which are unused.
  if (fields.size() < 2) throw_type_error("a task's procedure and context", start);
  call.set_dynamic(DynamicRegister::kParameters, fields[1]);
  for (size_t index = 2; index + 1 < fields.size(); index += 2) {
    if (fields[index] == get_hints_tag()) {
      install_cell_hints(call.get_heap(), fields[index + 1]);
    } else if (fields[index] == get_views_tag()) {
      install_start_views(call, fields[index + 1]);
    }
  }
  adopt_capture(call.get_heap(), fields[0]);
  return fields[0];
}

}  // namespace alate
