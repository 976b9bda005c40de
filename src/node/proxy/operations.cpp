#include "node/proxy/operations.h"

#include "bytecode/named_procedure.h"
#include "cluster/membership/membership.h"
#include "codec/segments/freeze.h"
#include "codec/segments/large_graph.h"
#include "codec/segments/receipts.h"
#include "codec/wire/wire.h"
#include "node/components/task_component.h"
#include "node/profiling/sampler.h"
#include "node/proxy/cell_combiner.h"
#include "node/proxy/proxy_component.h"
#include "node/proxy/request_withdrawal.h"
#include "node/proxy/stored_continuations.h"
#include "node/proxy/update_combiner.h"
#include "objects/cell_activity.h"
#include "objects/console_port.h"
#include "objects/shared_cell.h"
#include "process/accounting/memory_charge.h"
#include "process/file_flush.h"
#include "process/scheduler.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Separate, so that no operation that must fail within 5 s waits behind a resumable one.
struct CellCombiners {
  CellCombiner plain{false};
  CellCombiner resumable{true};
  UpdateCombiner plain_updates{false};
  UpdateCombiner resumable_updates{true};
};

uint64_t get_current_creator() {
  const OwnerId& owner = get_current_owner().get_id();
  return owner.is_task() ? hash_value(owner) | 1 : 0;
}

bool has_effect_permission(const BoundObject& object) {
  return get_current_owner().may_cause_effects() || object.creator == get_current_creator();
}

void send_single_request(Heap& heap, BoundObject& proxy, const Operation& operation,
                         RequestToken token) {
  const Payload payload = encode_operations(heap, {&operation, 1});
  OperationBatch batch;
  batch.add_waiter(operation, token);
  Bytes details = batch.encode_details();
  ByteWriter(details).write_fixed(get_global_id(token.ref));
  const std::shared_ptr<void> unanswered = withdraw_if_abandoned(proxy, token);
  const NodeLock lock;
  get_proxy_service().send_request(
      proxy.get_id(), details, payload,
      [pinned = Pinned(proxy), batch, unanswered](const ProxyReply& reply) {
        batch.complete(pinned.get_object<BoundObject>(), reply);
      },
      is_resumable(proxy));
}

void send_operation(Heap& heap, Proxy& proxy, const Operation& operation, RequestToken token) {
  if (Sampler::is_any_active()) Sampler::measure_request(proxy.get_subject());
  if (operation.has_effect()) proxy.get_cell_cache().discard_content();
  // In a combiner, an update could wait behind a write that waits for that update.
  if (!is_shared_cell(proxy.get_value()) || !can_suspend())
    return send_single_request(heap, proxy, operation, token);
  auto& combiners = proxy.get_state<CellCombiners>();
  CellCombiner& combiner = is_resumable(proxy) ? combiners.resumable : combiners.plain;
  combiner.submit_operation(proxy, operation, token);
}

/// Whether the running process is in a `box-update!` whose box a drain may have separated from
/// `object`, or whose `object` a drain may have locked. Its procedure may then wait for `object`.
bool is_update_affected_by_drain(BoundObject& object) {
  if (can_suspend() || !is_shared_cell(object.get_value())) return false;
  auto& updated_cell = *static_cast<SharedCell*>(
      Worker::get_current().get_process().get_extension().critical_section.get());
  const NodeLock lock;
  if (get_node().get_membership().get_self().is_draining) return &object != &updated_cell;
  return object.is_proxy() && (get_handle(updated_cell.get_reference()).get_move_count() > 0 ||
                               get_handle(object.get_reference()).get_move_count() > 0);
}

/// As await_request(), for an operation on `object`.
template <typename Start>
std::optional<Answer> await_operation(BoundObject& object, bool is_restartable, Start&& start) {
  // Two updates that each write the box of the other would never end.
  constexpr std::chrono::seconds kUpdateDeadlockTimeout{10};
  RequestOptions options{.is_restartable = is_restartable,
                         .is_allowed_in_update = is_update_affected_by_drain(object)};
  if (options.is_allowed_in_update) options.timeout = kUpdateDeadlockTimeout;
  std::optional<Answer> answer = await_request(std::forward<Start>(start), options);
  if (answer && answer->has_timed_out) {
    throw SchemeError(
        "box-update!: an operation of the procedure on another cell timed out after 10 s, and may "
        "still be applied");
  }
  return answer;
}

void wake_when_ready(BoundObject& object, RequestToken token) {
  object.call_when_ready([token] { token.complete(); });
}

/// Returns a callback that answers `token` with the result of an operation on the console of the
/// current process's client. It is empty for other consoles, whose failures do not raise.
ConsoleRelay::ReplyCallback make_result_callback(const BoundReference& port, OperationKind kind,
                                                 RequestToken token) {
  if (get_current_owner().get_id().client != get_handle(port).get_id().node) return {};
  return [port, kind, token](const ProxyReply& reply) {
    OperationBatch batch;
    batch.add_waiter({kind}, token);
    batch.complete(BoundObject::from_reference(port), reply);
  };
}

/// Whether a console operation need not be repeated. If it has failed, `answer` has a message.
bool is_console_operation_finished(const Answer& answer) {
  const bool* is_finished = std::any_cast<bool>(&answer.data);
  return is_finished == nullptr ? answer.data.has_value() : *is_finished;
}

/// Answers `token` for is_console_operation_finished.
void send_console_write(ConsoleWrite write, RequestToken token) {
  const std::string& job = get_current_owner().get_id().job;
  const auto complete = [token](bool is_finished) { token.complete({.data = is_finished}); };
  auto& proxies = get_node().get_component<ProxyComponent>();
  ConsoleRelay& relay = proxies.get_console_relay();
  if (!job.empty() && get_handle(write.port).get_id().serial < kFirstPermanentSerial) {
    return relay.post_write([&proxies, write = std::move(write), job, complete] {
      proxies.get_job_log_relay().write_text(write, job, complete);
    });
  }
  auto on_applied = make_result_callback(write.port, OperationKind::kWriteOnce, token);
  relay.post_write(
      [&relay, write = std::move(write), complete, on_applied = std::move(on_applied)]() mutable {
        relay.write_text(
            std::move(write), [complete] { complete(true); }, std::move(on_applied));
      });
}

/// Returns whether the process must wait, because it has migrated to the home of a console while a
/// former node still buffers its output.
bool begin_backlog_wait() {
  ConsoleRelay& relay = get_node().get_component<ProxyComponent>().get_console_relay();
  if (const NodeLock lock;
      !relay.has_buffered_output(get_local_node_id(), get_global_id(get_current_pid())))
    return false;
  const RequestToken token = begin_request({.is_restartable = true});
  const NodeLock lock;
  relay.call_when_flushed(get_local_node_id(), [token] { token.complete({}); });
  return true;
}

/// A daemon may keep the standard port of a server that it has left. Once that server is down, its
/// output goes to the log of its present node instead of being dropped.
BoundObject& redirect_log_port(BoundObject& port) {
  const GlobalId id = port.get_id();
  if (!port.is_proxy() || id.serial < kFirstPermanentSerial ||
      get_current_owner().get_id().client != kNoNode || has_started_request()) {
    return port;
  }
  const NodeLock lock;
  const Membership& membership = get_node().get_membership();
  const Member* home = membership.find_member(id.node);
  if (!membership.is_down(id.node) || (home != nullptr && home->is_client)) return port;
  return get_console_port(id.serial - kFirstPermanentSerial ==
                                  static_cast<uint64_t>(StandardStream::kError)
                              ? StandardStream::kError
                              : StandardStream::kOutput);
}

}  // namespace

bool is_resumable(const BoundObject& proxy) {
  return get_current_owner().get_id().client == proxy.get_id().node;
}

bool may_change(const BoundObject& object) {
  return has_effect_permission(object) || object.has_flag(BoundObject::kConsole) ||
         acquire_effect_permission();
}

bool can_access_directly(const BoundObject& port) {
  return !port.is_proxy() && !port.has_flag(BoundObject::kConsole) && has_effect_permission(port) &&
         !has_started_request();
}

Value wait_until_ready(CallContext& call, BoundObject& object) {
  const auto start = [&](RequestToken token) { wake_when_ready(object, token); };
  return await_request(start, {.is_restartable = true}) ? call.yield_and_retry() : call.suspend();
}

Value perform_operation(CallContext& call, BoundObject& object, Operation operation) {
  Heap& heap = call.get_heap();
  if (call.is_speculating) return call.confirm_and_retry();
  if (operation.has_effect() && !may_change(object)) return call.suspend();
  if (object.get_type() != ObjectType::kPort && !has_started_request()) {
    // Another node may read the change at any time.
    if (operation.has_effect()) flush_recent_writes();
    for (Value* operand : {&operation.first, &operation.second}) {
      move_repeated_graph(heap, *operand);
      const Value original = std::exchange(*operand, freeze_content(heap, *operand, object));
      if (is_shared_cell(object.get_value()))
        record_stored_continuations(call, object, original, *operand);
    }
  }
  BoundObject& target = object.resolve_moves();
  if (!target.is_proxy() && !has_started_request()) {
    if (const auto result = target.apply({heap, freeze_content}, operation)) return *result;
  }
  const auto answer = await_operation(
      target, !target.is_proxy() || !operation.has_effect(), [&](RequestToken token) {
        if (!target.is_proxy()) return wake_when_ready(target, token);
        send_operation(heap, static_cast<Proxy&>(target), operation, token);
      });
  if (!answer) return call.suspend();
  // A cell may have moved during the request, so only the answer shows which kind it was.
  const bool was_sent = answer->message || answer->data.has_value();
  if (!was_sent) return call.yield_and_retry();
  if (!returns_version(operation.kind)) return convert_answer(call, *answer);
  const CellState state = convert_versioned_answer(call, *answer);
  if (state.content == kSignal) return kSignal;
  return make_shared_result(heap, operation.kind, {state, state.content});
}

Value return_content(CallContext& call, Value content) {
  return schedule_switch_for_read(call.get_heap(), content) ? call.collect_and_return(content)
                                                            : content;
}

CellState read_cell_at_home(CallContext& call, BoundObject& original) {
  BoundObject& cell = original.resolve_moves();
  if (!cell.is_proxy() && (&cell == &original || !has_started_request())) {
    count_cell_operations(cell, 1);
    return static_cast<SharedCell&>(cell).get_state();
  }
  const auto answer = await_operation(cell, /*is_restartable=*/true, [&](RequestToken token) {
    send_operation(call.get_heap(), static_cast<Proxy&>(cell), {OperationKind::kRead}, token);
  });
  return answer ? convert_versioned_answer(call, *answer) : CellState{call.suspend()};
}

bool can_suspend() { return !Worker::get_current().get_process().is_in_critical_section(); }

Value write_to_port(CallContext& call, BoundObject& original, ByteView bytes) {
  BoundObject& port = redirect_log_port(original);
  Heap& heap = call.get_heap();
  heap.charge_fuel(16 + bytes.size());
  if (!may_change(port)) return call.suspend();
  const bool is_console = port.has_flag(BoundObject::kConsole);
  if (is_console && !acquire_exclusive_run(Exclusivity::kOutput)) return call.suspend();
  // A request that has started is a wait for the reader.
  if (!port.is_proxy() && has_started_request()) return wait_until_ready(call, port);
  const bool may_wait = can_suspend();
  static const Value ordinal_key = intern_permanent_symbol("%console-write-count");
  const Value count = is_console ? call.get_process_local(ordinal_key) : kFalse;
  // A process that has migrated to the port may be repeating a write that it had sent.
  const bool is_numbered =
      is_console && (count.is_fixnum() || get_current_owner().get_id().is_task());
  if (!port.is_proxy() && !is_numbered) {
    return static_cast<OutputPort&>(port).try_write_bytes(heap, bytes, may_wait)
               ? kUnspecified
               : wait_until_ready(call, port);
  }
  if (!is_console) {
    return perform_operation(call, port, {OperationKind::kWriteBytes, heap.make_bytevector(bytes)});
  }

  const int64_t ordinal = count.is_fixnum() ? count.get_fixnum() : 0;
  const auto writer = static_cast<int64_t>(get_current_lineage());
  const auto start = [&](RequestToken token) {
    constexpr size_t kCopyCount = 4;  // In the relay, the request and the channel.
    set_request_state(std::make_shared<MemoryCharge>(get_current_owner().get_account(),
                                                     kCopyCount * bytes.size()));
    send_console_write(
        {port.get_reference(), Bytes(bytes), writer, ordinal, get_global_id(token.pid)}, token);
  };
  if (!port.is_proxy()) {
    if (may_wait && count.is_fixnum() && begin_backlog_wait()) return call.suspend();
    if (!static_cast<ConsolePort&>(port).try_write_once(bytes, writer, ordinal, may_wait))
      return wait_until_ready(call, port);
  } else {
    // The port ignores a repetition, so the write can start again after a migration.
    if (!count.is_fixnum()) call.set_process_local(ordinal_key, Value::from_fixnum(0));
    const std::optional<Answer> answer = await_request(start, {.is_restartable = true});
    if (!answer) return call.suspend();
    if (!is_console_operation_finished(*answer)) return call.yield_and_retry();
    if (answer->message) return convert_answer(call, *answer);
  }
  call.set_process_local(ordinal_key, Value::from_fixnum(ordinal + 1));
  return kUnspecified;
}

Value flush_console(CallContext& call, BoundObject& port) {
  if (!port.is_proxy()) {
    const auto start = [&](RequestToken token) { wake_when_ready(port, token); };
    if (can_suspend() && !await_request(start, {.is_restartable = true})) return call.suspend();
    return perform_operation(call, port, {OperationKind::kFlush});
  }
  // A write to a job's log returns only once its text is in the log.
  if (port.get_id().serial < kFirstPermanentSerial || !can_suspend()) return kUnspecified;
  const auto start = [&](RequestToken token) {
    const BoundReference reference = port.get_reference();
    const NodeLock lock;
    get_node().get_component<ProxyComponent>().get_console_relay().flush_port(
        reference, get_global_id(token.pid), [token] { token.complete({.data = true}); },
        make_result_callback(reference, OperationKind::kFlush, token));
  };
  const std::optional<Answer> answer = await_request(start, {.is_restartable = true});
  if (!answer) return call.suspend();
  if (!is_console_operation_finished(*answer)) return call.yield_and_retry();
  return answer->message ? convert_answer(call, *answer) : kUnspecified;
}

Value update_remote_box(CallContext& call, BoundObject& box, Value procedure, Value arguments) {
  if (call.is_speculating) return call.confirm_and_retry();
  if (!may_change(box)) return call.suspend();
  BoundObject& target = box.resolve_moves();
  if (!target.is_proxy() && !has_started_request()) return kAbsent;
  const auto answer = await_request([&](RequestToken token) {
    Heap& heap = call.get_heap();
    const Value parameters = call.get_dynamic(DynamicRegister::kParameters);
    static const Value kEntryPoint = find_named_procedure("%apply-captured").value();
    const Value request = heap.make_list({kEntryPoint, parameters, procedure, arguments});
    const Value start = freeze_update_request(heap, request, box);
    record_stored_continuations(call, box, request, start);
    OwnerId owner = get_current_owner().get_id();
    owner.leave_task();  // The caller has claimed the effect.
    auto& proxy = static_cast<Proxy&>(target);
    proxy.get_cell_cache().discard_content();
    if (Sampler::is_any_active()) Sampler::measure_request(proxy.get_subject());
    auto& combiners = proxy.get_state<CellCombiners>();
    (is_resumable(proxy) ? combiners.resumable_updates : combiners.plain_updates)
        .submit_update(
            proxy, {Pinned(start), std::move(owner), token, withdraw_if_abandoned(proxy, token)});
  });
  return answer ? convert_answer(call, *answer) : call.suspend();
}

BoundObject& get_console_port(StandardStream stream) {
  const NodeId client = get_current_owner().get_id().client;
  return get_standard_port(stream, client == kNoNode ? get_local_node_id() : client);
}

Value adopt_object(BoundObject& object) {
  object.creator = get_current_creator();
  return object.get_value();
}

}  // namespace alate
