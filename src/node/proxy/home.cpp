#include "node/proxy/home.h"

#include "base/log.h"
#include "cluster/proxy/version_reader.h"
#include "heap/condition.h"
#include "node/node.h"
#include "node/proxy/home_call.h"
#include "node/proxy/work_estimate.h"
#include "objects/cell_activity.h"
#include "objects/file_output_port.h"
#include "objects/shared_cell.h"
#include "process/runtime.h"
#include "process/scheduler.h"

namespace alate {
namespace {

using Results = std::vector<OperationResult>;

/// Succeeds even if `error` is that `heap` has reached its limit.
OperationResult make_error_result(Heap& heap, const SchemeError& error) {
  const size_t limit = heap.get_allocation_limit();
  heap.set_allocation_limit(SIZE_MAX);
  const Value condition = make_condition(heap, error);
  heap.set_allocation_limit(limit);
  return {condition, true};
}

bool may_enlarge_object(const BoundObject& object, const Operation& operation) {
  constexpr size_t kSmallPortSize = 4096;
  if (is_shared_cell(object.get_value())) {
    return operation.kind != OperationKind::kRead &&
           (operation.first.is_pointer() || operation.second.is_pointer());
  }
  return operation.kind == OperationKind::kInsert ||
         (operation.kind == OperationKind::kWriteBytes &&
          object.get_memory_size() > kSmallPortSize);
}

/// Leaves `state` unchanged if the result is an error.
OperationResult apply_to_state(const MemorySharePtr& full_share, Heap& heap, const SharedCell& cell,
                               const Operation& operation, CellState& state) {
  try {
    const CellTransition transition = compute_transition(heap, state, operation);
    if (transition.state.content != state.content && transition.state.content.is_pointer())
      check_growth(cell, full_share);
    const Value result = make_shared_result(heap, operation.kind, transition);
    state = transition.state;
    return {result};
  } catch (const SchemeError& error) {
    return make_error_result(heap, error);
  }
}

/// Applies a batch as one step. A content is frozen only if an operation returns it or if it is the
/// final one, so that every result has the identity of what the cell holds.
std::optional<Results> apply_to_cell(const MemorySharePtr& full_share, Heap& heap, SharedCell& cell,
                                     std::span<const Operation> operations) {
  if (operations.size() == 1 && operations[0].kind == OperationKind::kRead) {
    if (&cell.resolve_moves() != &cell) return std::nullopt;
    const CellState state = cell.get_state();
    return Results{{make_shared_result(heap, OperationKind::kRead, {state, state.content})}};
  }
  Results results;
  results.reserve(operations.size());
  if (!cell.try_begin_update()) return std::nullopt;
  CellState state = cell.get_state();
  Value frozen_content = state.content;
  const auto freeze_state = [&] {
    if (state.content != frozen_content)
      state.content = frozen_content = freeze_content(heap, state.content, cell);
  };
  try {
    for (const Operation& operation : operations) {
      if (operation.kind == OperationKind::kRead || operation.kind == OperationKind::kSwap)
        freeze_state();
      results.push_back(apply_to_state(full_share, heap, cell, operation, state));
    }
    freeze_state();
    cell.store_state(state);
  } catch (const SchemeError& error) {
    results.assign(operations.size(), make_error_result(heap, error));
  }
  cell.end_update();
  return results;
}

std::optional<Results> apply_to_object(const ProxyRequest& request,
                                       const MemorySharePtr& full_share, Heap& heap,
                                       BoundObject& object, Operation operation) {
  try {
    check_growth(object, full_share);
    // A console is ready once the text that precedes the flush has been written.
    if (operation.kind == OperationKind::kFlush && object.has_flag(BoundObject::kConsole) &&
        !request.was_parked) {
      return std::nullopt;
    }
    if (object.get_type() == ObjectType::kWeakTable) {
      operation.first = freeze_content(heap, operation.first, object);
      operation.second = freeze_content(heap, operation.second, object);
    }
    const std::optional<Value> result = object.apply({heap, freeze_content}, operation);
    return result ? std::optional(Results{{*result}}) : std::nullopt;
  } catch (const SchemeError& error) {
    return Results{make_error_result(heap, error)};
  }
}

}  // namespace

void ProxyHome::handle_request(ProxyRequest&& request) {
  BoundObject& object = BoundObject::from_reference(request.object);
  if (object.is_proxy()) return service_.refuse_request(request);
  // A request does not overtake an earlier one that was reported to have an unknown outcome.
  if (get_runtime().background.has_work(&object) || !is_small_payload(request.payload))
    return offload_request(request);
  apply_request(request, true);
}

void ProxyHome::offload_request(const ProxyRequest& request) {
  const BoundObject& object = BoundObject::from_reference(request.object);
  get_runtime().background.submit_work(&object, [this, request] {
    if (const NodeLock lock; !service_.is_awaited(request)) return;
    try {
      apply_request(request, false);
    } catch (const std::exception& error) {
      log_error("proxy_request_failed", {{"peer", request.source}, {"reason", error.what()}});
      const NodeLock lock;
      service_.refuse_request(request);
    }
  });
}

void ProxyHome::apply_request(const ProxyRequest& request, bool must_be_brief) {
  BoundObject& object = BoundObject::from_reference(request.object);
  const PayerScope payer(object.get_payer());
  ByteReader details(request.details);
  const auto kind = details.read_fixed<RequestKind>();
  if (kind == RequestKind::kCall) return start_home_call(service_, request, details);
  if (kind == RequestKind::kVersion) return send_version(request);
  if (kind == RequestKind::kWithdrawal) {
    const NodeLock lock;
    withdraw_operation(details.read_fixed<GlobalId>());
    return service_.send_reply(request, {});
  }

  const ScratchHeap scratch;
  Heap& heap = scratch.get_heap();
  heap.set_allocation_limit(get_runtime().owners.get_budget()->max_bytes / 2);
  const std::vector<Operation> operations = decode_operations(heap, request.payload);
  if (kind == RequestKind::kUpdates) {
    const NodeLock lock;
    return update_runner_.start_updates(request, details, operations);
  }
  const size_t combined_read_count = details.read_varint();
  const bool is_cell = is_shared_cell(object.get_value());
  if (!is_cell && operations.size() != 1) throw DecodeError("only cell operations are batched");
  if (must_be_brief && !are_operations_brief(object, operations)) return offload_request(request);
  const bool may_enlarge = std::ranges::any_of(operations, [&](const Operation& operation) {
    return may_enlarge_object(object, operation);
  });
  const MemorySharePtr full_share = may_enlarge ? find_full_share(request) : nullptr;
  if (full_share && Clock::now() >= full_share->next_reclaim_time.load())
    return retry_after_reclaim(request, full_share);
  const std::optional<Results> results =
      is_cell ? apply_to_cell(full_share, heap, static_cast<SharedCell&>(object), operations)
              : apply_to_object(request, full_share, heap, object, operations[0]);
  if (auto* file = dynamic_cast<FileOutputPort*>(&object)) file->flush_buffer();
  heap.set_allocation_limit(SIZE_MAX);  // What has been applied must be reported.
  if (results)
    return send_results(request, heap, *results, operations.size() + combined_read_count);
  park_request(request,
               details.is_at_end() ? std::nullopt : std::optional(details.read_fixed<GlobalId>()));
}

void ProxyHome::send_version(const ProxyRequest& request) {
  BoundObject& cell = BoundObject::from_reference(request.object);
  if (!is_shared_cell(cell.get_value())) throw DecodeError("only a cell has a version");
  const NodeLock lock;
  if (&cell.resolve_moves() != &cell) return service_.refuse_request(request);
  VersionReader::send_reply(service_, request, static_cast<SharedCell&>(cell).get_state().version);
  count_cell_operations(cell, 1);
}

void ProxyHome::retry_after_reclaim(const ProxyRequest& request, const MemorySharePtr& share) {
  const NodeLock lock;
  reclaimer_.reclaim_share(share, [this, request = request]() mutable {
    if (service_.is_awaited(request)) service_.dispatch_request(std::move(request));
  });
}

void ProxyHome::park_request(const ProxyRequest& request, std::optional<GlobalId> id) {
  if (id) {
    const NodeLock lock;
    parked_requests_[*id] = request;
  }
  BoundObject::from_reference(request.object)
      .call_when_ready([this, request = request, id]() mutable {
        const NodeLock lock;
        if (id && parked_requests_.erase(*id) == 0) return;
        request.was_parked = true;
        if (service_.is_awaited(request)) service_.dispatch_request(std::move(request));
      });
}

void ProxyHome::withdraw_operation(GlobalId id) {
  update_runner_.kill_update(id);
  if (const auto parked = parked_requests_.extract(id)) service_.refuse_request(parked.mapped());
}

void ProxyHome::send_results(const ProxyRequest& request, Heap& heap,
                             std::span<const OperationResult> results, size_t operation_count) {
  const BoundObject& object = BoundObject::from_reference(request.object);
  const Payload payload = encode_results(heap, object.get_id(), results);
  const NodeLock lock;
  service_.send_reply(request, payload);

  if (is_shared_cell(object.get_value())) count_cell_operations(object, operation_count);
}

}  // namespace alate
