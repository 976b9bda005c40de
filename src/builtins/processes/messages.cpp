#include "builtins/processes/process_support.h"
#include "builtins/sharing/view_transfer.h"
#include "codec/wire/wire.h"
#include "node/race_checks/carried_reads.h"
#include "node/race_checks/cell_access_log.h"
#include "process/accounting/memory_quota.h"
#include "process/messaging/flow_control.h"
#include "process/messaging/signal_delivery.h"
#include "process/symbols.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr size_t kFuelPerSend = 16;

/// A send that the transport refuses reports any loss for `target`.
void remove_losses(Process& process, Value target) {
  const std::lock_guard guard(process.lock);
  std::erase_if(process.get_extension().losses,
                [&](const Loss& loss) { return loss.target == target; });
}

/// The target may have migrated since the loss.
std::string find_failed_node_name(Process& process, Value target) {
  {
    const std::lock_guard guard(process.lock);
    for (const Loss& loss : process.get_extension().losses) {
      if (loss.target == target && !loss.is_refusal())
        return std::string(get_symbol_name(loss.node_name.get_value()));
    }
  }
  return find_process_node_name(target);
}

void check_send_status(Process& process, Value target, SendStatus status) {
  if (status < SendStatus::kNodeDown) return;
  const std::string node_name = find_failed_node_name(process, target);
  remove_losses(process, target);
  if (status == SendStatus::kRefused) throw_refusal_error();
  throw_node_down_error(node_name, ErrorOutcome::kNotApplied);
}

SendStatus send_payload(CallContext& call, const Signal& signal, Value payload) {
  Worker& worker = get_worker(call);
  if (worker.get_process().is_throttled && signal.kind == SignalKind::kMessage &&
      wait_for_throttle(worker)) {
    return SendStatus::kBufferFull;
  }
  if (signal.kind <= SignalKind::kCall &&
      worker.get_runtime().full_mailboxes.may_contain(signal.target) &&
      wait_for_mailbox(worker, signal)) {
    return SendStatus::kBufferFull;
  }
  const SendStatus status = route_signal(worker.get_runtime(), signal, payload, &call.get_heap());
  if (status == SendStatus::kSent) worker.get_meter().count_message();
  call.get_heap().charge_fuel(kFuelPerSend);
  return status;
}

[[gnu::noinline]] Value send_by_any_route(CallContext& call, PidRef target, Value message) {
  if (!acquire_signal_permission(call, target)) return call.suspend();
  Process& process = get_process(call);
  const SendStatus status =
      send_payload(call, {.sender = process.get_pid(), .target = target}, message);
  check_send_status(process, target, status);
  return status == SendStatus::kSent ? kUnspecified : call.suspend();
}

/// As attach_views, with no call in a process that can have none.
inline Value attach_any_views(CallContext& call, Value message) {
  return message.is_pointer() && has_process_locals(call) ? attach_views(call, message) : message;
}

/// The common case of a send. Returns false, having sent nothing, if the general one is needed.
[[gnu::always_inline]] inline bool try_send_locally(CallContext& call, Value target, Value value) {
  Worker& worker = get_worker(call);
  const Process& sender = worker.get_process();
  if (sender.is_throttled || !sender.owner->may_cause_effects() ||
      worker.get_runtime().full_mailboxes.may_contain(target))
    return false;
  // `recv` does not search a batch for carriers.
  if (VectorRef::matches(value) && is_carrier(value)) return false;
  SendBuffer& buffer = worker.get_send_buffer();
  const bool is_buffered = buffer.has_target(target);
  Process* record = is_buffered ? buffer.get_receiver() : worker.find_likely_record(target);
  if (record == nullptr) return false;
  MessagePtr message = copy_to_message(call.get_heap(), value);
  if (!is_buffered || !buffer.try_append_message(worker.get_runtime(), *message)) {
    LockedProcess receiver = ProcessTable::lock_if_named(*record, target);
    if (!receiver || receiver->has_interrupt.load(std::memory_order_relaxed) ||
        receiver->flags.must_exit || !receiver->flags.accepts_direct_delivery)
      return false;
    if (!worker.try_hand_off_message(*receiver, message))
      deliver_local_message(worker, std::move(receiver), std::move(message));
  }
  worker.get_meter().count_message();
  call.get_heap().charge_fuel(kFuelPerSend);
  return true;
}

[[gnu::flatten]] Value send_message(CallContext& call, PidRef target, Value value) {
  value = attach_any_views(call, value);
  return try_send_locally(call, target, value) ? kUnspecified
                                               : send_by_any_route(call, target, value);
}

Value try_send_message(CallContext& call, PidRef target, Value message) {
  message = attach_any_views(call, message);
  if (try_send_locally(call, target, message)) return kTrue;
  if (!acquire_signal_permission(call, target)) return call.suspend();
  const SendStatus status = send_payload(
      call, {.sender = get_current_pid(), .target = target, .is_loss_silent = true}, message);
  if (status >= SendStatus::kNodeDown) remove_losses(get_process(call), target);
  return status == SendStatus::kBufferFull ? call.suspend()
                                           : Value::from_boolean(status == SendStatus::kSent);
}

/// While a `call` waits for room, a restartable request only keeps its deadline.
bool has_sent_request(const Process& process) {
  return process.request && process.request->mobility == Request::Mobility::kPortable;
}

Value make_call_message(Heap& heap, const RequestToken& token, Value request) {
  const bool has_reads = is_carrier(request);
  const Value message =
      heap.make_list({get_process_symbols().call, heap.make_pair(token.pid, token.ref),
                      has_reads ? get_carried_value(request) : request});
  return has_reads ? replace_carried_value(heap, request, message) : message;
}

/// Sends a signal that has an answer, once, and waits for that.
Value exchange_signals(CallContext& call, SignalKind kind, Value target, Value payload,
                       std::optional<Duration> timeout = std::nullopt) {
  Process& process = get_process(call);
  if (has_sent_request(process)) return await_reply(call, target);
  if (const auto deadline = process.request ? process.request->deadline : std::nullopt) {
    timeout = *deadline - Clock::now();
    if (*timeout <= Duration::zero()) return await_reply(call, target);
    cancel_request();
  }
  if (kind != SignalKind::kInspect && !acquire_signal_permission(call, target))
    return call.suspend();
  const RequestToken token = begin_signal_request(target, timeout);
  SendStatus status = SendStatus::kNodeDown;
  try {
    Heap& heap = call.get_heap();
    if (kind == SignalKind::kCall) payload = make_call_message(heap, token, payload);
    payload = attach_any_views(call, payload);
    status = send_payload(
        call, {.kind = kind, .sender = token.pid, .target = target, .ref = token.ref}, payload);
  } catch (...) {
    cancel_unsent_request();
    throw;
  }
  if (status != SendStatus::kSent) cancel_unsent_request();
  check_send_status(process, target, status);
  if (!timeout) return call.suspend();
  if (status != SendStatus::kSent) begin_request({.timeout = timeout, .is_restartable = true});
  get_worker(call).wake_at(*process.request->deadline);
  return call.suspend();
}

Value send_acknowledged_message(CallContext& call, PidRef target, Value message) {
  const Value result = exchange_signals(call, SignalKind::kAcknowledgedMessage, target, message);
  return result == kSignal ? kSignal : kUnspecified;
}

Value call_process(CallContext& call, PidRef target, Value request, std::optional<Value> timeout) {
  if (target.get_value() == get_process(call).get_pid()) {
    throw SchemeError("a process cannot call itself", {target});
  }
  constexpr size_t kRequestIndex = 1;
  if (has_sent_request(get_process(call))) {
    if (has_process_locals(call)) CellAccessLog::prepare_import(call);
    Value reply = await_reply(call, target);
    FullMailboxTable& table = get_worker(call).get_runtime().full_mailboxes;
    if (reply != kSignal && table.may_contain(target)) table.record_reply(target, current_payer);
    if (reply == kSignal || !is_carrier(reply)) return reply;
    install_message_views(call, reply);
    while (is_carrier(reply)) reply = detach_reads(call, reply);  // See attach_reply_reads.
    return reply;
  }
  const bool has_timeout = timeout && !timeout->is_false();
  const Value result =
      exchange_signals(call, SignalKind::kCall, target, request,
                       has_timeout ? std::optional(convert_seconds(*timeout)) : std::nullopt);
  // A request that has been sent is never sent again, even after a migration.
  if (has_sent_request(get_process(call))) call.drop_argument(kRequestIndex);
  return result;
}

Value send_reply(CallContext& call, Value from, Value value) {
  if (!from.is_pair() || !get_car(from).is_pid() || !get_cdr(from).is_ref()) {
    throw_type_error("the `from` of a (call from request) message", from);
  }
  Process& process = get_process(call);
  const Signal signal{.kind = SignalKind::kReply,
                      .sender = process.get_pid(),
                      .target = get_car(from),
                      .ref = get_cdr(from),
                      .may_block = true};
  if (!acquire_signal_permission(call, signal.target)) return call.suspend();
  const Value payload = attach_any_views(call, attach_reply_reads(call, value));
  if (send_payload(call, signal, payload) == SendStatus::kBufferFull) return call.suspend();
  if (has_process_locals(call)) CellAccessLog::record_reply(call);
  const std::lock_guard guard(process.lock);
  process.remove_watch(signal.ref);
  return kUnspecified;
}

Value get_process_info(CallContext& call, PidRef target) {
  return exchange_signals(call, SignalKind::kInspect, target, kFalse);
}

Value register_name(CallContext& call, Symbol& name, PidRef pid) {
  if (!acquire_effect_permission()) return call.suspend();
  if (wait_for_heap_collection(get_worker(call))) return call.yield_and_retry();
  if (!check_memory_quota(get_worker(call))) return call.collect_and_retry(CollectionKind::kMajor);
  Runtime& runtime = get_runtime();
  Value owner = runtime.names.find_reservation(name.get_value());
  if (!owner.is_pid() || owner == pid.get_value()) {
    owner = runtime.names.register_name(name.get_value(), pid, runtime.processes,
                                        get_process(call).get_account());
  }
  if (owner.is_pid() && owner != pid.get_value())
    throw SchemeError("the name is already registered", {name.get_value(), owner});
  return Value::from_boolean(owner.is_pid());
}

void keep_remote_names(PidRef pid) {
  // As a daemon, because `pid` may outlive the registering client.
  set_current_owner(get_scheduler().intern_owner({.user = get_current_owner().get_id().user}));
  get_runtime().names.add_remote_process(pid);
  add_exit_handler([pid] { get_runtime().names.unregister_process(pid); });
}

void unregister_process(PidRef pid) { get_runtime().names.unregister_process(pid); }

Value unregister_name(CallContext& call, Symbol& name) {
  if (!acquire_effect_permission()) return call.suspend();
  get_runtime().names.unregister_name(name.get_value());
  return kUnspecified;
}

Value find_name(CallContext& call, Symbol& name, std::optional<NodeNameRef> node) {
  if (!node || node->is_local()) return get_scheduler().find_name(name.get_value());
  if (!has_started_request()) {
    RemoteTransport& transport = get_transport_to(*node);
    const RequestToken token = begin_request({.is_restartable = true});
    transport.find_remote_name(token.pid, token.ref, *node, name.get_value());
  }
  return await_reply(call, *node);
}

constexpr Builtin kMessageBuiltins[] = {
    {"(send pid value)",
     "Puts a copy of `value` in the mailbox of `pid`, asynchronously. Raises a node-down error if "
     "its node is down or an earlier message to it may have been lost.",
     invoke_builtin<send_message>},
    {"(try-send pid value)",
     "As `send`, but returns #f instead of raising a node-down error, and #t otherwise.",
     invoke_builtin<try_send_message>},
    {"(send/ack pid value)",
     "As `send`, but returns once `value` is in the mailbox. Raises a node-down or no-process "
     "error.",
     invoke_builtin<send_acknowledged_message>},
    {"(call pid request [timeout])",
     "Sends `(call from request)` and returns the reply. Raises a no-process, node-down or timeout "
     "error; a late reply is dropped.",
     invoke_builtin<call_process>},
    {"(reply from value)", "Makes the `call` that sent `from` return `value`.",
     invoke_builtin<send_reply>},
    {"(process-info pid)",
     "Returns an alist with the process's `node`, `status`, `mailbox-length`, `memory` in bytes, "
     "`backtrace`, `user`, `job`, `links`, `monitors` and `monitored-by`. Raises a no-process "
     "error.",
     invoke_builtin<get_process_info>},
    {"(%try-register! name pid)", "Returns #f unless this node would learn of the exit of `pid`.",
     invoke_builtin<register_name>},
    {"(%unregister-process! pid)", "Removes the names of `pid`, which has exited.",
     invoke_builtin<unregister_process>},
    {"(%keep-remote-names! pid)",
     "Allows names for `pid` until the caller leaves this node or exits.",
     invoke_builtin<keep_remote_names>},
    {"(unregister! name)", "Removes `name` from this node's registered names.",
     invoke_builtin<unregister_name>},
    {"(whereis name [node])",
     "Returns the pid that is registered as `name` on `node`, by default this one, or #f.",
     invoke_builtin<find_name>},
};
const BuiltinTopic kTopic("Messages and names", kMessageBuiltins);

}  // namespace
}  // namespace alate
