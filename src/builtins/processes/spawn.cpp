#include "builtins/data/random.h"
#include "builtins/ports/port_arguments.h"
#include "builtins/processes/process_support.h"
#include "builtins/sharing/view_transfer.h"
#include "bytecode/named_procedure.h"
#include "cluster/membership/membership.h"
#include "codec/wire/wire.h"
#include "node/components/ephemeral_nodes.h"
#include "node/node.h"
#include "process/accounting/memory_quota.h"
#include "process/file_flush.h"
#include "process/messaging/signal_delivery.h"
#include "process/process_info.h"
#include "process/symbols.h"
#include "process/unconfirmed_sends.h"
#include "value/identity.h"
#include "value/utf8.h"

namespace alate {
namespace {

constexpr size_t kFuelPerSpawn = 64;

/// The arguments `[node] thunk`.
struct SpawnArguments {
  SpawnArguments(Value first, std::optional<Value> second)
      : node(second ? std::optional(convert_argument<NodeNameRef>(first)) : std::nullopt),
        thunk(convert_argument<ProcedureRef>(second.value_or(first))) {}

  std::optional<NodeNameRef> node;
  Value thunk;
};

Value make_start(CallContext& call, Value thunk, Value parameters) {
  if (const Value seed = peek_child_seed(call); !seed.is_false()) {
    static const Value call_seeded = find_named_procedure("%call-seeded").value_or(kFalse);
    return call.get_heap().make_list({call_seeded, parameters, seed, thunk});
  }
  return parameters.is_null() ? thunk : call.get_heap().make_list({thunk, parameters});
}

/// As make_start, with the views of the running process.
Value make_start_with_views(CallContext& call, Value thunk, Value parameters,
                            ViewReceiver receiver) {
  const Value start = make_start(call, thunk, parameters);
  const Value views = export_start_views(call, start, receiver);
  if (views.is_null()) return start;
  static const Value call_with_views = find_named_procedure("%call-with-views").value_or(kFalse);
  return call.get_heap().make_list(
      {call_with_views, parameters, views, peek_child_seed(call), thunk});
}

/// Adds the parent's end of `watch`. It must precede any signal from `child`.
void add_parent_watch(Process& parent, const Signal* watch, Value child) {
  if (watch == nullptr) return;
  const std::lock_guard guard(parent.lock);
  if (watch->kind == SignalKind::kLink) return parent.add_watch(child, {Watch::Kind::kLink, child});
  parent.add_watch(watch->ref, {Watch::Kind::kMonitor, child});
}

Value spawn_locally(CallContext& call, Value start, Owner& owner, const Signal* watch,
                    bool is_pinned) {
  Worker& worker = get_worker(call);
  Runtime& runtime = worker.get_runtime();
  MessagePtr message = copy_to_message(call.get_heap(), start, kSpawnOptions);
  const Value pid = runtime.processes.generate_pid(worker.get_table_cache());
  Process& child = runtime.create_process(std::move(message), owner, watch);
  child.lineage = take_child_lineage();
  child.flags.uses_client_files = !is_pinned && worker.get_process().flags.uses_client_files;
  advance_child_seed(call);
  add_parent_watch(worker.get_process(), watch, pid);
  return runtime.publish_process(child, pid, RunClass::kPreempted);
}

Value spawn_remotely(CallContext& call, NodeNameRef node, Value start, const OwnerId& owner,
                     const Signal* watch) {
  Process& parent = get_process(call);
  parent.flags.has_used_transport = true;
  flush_recent_writes();
  // The child may exit before spawn_remote has returned its pid.
  const EarlySignalBuffer buffer(parent, watch != nullptr);
  const auto [status, pid] =
      get_transport_to(node).spawn_remote(node, parent.get_pid(), owner, start, watch);
  if (status == SendStatus::kNeedsCollection) throw CollectionRequest();
  if (status == SendStatus::kNodeDown) throw_unreachable_node(node);
  if (status == SendStatus::kBufferFull) return call.suspend();
  advance_child_seed(call);
  add_parent_watch(parent, watch, pid);
  return pid;
}

Value spawn_child(CallContext& call, const SpawnArguments& arguments, const Signal* watch) {
  if (wait_for_heap_collection(get_worker(call))) return call.yield_and_retry();
  if (!check_memory_quota(get_worker(call))) return call.collect_and_retry(CollectionKind::kMajor);
  call.get_heap().charge_fuel(kFuelPerSpawn);
  Owner& owner = *get_process(call).owner;
  const Value start =
      make_start_with_views(call, arguments.thunk, call.get_dynamic(DynamicRegister::kParameters),
                            ViewReceiver::kProcess);
  if (!arguments.node || arguments.node->is_local())
    return spawn_locally(call, start, owner, watch, arguments.node.has_value());
  return spawn_remotely(call, *arguments.node, start, owner.get_id(), watch);
}

Value spawn_unwatched(CallContext& call, Value first, std::optional<Value> second) {
  return spawn_child(call, {first, second}, nullptr);
}

Value spawn_linked(CallContext& call, Value first, std::optional<Value> second) {
  const Signal watch{.kind = SignalKind::kLink, .sender = get_current_pid()};
  return spawn_child(call, {first, second}, &watch);
}

Value spawn_monitored(CallContext& call, Value first, std::optional<Value> second) {
  const Signal watch{.kind = SignalKind::kMonitor,
                     .sender = get_current_pid(),
                     .ref = make_ref(generate_global_id())};
  const Value pid = spawn_child(call, {first, second}, &watch);
  return pid == kSignal
             ? kSignal
             : call.get_heap().make_object(ObjectType::kMultipleValues, {pid, watch.ref});
}

void check_daemon_placement(Heap& heap, NodeNameRef node, Value thunk) {
  const Payload payload = encode_value(heap, thunk, kSpawnOptions);
  const NodeLock lock;
  const Membership& membership = get_node().get_membership();
  if (membership.get_servers().empty()) return;  // A client that is alone is the whole cluster.
  if (const Member* target = membership.find_member(get_symbol_name(node));
      target != nullptr && target->is_client) {
    throw SchemeError("spawn-daemon: node must be a server, but is the client", {node});
  }
  check_spawn_placement(membership.find_member(get_symbol_name(node)), {});
  if (const std::optional<Value> object = find_client_object(payload)) {
    throw SchemeError(
        "spawn-daemon: thunk reaches an object whose home is a client; create it inside the thunk "
        "instead:",
        {*object});
  }
}

Value spawn_daemon(CallContext& call, NodeNameRef node, ProcedureRef thunk) {
  if (!acquire_effect_permission()) return call.suspend();
  const Value start = make_start_with_views(call, thunk, list_detached_bindings(call),
                                            ViewReceiver::kDetachedProcess);
  check_daemon_placement(call.get_heap(), node, start);
  // The scope of a process without a client identifies its --load program.
  const OwnerId& parent = get_current_owner().get_id();
  const OwnerId owner{.user = parent.user, .scope = parent.client == kNoNode ? parent.scope : 0};
  if (!node.is_local()) return spawn_remotely(call, node, start, owner, nullptr);
  const OwnerPtr local_owner = get_scheduler().intern_owner(owner);
  if (const MemoryShare& share = local_owner->get_account().get_share();
      share.get_pressure() > kMaxSpawnPressure) {
    throw SchemeError(ErrorKind::kLimit, describe_memory_use(share));
  }
  MessagePtr message = copy_to_message(call.get_heap(), start, kSpawnOptions);
  advance_child_seed(call);
  return get_scheduler().spawn_process(std::move(message), {.owner = local_owner});
}

Value spawn_helper(CallContext& call, ProcedureRef thunk) {
  return get_scheduler().spawn_process(
      copy_to_message(call.get_heap(), thunk, kSpawnOptions),
      {.owner = get_scheduler().intern_owner(get_current_owner().get_id())});
}

Value get_own_pid(CallContext& call) { return get_process(call).get_pid(); }
bool is_pid(Value value) { return value.is_pid(); }
bool is_ref(Value value) { return value.is_ref(); }
Value generate_ref() { return make_ref(generate_global_id()); }

Value kill_process(CallContext& call, PidRef target) {
  if (!acquire_signal_permission(call, target)) return call.suspend();
  send_control_signal(call, SignalKind::kKill, target);
  return return_unless_exiting(call);
}

Value exit_with_reason(CallContext& call, Value reason) {
  // A return has the same reason, and first flushes the sends to services.
  if (reason == get_process_symbols().normal && !get_process(call).is_root() &&
      !call.get_process_local(get_unflushed_sends_key()).is_false())
    return call.finish(kUnspecified);
  MessagePtr message = copy_to_message(call.get_heap(), reason, {.moves_large_graphs = false});
  const std::lock_guard guard(get_process(call).lock);
  get_runtime().request_exit(get_process(call), ExitKind::kExited, std::move(message));
  return call.suspend();
}

void log_exit(Symbol& event, StringRef prefix, PidRef pid, Value reason) {
  get_runtime().log_error(get_current_owner().get_id(), get_symbol_name(event.get_value()),
                          format_process_error(encode_utf8(prefix), pid, reason));
}

constexpr Builtin kSpawnBuiltins[] = {
    {"(spawn [node] thunk)",
     "Calls a copy of `thunk` in a new process on `node`, by default this one, and returns its "
     "pid.",
     invoke_builtin<spawn_unwatched>},
    {"(spawn-link [node] thunk)", "As `spawn`, and links the process before it runs.",
     invoke_builtin<spawn_linked>},
    {"(spawn-monitor [node] thunk)",
     "As `spawn`, and monitors the process before it runs. Returns its pid and the ref.",
     invoke_builtin<spawn_monitored>},
    {"(%spawn-daemon node thunk)", "As `spawn`, with no client.", invoke_builtin<spawn_daemon>},
    {"(%spawn-helper thunk)", "As a local `spawn`, but the seeds of later children do not change.",
     invoke_builtin<spawn_helper>},
    {"(self)", "Returns the pid of the calling process.", invoke_builtin<get_own_pid>,
     BuiltinEffect::kObserves},
    {"(pid? value)", "Returns whether `value` is a pid.", invoke_builtin<is_pid>,
     BuiltinEffect::kObserves},
    {"(make-ref)", "Returns a ref that differs from every other in the cluster.",
     invoke_builtin<generate_ref>, BuiltinEffect::kObserves},
    {"(ref? value)", "Returns whether `value` is a ref.", invoke_builtin<is_ref>,
     BuiltinEffect::kObserves},
    {"(kill pid)", "Makes the process exit with the reason `killed`, even if it traps exits.",
     invoke_builtin<kill_process>},
    {"(process-exit reason)", "Ends the calling process with `reason`, without unwinding.",
     invoke_builtin<exit_with_reason>},
    {"(%log-exit event prefix pid reason)",
     "Reports an exit to the caller's client, or else to the node's log.",
     invoke_builtin<log_exit>},
};
const BuiltinTopic kTopic("Processes", kSpawnBuiltins);

}  // namespace

Value list_detached_bindings(CallContext& call) {
  std::vector<Value> bindings;
  for (Value rest = call.get_dynamic(DynamicRegister::kParameters); rest.is_pair();
       rest = get_cdr(rest)) {
    const Value binding = get_car(rest);
    if (binding.is_pair() && !is_port(get_cdr(binding))) bindings.push_back(binding);
  }
  return call.get_heap().make_list(bindings);
}

}  // namespace alate
