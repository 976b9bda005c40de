// Calls, sends and flushes of services.

#include "builtins/services/program_end.h"
#include "builtins/services/service_support.h"
#include "codec/stored/stored_datum.h"

namespace alate {
namespace {

using Condition = ProcessSends::Condition;

/// Encodes into buffers of this thread, which stay valid during the built-in call.
std::pair<ByteView, ByteView> encode_request(Heap& heap, Value key, Value request) {
  constexpr size_t kMaxRetainedSize = 64 << 10;
  thread_local std::pair<Bytes, Bytes> buffers;
  auto& [key_id, body] = buffers;
  body.clear();
  if (body.capacity() > kMaxRetainedSize) body.shrink_to_fit();
  encode_key(heap, key, key_id, body);
  append_datum(heap, request, "a request", body);
  return {key_id, body};
}

void throw_if_failed(ProcessSends& sends) {
  if (const std::optional<Failure> failure = sends.take_failure()) {
    throw_service_failure(
        {failure->kind, "an earlier service-send has failed: " + failure->message, failure->node});
  }
}

/// Returns false while the built-in procedure must suspend, as do the next.
bool await_condition(ProcessSends& sends, Condition condition, std::string_view name = {},
                     const RequestOptions& options = {}) {
  const auto start_wait = [&](RequestToken token) {
    const NodeLock lock;
    sends.await_condition(condition, std::string(name), token);
  };
  return await_request(start_wait, options).has_value();
}

/// Throws if there is no service `name`. If that is unknown, a request will find out.
bool await_service_check(ProcessSends& sends, const std::string& name) {
  const auto failure = await_result<std::optional<Failure>>([&](const auto& on_done) {
    ServiceComponent& component = get_service_component();
    if (component.is_service_known(name)) return on_done(std::nullopt);
    component.get_protocol().get_registry().check_service(name,
                                                          [=, &component](const auto& result) {
                                                            component.record_outcome(name, result);
                                                            on_done(result);
                                                          });
  });
  if (!failure) return false;
  if (*failure && (*failure)->kind == FailureKind::kInvalidName) throw_service_failure(**failure);
  sends.set_service_known(name, true);
  return true;
}

Value check_service(CallContext& call, ServiceNameRef name) {
  if (!acquire_effect_permission()) return call.suspend();
  ProcessSends& sends = ProcessSends::obtain_current(call);
  if (!has_started_request()) {
    throw_if_failed(sends);
    if (sends.is_service_known(name.get_text())) return kUnspecified;
  }
  return await_service_check(sends, std::string(name.get_text())) ? kUnspecified : call.suspend();
}

/// Returns #t, or if it has sent nothing, #f for `%check-service` or the condition to wait for.
Value try_send_request(CallContext& call, ServiceNameRef name, Value key, Value request) {
  using enum ProcessSends::AddStatus;
  constexpr size_t kFuelPerSend = 50;
  if (!acquire_effect_permission()) return call.suspend();
  const auto [key_id, body] = encode_request(call.get_heap(), key, request);
  call.get_heap().charge_fuel(kFuelPerSend);
  const auto status = ProcessSends::obtain_current(call).add_send(name.get_text(), key_id, body);
  if (status == kAdded) return kTrue;
  if (status == kUnknownService || status == kFailed) return kFalse;
  return Value::from_fixnum(
      static_cast<int>(status == kFull ? Condition::kRoom : Condition::kSettled));
}

Value await_sends(CallContext& call, size_t condition) {
  const bool is_done =
      await_condition(ProcessSends::obtain_current(call), static_cast<Condition>(condition));
  return is_done ? kUnspecified : call.suspend();
}

Value call_service(CallContext& call, ServiceNameRef name, Value key, Value request,
                   std::optional<Value> timeout) {
  RequestOptions options;
  if (timeout && !timeout->is_false()) options.timeout = convert_seconds(*timeout);
  if (!acquire_effect_permission()) return call.suspend();
  const auto start_call = [&](RequestToken token) {
    const auto [key_id, body] = encode_request(call.get_heap(), key, request);
    ProcessSends& sends = ProcessSends::obtain_current(call);
    const NodeLock lock;  // No send fails while it is held.
    throw_if_failed(sends);
    sends.submit_call(std::string(name.get_text()), key_id, body, token);
  };
  const std::optional<Answer> answer = await_request(start_call, options);
  if (!answer) return call.suspend();
  if (answer->has_timed_out) {
    SchemeError error(ErrorKind::kTimeout,
                      "the service has not confirmed the request in time:", {name, key});
    error.outcome = ErrorOutcome::kUnknown;
    throw error;
  }
  const auto& outcome = std::any_cast<const ChunkOutcome&>(answer->data);
  if (outcome.failure) throw_service_failure(*outcome.failure);
  const ChunkResult& result = outcome.result.value();
  const Value value = decode_datum(call.get_heap(), result.value);
  return result.is_raised ? call.raise(value) : value;
}

/// An empty `name` stands for all services.
Value raise_send_error(CallContext& call, ProcessSends& sends, const std::string& name) {
  const std::optional<Bytes> raised = sends.take_raised_value(name);
  if (raised) return call.raise(decode_datum(call.get_heap(), *raised));
  throw_if_failed(sends);
  return kUnspecified;
}

Value flush_service(CallContext& call, ServiceNameRef name) {
  ProcessSends& sends = ProcessSends::obtain_current(call);
  if (!await_condition(sends, Condition::kServiceFlushed, name.get_text())) return call.suspend();
  return raise_send_error(call, sends, std::string(name.get_text()));
}

Value settle_sends(CallContext& call) {
  ProcessSends* sends = ProcessSends::find_current(call);
  if (sends == nullptr) return kUnspecified;
  if (!await_condition(*sends, Condition::kAllFlushed)) return call.suspend();
  throw_if_failed(*sends);
  return kUnspecified;
}

Value flush_at_exit(CallContext& call, Value result) {
  ProcessSends& sends = ProcessSends::obtain_current(call);
  if (!await_condition(sends, Condition::kAllFlushed)) return call.suspend();
  if (raise_send_error(call, sends, "") == kSignal) return kSignal;
  call.set_process_local(get_unflushed_sends_key(), kFalse);
  return result;
}

constexpr Builtin kRequestBuiltins[] = {
    {"(service-call name key request [timeout])",
     "Applies the handler of the service `name` to the state of `key`, and returns its reply once "
     "the new state is durable. If the handler raises, so does this, and the state is unchanged.",
     invoke_builtin<call_service>},
    {"(%check-service name)", "Raises if a send has failed, or there is no service `name`.",
     invoke_builtin<check_service>},
    {"(%try-service-send name key request)",
     "Returns #t, or else #f for `%check-service` or the argument of `%await-service-sends`.",
     invoke_builtin<try_send_request>},
    {"(%await-service-sends condition)", "Waits for room, or before a migration.",
     invoke_builtin<await_sends>},
    {"(%service-flush name)", "Waits for the sends to `name`, and raises their first error.",
     invoke_builtin<flush_service>},
    {"(%settle-service-sends)", "Waits for all sends, and raises if one has failed.",
     invoke_builtin<settle_sends>},
    {"(%flush-sends-at-exit result)", "Flushes every service, and returns `result`.",
     invoke_builtin<flush_at_exit>},
};
const BuiltinTopic kTopic("Services", kRequestBuiltins);

}  // namespace

std::optional<std::vector<std::string>> flush_program_sends(CallContext& call) {
  ProcessSends* sends = ProcessSends::find_current(call);
  if (sends == nullptr) return std::vector<std::string>();
  if (!await_condition(*sends, Condition::kAllFlushed, {}, {.is_allowed_in_update = true}))
    return std::nullopt;
  call.set_process_local(get_unflushed_sends_key(), kFalse);
  return sends->take_errors().format_messages();
}

}  // namespace alate
