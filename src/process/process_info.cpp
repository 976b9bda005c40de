#include "process/process_info.h"

#include <fmt/format.h>

#include "data/error_report.h"
#include "data/lists.h"
#include "data/printer.h"
#include "heap/condition.h"
#include "process/messaging/signal_delivery.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

Value list_peers(Heap& heap, Process& process, Watch::Kind kind) {
  std::vector<Value> peers;
  std::unique_lock guard(process.lock);
  process.watches.visit_watches([&](Value, const Watch& watch) {
    if (watch.kind == kind && !watch.is_passive()) peers.push_back(watch.peer);
  });
  guard.unlock();
  std::ranges::sort(peers, {}, &Value::get_bits);
  return heap.make_list(peers);
}

Value make_process_info(Machine& machine, std::string_view status) {
  Process& process = Worker::get_current().get_process();
  Heap& heap = machine.get_heap();
  process.take_incoming_messages();
  const OwnerId& owner = process.owner->get_id();
  return make_association_list(
      heap, {{"node", get_local_node_name()},
             {"status", intern_symbol(status)},
             {"mailbox-length", Value::from_fixnum(process.mailbox.count_messages())},
             {"memory", Value::from_fixnum(process.get_memory_size())},
             {"backtrace", make_backtrace_list(heap, machine.capture_backtrace())},
             {"user", heap.make_string(owner.user)},
             {"job", owner.job.empty() ? kFalse : heap.make_string(owner.job).get_value()},
             {"links", list_peers(heap, process, Watch::Kind::kLink)},
             {"monitors", list_peers(heap, process, Watch::Kind::kMonitor)},
             {"monitored-by", list_peers(heap, process, Watch::Kind::kWatcher)}});
}

std::string_view get_status(const ProcessFlags& flags) {
  if (flags.migration_phase != MigrationPhase::kNone) return "migrating";
  if (flags.is_claimed) return "running";
  return flags.is_queued ? "runnable" : "waiting";
}

}  // namespace

void request_process_info(Runtime& runtime, Process& process, const Signal& request) {
  process.get_extension().actions.emplace_back(
      [&runtime, request, status = get_status(process.flags),
       is_killed = process.is_exit_pending()](Machine* machine) {
        if (machine == nullptr || is_killed) return get_scheduler().answer_no_process(request);
        Signal reply{.kind = SignalKind::kReply,
                     .sender = request.target,
                     .target = request.sender,
                     .ref = request.ref};
        try {
          Worker::get_current().retry_after_collection([&] {
            route_signal(runtime, reply, make_process_info(*machine, status), &machine->get_heap());
          });
        } catch (const SchemeError&) {
          reply.failure = SignalFailure::kMemoryLimit;
          route_signal(runtime, reply);
        }
      });
  runtime.interrupt_process(process);
}

std::string format_process_error(std::string_view prefix, Value pid, Value raised) {
  const Value backtrace =
      ConditionRef::matches(raised) ? load_slot(raised, ConditionRef::kBacktrace) : kFalse;
  std::string report = fmt::format(
      "{} {} on {}: {}\n{}", prefix, format_value(pid), get_symbol_name(get_local_node_name()),
      format_raised_object(raised), format_backtrace(list_backtrace_frames(backtrace)));
  if (report.ends_with('\n')) report.pop_back();
  return report;
}

}  // namespace alate
