#include "node/proxy/home_call.h"

#include "codec/wire/deferred_message.h"
#include "codec/wire/wire.h"
#include "heap/condition.h"
#include "node/components/scope_component.h"
#include "node/proxy/operations.h"
#include "node/proxy/proxy_component.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

/// `on_reply` is called with the node's lock.
void send_call(Heap& heap, BoundObject& proxy, Value thunk, const auto& on_reply) {
  Payload start = encode_value(heap, thunk, kSpawnOptions);
  OwnerId owner = get_current_owner().get_id();
  owner.leave_task();
  Bytes details;
  ByteWriter writer(details);
  writer.write_fixed(ProxyHome::RequestKind::kCall);
  write_owner_id(writer, owner);
  const NodeLock lock;
  get_proxy_service().send_request(
      proxy.get_id(), details, std::move(start),
      [on_reply, pinned = Pinned(proxy)](const ProxyReply& reply) { on_reply(reply); },
      is_resumable(proxy));
}

/// The reply is (returned? . value).
Payload encode_outcome(Heap& heap, ExitKind kind, Value value) {
  value = convert_exit_value(heap, kind, value);
  return encode_value(heap, heap.make_pair(Value::from_boolean(kind == ExitKind::kReturned), value),
                      {.moves_large_graphs = false});
}

}  // namespace

Value convert_exit_value(Heap& heap, ExitKind kind, Value value) {
  if (kind == ExitKind::kKilled)
    return make_condition(heap, SchemeError("the request was killed at its home node"));
  if (kind != ExitKind::kMemoryLimit) return value;
  return make_condition(
      heap, {ErrorKind::kLimit, "the request exceeded a share of --max-memory at its home node"});
}

Value call_at_home(CallContext& call, BoundObject& proxy, Value thunk, bool is_idempotent) {
  Heap& heap = call.get_heap();
  const auto start = [&](RequestToken token) {
    send_call(heap, proxy, thunk,
              [token](const ProxyReply& reply) { token.complete({.data = reply}); });
  };
  const auto answer = await_request(start, {.is_restartable = is_idempotent});
  if (!answer) return call.suspend();
  const auto& reply = std::any_cast<const ProxyReply&>(answer->data);
  if (reply.status == ProxyReply::Status::kTooLarge || reply.payload.dependencies.is_refused)
    throw_refusal_error();
  if (reply.status != ProxyReply::Status::kApplied)
    throw_node_down_error(get_node().get_node_name(proxy.get_id().node), ErrorOutcome::kUnknown);
  const Value outcome = decode_value(heap, reply.payload);
  if (!outcome.is_pair()) throw_type_error("the outcome of a call", outcome);
  return get_car(outcome).is_false() ? call.raise(get_cdr(outcome)) : get_cdr(outcome);
}

Value begin_home_calls(Heap& heap, std::span<const HomeCall> calls, Duration timeout) {
  const RequestToken token =
      begin_request({.timeout = timeout, .is_restartable = true, .is_allowed_in_update = true});
  const auto replies = std::make_shared<std::vector<ProxyReply>>();
  const auto add_reply = [token, replies, call_count = calls.size()](const ProxyReply& reply) {
    replies->push_back(reply);
    if (replies->size() == call_count) token.complete();
  };
  try {
    set_request_state(replies);
    for (const HomeCall& call : calls) send_call(heap, *call.proxy, call.start, add_reply);
  } catch (...) {
    cancel_request();
    throw;
  }
  return token.ref;
}

std::optional<std::vector<Value>> take_home_results(Heap& heap) {
  const std::shared_ptr<void> state = Worker::get_current().get_process().request->state;
  if (!take_answer()) return std::nullopt;
  const std::vector<ProxyReply> replies = [&] {
    const NodeLock lock;
    return *std::static_pointer_cast<std::vector<ProxyReply>>(state);
  }();
  std::vector<Value> results;
  for (const ProxyReply& reply : replies) {
    if (reply.status != ProxyReply::Status::kApplied || reply.payload.dependencies.is_refused)
      continue;
    const Value outcome = decode_value(heap, reply.payload);
    if (outcome.is_pair() && !get_car(outcome).is_false()) results.push_back(get_cdr(outcome));
  }
  return results;
}

void start_home_call(ProxyService& service, const ProxyRequest& request, ByteReader& details) {
  const auto send_reply = [&service, request](ExitKind kind, Value value) {
    const Payload outcome = encode_outcome(Worker::get_current().get_heap(), kind, value);
    const NodeLock lock;
    service.send_reply(request, outcome);
  };
  Scheduler& scheduler = get_scheduler();
  scheduler.spawn_process(
      decode_or_defer(request.payload.bytes, request.payload.dependencies),
      {.owner = get_scope_component().intern_remote_owner(read_owner_id(details)),
       .on_exit = send_reply});
}

}  // namespace alate
