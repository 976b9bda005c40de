#include "builtins/processes/process_support.h"
#include "process/messaging/signal_delivery.h"
#include "value/identity.h"

namespace alate {
namespace {

void add_own_watch(CallContext& call, Value key, Watch watch) {
  const std::lock_guard guard(get_process(call).lock);
  get_process(call).add_watch(key, watch);
}

std::optional<Watch> remove_own_watch(CallContext& call, Value key) {
  Process& process = get_process(call);
  const std::lock_guard guard(process.lock);
  const Watch* watch = process.watches.find_watch(key);
  const bool is_foreign_monitor = watch != nullptr && watch->kind == Watch::Kind::kWatcher;
  return is_foreign_monitor ? std::nullopt : process.remove_watch(key);
}

Value link_process(CallContext& call, PidRef peer) {
  if (peer.get_value() == get_current_pid()) return kUnspecified;
  if (!acquire_signal_permission(call, peer)) return call.suspend();
  const auto tag = static_cast<WatchTag>(1 + generate_global_id().serial % UINT16_MAX);
  {
    const std::lock_guard guard(get_process(call).lock);
    get_process(call).add_link(peer, tag);
  }
  send_control_signal(call, SignalKind::kLink, peer, kFalse, tag);
  return return_unless_exiting(call);
}

void unlink_process(CallContext& call, PidRef peer) {
  if (const std::optional<Watch> link = remove_own_watch(call, peer))
    send_control_signal(call, SignalKind::kUnlink, peer, kFalse, link->peer_tag);
}

void set_exit_trapping(CallContext& call, bool is_enabled) {
  const std::lock_guard guard(get_process(call).lock);
  get_process(call).flags.traps_exits = is_enabled;
}

template <WatchTag kTag>
Value monitor_process(CallContext& call, PidRef target) {
  const Value ref = make_ref(generate_global_id());
  if (target.get_value() == get_current_pid()) return ref;
  add_own_watch(call, ref, {Watch::Kind::kMonitor, target});
  send_control_signal(call, SignalKind::kMonitor, target, ref, kTag);
  return ref;
}

Value monitor_node(CallContext& call, NodeNameRef node) {
  const Value ref = make_ref(generate_global_id());
  const Value pid = get_current_pid();
  add_own_watch(call, ref, {Watch::Kind::kNodeMonitor, node});
  if (RemoteTransport* transport = get_runtime().transport) {
    get_process(call).flags.has_used_transport = true;
    transport->monitor_node(pid, ref, node);
  } else if (!node.is_local()) {
    route_signal(get_runtime(), {.kind = SignalKind::kDown,
                                 .sender = pid,
                                 .target = pid,
                                 .ref = ref,
                                 .failure = SignalFailure::kNodeDownNotApplied});
  }
  return ref;
}

void remove_monitor(CallContext& call, Value ref) {
  if (!ref.is_ref()) throw_type_error("a monitor's ref", ref);
  const std::optional<Watch> watch = remove_own_watch(call, ref);
  if (!watch) return;
  if (watch->kind == Watch::Kind::kMonitor) {
    send_control_signal(call, SignalKind::kDemonitor, watch->peer, ref);
  } else if (RemoteTransport* transport = get_runtime().transport) {
    transport->demonitor_node(ref);
  }
}

constexpr Builtin kLinkBuiltins[] = {
    {"(link pid)",
     "Links the calling process and `pid`: if either exits with a reason other than `normal`, so "
     "does the other.",
     invoke_builtin<link_process>},
    {"(unlink pid)", "Removes the link to `pid`, if there is one.", invoke_builtin<unlink_process>},
    {"(trap-exits! enabled)",
     "If `enabled`, the exit of a linked process arrives as the message `(exit pid reason)`.",
     invoke_builtin<set_exit_trapping>},
    {"(monitor pid)",
     "Returns a ref. `(down ref pid reason)` arrives once, when `pid` exits or its node is down.",
     invoke_builtin<monitor_process<0>>},
    {"(%monitor-passively pid)", "As `monitor`, but an uncaught error of `pid` is still reported.",
     invoke_builtin<monitor_process<kPassiveMonitorTag>>},
    {"(monitor-node node)",
     "Returns a ref. `(down ref node node-down)` arrives once, when `node` is down.",
     invoke_builtin<monitor_node>},
    {"(demonitor ref)",
     "Ends a monitor. A `down` message that has already arrived stays in the mailbox.",
     invoke_builtin<remove_monitor>},
};
const BuiltinTopic kTopic("Links and monitors", kLinkBuiltins);

}  // namespace
}  // namespace alate
