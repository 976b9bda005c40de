#include "builtins/processes/process_support.h"
#include "cluster/membership/reconnection.h"
#include "cluster/wire_format.h"
#include "data/lists.h"
#include "node/components/signal_component.h"
#include "node/components/signal_conversion.h"
#include "node/components/statistics_component.h"
#include "objects/bound_object.h"

namespace alate {
namespace {

Value list_nodes(CallContext& call) {
  constexpr std::chrono::milliseconds kRetryInterval{100};
  const NodeLock lock;
  const Membership& membership = get_node().get_membership();
  const std::vector<const Member*>& servers = membership.get_servers();
  ListBuilder names(call.get_heap());
  if (servers.empty() && get_node().get_options().join_addresses.empty()) {
    names.append_element(get_local_node_name());
  } else if (membership.get_self().is_client &&
             std::ranges::all_of(
                 servers, [&](const Member* server) { return membership.is_down(server->id); })) {
    if (may_reconnect_to_any_server(get_node().get_endpoint(), membership) &&
        !get_process(call).is_in_critical_section()) {
      get_worker(call).wake_at(Clock::now() + kRetryInterval);
      return call.suspend();
    }
    SchemeError error(ErrorKind::kNodeDown, "no server is reachable");
    error.outcome = ErrorOutcome::kNotApplied;
    throw error;
  }
  std::string_view previous_name;  // A restarted node's old incarnation is briefly live too.
  for (const Member* server : servers) {
    if (std::exchange(previous_name, server->name) != server->name) {
      names.append_element(intern_symbol(server->name));
    }
  }
  return names.finish_list();
}

bool is_ephemeral_node(NodeNameRef name) {
  const NodeLock lock;
  const Member* member = get_node().get_membership().find_member(get_symbol_name(name));
  return member != nullptr && member->is_ephemeral;
}

Value get_node_statistics(CallContext& call, std::optional<NodeNameRef> node) {
  using Statistics = std::optional<std::vector<Statistic>>;
  const Value name = node ? node->get_value() : get_local_node_name();
  const auto start_request = [&](RequestToken token) {
    const NodeLock lock;
    get_node().get_component<StatisticsComponent>().fetch_statistics(
        get_node().find_node(get_symbol_name(name)),
        [token](Statistics statistics) { token.complete({.data = std::move(statistics)}); });
  };
  const auto answer = await_request(start_request, {.is_restartable = true});
  if (!answer) return call.suspend();
  const auto& statistics = std::any_cast<const Statistics&>(answer->data);
  if (!statistics) throw_unreachable_node(name);

  Heap& heap = call.get_heap();
  ListBuilder entries(heap);
  for (const Statistic& statistic : *statistics) {
    const Value value = statistic.is_integer()
                            ? Value::from_fixnum(static_cast<int64_t>(statistic.value))
                            : heap.make_float(statistic.value);
    entries.append_element(heap.make_pair(intern_symbol(statistic.name), value));
  }
  return entries.finish_list();
}

/// Sends a kLocate or kMigrate once, and returns the name of the node where `pid` then is.
Value request_location(CallContext& call, SignalKind kind, Value pid, ByteView payload = {}) {
  if (!has_started_request()) {
    const RequestToken token = begin_signal_request(pid, std::nullopt);
    const NodeLock lock;
    get_node().get_component<SignalComponent>().get_signal_service().get_sender().send_signal(
        convert_to_routed_signal({kind, token.pid, pid, token.ref}), payload);
  }
  return await_reply(call, pid);
}

Value find_node_of(CallContext& call, Value value) {
  if (value.is_pid()) {
    if (get_scheduler().has_process(value) && !has_started_request()) return get_local_node_name();
    try {
      return request_location(call, SignalKind::kLocate, value);
    } catch (const SchemeError&) {
      return intern_symbol(find_process_node_name(value));  // It has exited, or its node is down.
    }
  }
  if (BoundObject::matches(value)) {
    return intern_node_name(BoundObject::from_value(value).resolve_moves().get_id().node);
  }
  if (!is_private_bound_value(value))
    throw_type_error("a pid, a box, a port or a weak table", value);
  return get_local_node_name();
}

/// Why `node` may refuse a migration although it is up, or null.
const char* find_refusal_reason(NodeId node) {
  const NodeLock lock;
  const Membership& membership = get_node().get_membership();
  const Member* member = membership.find_member(node);
  if (member == nullptr) return nullptr;
  if (member->is_draining) return "is draining, and accepts no process";
  if (member->is_ephemeral && !membership.is_down(node))
    return "is ephemeral, and hosts no daemon or member of a group";
  return nullptr;
}

Value request_migration(CallContext& call, Value pid, Value name, NodeId destination) {
  try {
    return request_location(call, SignalKind::kMigrate, pid, encode_fields(destination));
  } catch (SchemeError& error) {
    if (error.kind == ErrorKind::kNodeDown && error.node_name == get_symbol_name(name)) {
      if (const char* reason = find_refusal_reason(destination))
        error.message = "node " + error.node_name + " " + reason;
    }
    throw;
  }
}

Value migrate_process(CallContext& call, Value first, std::optional<NodeNameRef> second) {
  const Value pid = second ? convert_argument<PidRef>(first).get_value() : get_current_pid();
  const Value name = second ? *second : convert_argument<NodeNameRef>(first);
  const NodeId destination = get_node().find_node(get_symbol_name(name));
  if (pid == get_current_pid() && call.get_heap().registers.tape != nullptr)
    throw SchemeError("a process cannot migrate itself inside gradient");
  if (!has_started_request()) {
    if (destination == kNoNode) throw_unreachable_node(name);
    if (!acquire_signal_permission(call, pid)) return call.suspend();
  }
  const Value location = request_migration(call, pid, name, destination);
  if (location == kSignal) return kSignal;
  if (location != name) {
    throw SchemeError("the main process of a client cannot migrate; spawn a process to migrate",
                      {pid});
  }
  return kUnspecified;
}

constexpr Builtin kNodeBuiltins[] = {
    {"(nodes)",
     "Returns the names of the live servers, sorted. A client that runs alone lists itself; one "
     "that reaches no server raises a node-down error.",
     invoke_builtin<list_nodes>},
    {"(%ephemeral-node? node)", "Returns whether `node` is a server of an ephemeral machine.",
     invoke_builtin<is_ephemeral_node>},
    {"(current-node)", "Returns the name of the node that runs this process.",
     invoke_builtin<get_local_node_name>, BuiltinEffect::kObserves},
    {"(node-of pid-or-bound-value)",
     "Returns the node that runs a process (the last one known if it has exited or is "
     "unreachable), or the home of a box, port or weak table.",
     invoke_builtin<find_node_of>},
    {"(node-stats [node])",
     "Returns an alist of a node's counters, such as `process-count`, `bytes-sent`, `cpu-seconds` "
     "and `resident-bytes`.",
     invoke_builtin<get_node_statistics>},
    {"(migrate! [pid] node)",
     "Moves a process, by default the caller, with its stack, mailbox, timers, links and monitors. "
     "Returns once it is on `node`, or raises a node-down or no-process error.",
     invoke_builtin<migrate_process>},
};

const BuiltinTopic kTopic("Nodes and migration", kNodeBuiltins);

}  // namespace
}  // namespace alate
