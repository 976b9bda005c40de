#pragma once

#include "base/payload.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

// Shared by the builtins for processes, messages and links.

namespace alate {

class PidRef : public ValueRef {
 public:
  using ValueRef::ValueRef;
  static constexpr std::string_view kTypeName = "a pid";
  static bool matches(Value value) { return value.is_pid(); }
};

class NodeNameRef : public ValueRef {
 public:
  using ValueRef::ValueRef;
  static constexpr std::string_view kTypeName = "a node name, which is a symbol";
  static bool matches(Value value) { return is_symbol(value); }

  bool is_local() const { return value_ == get_local_node_name(); }
};

inline Worker& get_worker(CallContext& call) { return static_cast<Worker&>(call.get_host()); }
inline Process& get_process(CallContext& call) { return get_worker(call).get_process(); }

/// Converts a real number to a duration between zero and kMaxTimeout. Throws a type error.
Duration convert_seconds(Value seconds);

/// acquire_effect_permission, unless `target` belongs to the caller's task attempt.
bool acquire_signal_permission(CallContext& call, Value target);

/// Sends a signal from the running process. If its node is down, delivers the failure answer.
void send_control_signal(CallContext& call, SignalKind kind, Value target, Value ref = kFalse,
                         WatchTag tag = 0);

/// Returns `result`, or stops the process at once if the builtin has caused its exit.
Value return_unless_exiting(CallContext& call, Value result = kUnspecified);

/// Suspends until the running request about `subject` is answered, then returns or raises.
Value await_reply(CallContext& call, Value subject);

/// Throws a node-down error with the outcome `not-applied`.
[[noreturn]] void throw_unreachable_node(Value node_name);

/// Returns a node-bound object in `payload` whose home is not a server, unless there are no
/// servers.
std::optional<Value> find_client_object(const Payload& payload);

/// The parameter bindings for a daemon or job. It writes to a log, so it inherits no port.
Value list_detached_bindings(CallContext& call);

/// Throws a node-down error for `node` if this node has no transport.
RemoteTransport& get_transport_to(NodeNameRef node);

/// The name of the node that is believed to run `pid`.
std::string find_process_node_name(Value pid);

/// False for most short processes, which lets a send or a `recv` skip its lookups.
inline bool has_process_locals(const CallContext& call) {
  return !call.get_dynamic(DynamicRegister::kProcessLocals).is_null();
}

}  // namespace alate
