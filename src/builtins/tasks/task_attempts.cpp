// The primitives under lib/tasks.scm that the first process of a task calls on its executor.
#include <vector>

#include "builtins/data/random.h"
#include "builtins/sharing/view_transfer.h"
#include "builtins/tasks/task_support.h"
#include "codec/wire/wire.h"
#include "data/lists.h"
#include "node/race_checks/cell_access_log.h"
#include "process/accounting/result_backlog.h"
#include "process/symbols.h"

namespace alate {
namespace {

Value get_task_procedure(CallContext& call) {
  if (wait_for_result_backlog(get_process(call).get_account(), get_current_pid())) {
    return call.suspend();
  }
  StartedAttempt& attempt = get_current_attempt();
  const AttemptBatch& batch = attempt.get_batch();
  Worker& worker = get_worker(call);
  if (batch.ends_with_caller && join_map_throttle(worker).wait_for_memory(worker))
    return call.suspend();
  call.get_heap().charge_fuel(kFuelPerTask);
  attempt.report_running();
  // The runtime pins the outermost task of a job to a node of its own choice.
  const OwnerId& owner = get_current_owner().get_id();
  get_process(call).flags.uses_client_files =
      !batch.is_pinned || owner.task == owner.get_job_task();
  if (batch.is_idempotent || owner.task == owner.get_job_task())
    CellAccessLog::inherit_reads(call, kTrue);
  return install_task_procedure(call, attempt.get_procedure());
}

Value get_task_arguments(CallContext& call) {
  Heap& heap = call.get_heap();
  StartedAttempt& attempt = get_current_attempt();
  const auto take_arguments = [&] {
    const Payload argument = std::exchange(attempt.argument, {});
    Value arguments = argument.bytes.empty() ? kNull : decode_value(heap, argument);
    if (VectorRef::matches(arguments) && VectorRef(arguments).get_length() == 1) {
      const auto fields = convert_argument<PairRef>(load_slot(arguments, 0));
      install_start_views(call, fields.get_car());
      arguments = fields.get_cdr();
    }
    if (!VectorRef::matches(arguments) || VectorRef(arguments).get_length() != 2) return arguments;
    seed_default_generator(call, load_slot(arguments, 0));
    return load_slot(arguments, 1);
  };
  if (attempt.get_dataset() == nullptr) return take_arguments();
  // The attempt keeps the pointer, so that the value is not evicted while the task runs.
  if (const Payload* value = attempt.dataset_value.get())
    return heap.make_pair(decode_frozen(*value, SegmentKind::kDataset), take_arguments());
  attempt.begin_transfer();
  const auto dataset = await_result<DatasetStore::FetchResult>([&](auto on_done) {
    get_task_component().get_executor().fetch_dataset(attempt.get_id(), *attempt.get_dataset(),
                                                      on_done);
  });
  if (!dataset) return call.suspend();
  attempt.end_transfer();
  if (const auto* failure = std::get_if<Failure>(&*dataset)) throw make_failure_error(*failure);
  return heap.make_pair(decode_frozen(std::get<Payload>(*dataset), SegmentKind::kDataset),
                        take_arguments());
}

/// `reason` is that of a monitor with ProcessExtension::result_ref.
Value exit_like_process(CallContext& call, PidRef pid, Value reason) {
  if (reason == get_process_symbols().memory_limit) {
    throw SchemeError(ErrorKind::kLimit,
                      "the result of a migrated task does not fit in this client's share of "
                      "--max-memory on the node where the task started");
  }
  if (!reason.is_pair()) {
    const OwnerId& owner = get_current_owner().get_id();
    post_to_node([id = AttemptId{owner.task, owner.attempt}] {
      get_task_component().get_executor().record_migrated_loss(id);
    });
    throw_node_down_error(find_process_node_name(pid), ErrorOutcome::kUnknown);
  }
  const std::vector<Value> fields = get_list_elements(reason);
  const auto kind = static_cast<ExitKind>(convert_argument<size_t>(fields.at(0)));
  const Value value = fields.at(1);
  call.set_process_local(get_process_symbols().cell_access_log, fields.at(2));
  if (kind == ExitKind::kReturned) return call.finish(value);
  if (kind != ExitKind::kKilled && kind != ExitKind::kMemoryLimit) return call.fail(value);
  MessagePtr message = copy_to_message(call.get_heap(), value);
  const std::lock_guard guard(get_process(call).lock);
  get_runtime().request_exit(get_process(call), kind, std::move(message));
  return call.suspend();
}

constexpr Builtin kAttemptBuiltins[] = {
    {"(%get-task-procedure)", "Installs the task's parameter bindings and returns its procedure.",
     invoke_builtin<get_task_procedure>},
    {"(%get-task-arguments)", "Returns the task's arguments, preceded by its dataset if any.",
     invoke_builtin<get_task_arguments>},
    {"(%exit-like-process pid reason)", "Ends as the migrated first process of this task did.",
     invoke_builtin<exit_like_process>},
};
const BuiltinTopic kTopic("Tasks", kAttemptBuiltins);

}  // namespace
}  // namespace alate
