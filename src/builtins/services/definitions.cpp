// Starts, upgrades, drops and lists services, and runs their handlers.

#include "builtins/services/service_support.h"
#include "codec/stored/stored_datum.h"
#include "data/lists.h"
#include "node/services/handler_run.h"

namespace alate {
namespace {

ServiceRegistry& get_registry() { return get_service_component().get_protocol().get_registry(); }

SharedBytes encode_datum(Heap& heap, Value value, std::string_view subject) {
  Bytes datum;
  append_datum(heap, value, subject, datum);
  return share_bytes(std::move(datum));
}

SharedBytes encode_handler(CallContext& call, ProcedureRef handler) {
  Heap& heap = call.get_heap();
  return encode_datum(heap, heap.make_pair(handler, list_detached_bindings(call)), "the handler");
}

using Change = std::function<void(const std::string& name, const std::string& user,
                                  const CompletionCallback& on_done)>;

/// `prepare_change()` runs once, and returns the Change.
Value await_change(CallContext& call, ServiceNameRef name, const auto& prepare_change) {
  if (!acquire_effect_permission()) return call.suspend();
  const std::optional<Answer> answer = await_request([&](RequestToken token) {
    const auto start_change = [change = Change(prepare_change()), token,
                               text = std::string(name.get_text()),
                               user = get_current_owner().get_id().user] {
      if (!token.is_pending()) return;
      change(text, user, [token](const auto& failure) { token.complete({.data = failure}); });
    };
    const NodeLock lock;
    call_when_connected(start_change);
  });
  if (!answer) return call.suspend();
  if (const auto failure = std::any_cast<std::optional<Failure>>(answer->data))
    throw_service_failure(*failure);
  return kUnspecified;
}

Value start_service(CallContext& call, ServiceNameRef name, Value state, ProcedureRef handler) {
  return await_change(call, name, [&] {
    return [initial_state = encode_datum(call.get_heap(), state, "the initial state"),
            code = encode_handler(call, handler)](const auto& text, const auto& user,
                                                  const auto& on_done) {
      get_registry().start_service(text, user, initial_state, code, on_done);
    };
  });
}

Value upgrade_service(CallContext& call, ServiceNameRef name, ProcedureRef handler) {
  return await_change(call, name, [&] {
    return [code = encode_handler(call, handler)](const auto& text, const auto& user,
                                                  const auto& on_done) {
      get_registry().upgrade_service(text, user, code, on_done);
    };
  });
}

Value drop_service(CallContext& call, ServiceNameRef name) {
  return await_change(call, name, [&] {
    if (ProcessSends* sends = ProcessSends::find_current(call))
      sends->set_service_known(name.get_text(), false);
    return [](const auto& text, const auto& user, const auto& on_done) {
      get_registry().drop_service(text, user, [=](const std::optional<Failure>& failure) {
        get_service_component().record_outcome(text, make_unknown_service_failure(text));
        on_done(failure);
      });
    };
  });
}

Value list_services(CallContext& call) {
  const auto names = await_query_result<ServiceRegistry::NameList>(
      [](const auto& on_done) { get_registry().list_services(on_done); });
  if (!names) return call.suspend();
  if (const Failure* failure = find_failure(*names)) throw_service_failure(*failure);
  ListBuilder list(call.get_heap());
  for (const std::string& name : std::get<0>(*names)) list.append_element(intern_symbol(name));
  return list.finish_list();
}

void prepare_handler(CallContext& call) {
  call.set_dynamic(DynamicRegister::kParameters, HandlerRun::get_current().prepare_handler());
  require_purity(call);
}

/// A continuation that a handler has captured may be called in any process.
HandlerRun& get_handler_run(CallContext& call) {
  if (!call.requires_purity || get_current_owner().get_id().is_task())
    throw SchemeError("the continuation of a service's handler was called outside the service");
  return HandlerRun::get_current();
}

Value take_request(CallContext& call) {
  const Value arguments = get_handler_run(call).take_request(call.get_heap());
  return arguments.is_false() ? call.finish(kUnspecified) : arguments;
}

void complete_request(CallContext& call, Value results) {
  const std::span<const Value> values = spread_values(results);
  if (values.size() != 2) {
    throw SchemeError(
        "the handler of a service must return two values, the reply and the new state, but "
        "returned",
        {call.get_heap().make_list(values)});
  }
  get_handler_run(call).complete_request(call.get_heap(), values[0], values[1]);
}

constexpr Builtin kDefinitionBuiltins[] = {
    {"(%service-start! name initial-state handler)", "", invoke_builtin<start_service>},
    {"(%service-upgrade! name handler)", "", invoke_builtin<upgrade_service>},
    {"(%service-drop! name)", "", invoke_builtin<drop_service>},
    {"(%services)", "", invoke_builtin<list_services>},
    {"(%prepare-service-handler)", "Begins the process of a round.",
     invoke_builtin<prepare_handler>},
    {"(%take-service-request)",
     "Returns the handler, the key, the state and the request, or ends the process.",
     invoke_builtin<take_request>},
    {"(%complete-service-request! values)", "Stores the handler's two values.",
     invoke_builtin<complete_request>},
};
const BuiltinTopic kTopic("Services", kDefinitionBuiltins);

}  // namespace
}  // namespace alate
