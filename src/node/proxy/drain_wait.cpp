#include "node/proxy/drain_wait.h"

#include "cluster/membership/membership.h"
#include "node/components/signal_component.h"
#include "node/node.h"
#include "node/proxy/operations.h"
#include "objects/shared_cell.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr int64_t kMaxWaitCount = 1000;
/// A process may arrive before the news that its former node is draining.
constexpr int64_t kMaxWaitCountAfterArrival = 20;

struct WaitLimit {
  int64_t migration_count = 0;
  int64_t max_wait_count = 0;
};

WaitLimit find_wait_limit(BoundObject& box, Value pid) {
  const NodeLock lock;
  const Membership& membership = get_node().get_membership();
  SignalService& signals = get_node().get_component<SignalComponent>().get_signal_service();
  WaitLimit limit{static_cast<int64_t>(signals.get_route(get_global_id(pid)).version)};
  if (membership.get_self().is_draining) {
    if (get_handle(box.get_reference()).get_move_count() > 0) limit.max_wait_count = kMaxWaitCount;
  } else if (limit.migration_count > 0) {
    limit.max_wait_count =
        membership.is_draining(box.get_id().node) ? kMaxWaitCount : kMaxWaitCountAfterArrival;
  }
  return limit;
}

}  // namespace

bool should_wait_for_drain(CallContext& call, BoundObject& box,
                           const std::function<bool()>& may_mutate) {
  if (!SharedCell::is_daemon_running || has_started_request() || !box.is_proxy() || !can_suspend())
    return false;
  const Process& process = Worker::get_current().get_process();
  // The first process of a task, a job or a remote update has an exit callback.
  if (const ProcessExtension* extension = process.find_extension(); extension && extension->on_exit)
    return false;
  const auto [migration_count, max_wait_count] = find_wait_limit(box, process.get_pid());
  static const Value key = intern_permanent_symbol("%drain-waits");
  const Value waits = call.get_process_local(key);  // (migration count . wait count)
  const bool is_current = waits.is_pair() && get_car(waits).get_fixnum() == migration_count;
  const int64_t wait_count = is_current ? get_cdr(waits).get_fixnum() : 0;
  if (wait_count >= max_wait_count || !may_mutate()) return false;
  call.set_process_local(key, call.get_heap().make_pair(Value::from_fixnum(migration_count),
                                                        Value::from_fixnum(wait_count + 1)));
  return true;
}

}  // namespace alate
