#include "builtins/processes/process_support.h"

#include <cmath>

#include "cluster/membership/membership.h"
#include "codec/wire/wire.h"
#include "data/arithmetic.h"
#include "node/node.h"
#include "objects/bound_object.h"
#include "process/carrier.h"
#include "process/messaging/signal_delivery.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {

Duration convert_seconds(Value seconds) {
  const Seconds duration(is_number(seconds) ? convert_to_double(seconds) : NAN);
  if (std::isnan(duration.count())) throw_type_error("a number of seconds", seconds);
  return std::chrono::ceil<Duration>(std::clamp(duration, Seconds::zero(), Seconds(kMaxTimeout)));
}

bool acquire_signal_permission(CallContext& call, Value target) {
  Owner* owner = get_process(call).owner;
  if (owner->may_cause_effects()) [[likely]]
    return true;
  if (const LockedProcess peer = get_runtime().processes.find_process(target);
      peer && peer->owner == owner) {
    return true;
  }
  return owner->has_remote_process(get_global_id(target)) || acquire_effect_permission();
}

void send_control_signal(CallContext& call, SignalKind kind, Value target, Value ref,
                         WatchTag tag) {
  Signal signal{
      .kind = kind, .sender = get_current_pid(), .target = target, .ref = ref, .tag = tag};
  if (kind == SignalKind::kLink || kind == SignalKind::kMonitor)
    signal.payer = &get_process(call).get_account().get_share();
  if (route_signal(get_runtime(), signal, kFalse, &call.get_heap()) != SendStatus::kNodeDown)
    return;
  if (const auto answer = make_failure_answer(signal, SignalFailure::kNodeDownNotApplied)) {
    deliver_signal(get_runtime(), *answer, nullptr);
  }
}

Value return_unless_exiting(CallContext& call, Value result) {
  const std::lock_guard guard(get_process(call).lock);
  return get_process(call).flags.must_exit ? call.suspend() : result;
}

Value await_reply(CallContext& call, Value subject) {
  const std::optional<Answer> answer = take_answer();
  if (!answer) return call.suspend();
  const Value value =
      answer->message ? unpack_message(call.get_heap(), *answer->message) : kUnspecified;
  if (answer->has_timed_out)
    throw SchemeError(ErrorKind::kTimeout, "no reply arrived within the timeout from", {subject});
  if (answer->failure == SignalFailure::kNone) return value;
  if (answer->failure == SignalFailure::kMemoryLimit) throw_refusal_error();
  if (answer->failure == SignalFailure::kNoProcess) {
    if (!answer->message)
      throw SchemeError(ErrorKind::kNoProcess, "the process has exited", {subject});
    throw SchemeError(ErrorKind::kNoProcess, "the process exited without a reply",
                      {subject, remove_carrier(value)});
  }
  const Value node = is_symbol(answer->failed_node) ? answer->failed_node : subject;
  throw_node_down_error(
      node.is_pid() ? find_process_node_name(node) : std::string(get_symbol_name(node)),
      answer->failure == SignalFailure::kNodeDownUnknown ? ErrorOutcome::kUnknown
                                                         : ErrorOutcome::kNotApplied);
}

void throw_unreachable_node(Value node_name) {
  throw_node_down_error(std::string(get_symbol_name(node_name)), ErrorOutcome::kNotApplied);
}

std::optional<Value> find_client_object(const Payload& payload) {
  const NodeLock lock;
  const Membership& membership = get_node().get_membership();
  if (membership.get_servers().empty()) return std::nullopt;
  for (const Value object : list_bound_objects(payload.dependencies)) {
    const Member* home =
        membership.find_member(BoundObject::from_value(object).resolve_moves().get_id().node);
    if (home == nullptr || home->is_client) return object;
  }
  return std::nullopt;
}

RemoteTransport& get_transport_to(NodeNameRef node) {
  RemoteTransport* transport = get_runtime().transport;
  if (transport == nullptr) throw_unreachable_node(node);
  return *transport;
}

std::string find_process_node_name(Value pid) {
  RemoteTransport* transport = get_runtime().transport;
  return transport != nullptr ? transport->find_node_name(pid)
                              : std::string(get_symbol_name(get_local_node_name()));
}

}  // namespace alate
