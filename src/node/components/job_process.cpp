#include "node/components/job_process.h"

#include "base/log.h"
#include "bytecode/named_procedure.h"
#include "codec/wire/wire.h"
#include "node/components/job_checkpoint_file.h"
#include "node/components/job_component.h"
#include "node/proxy/messages.h"
#include "node/storage/background_call.h"
#include "objects/console_port.h"
#include "process/checkpoint.h"
#include "process/runtime.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

ConsolePort& get_log_port(Value port) {
  return static_cast<ConsolePort&>(BoundObject::from_value(port));
}

bool is_waiting_in_map(Machine& machine) {
  const Request* request = Worker::get_current().get_process().request.get();
  return request != nullptr && request->awaits_tasks &&
         BoundObject::matches(machine.get_process_local(get_job_map_key()));
}

using MemoryTest = decltype(JobHost::CaptureCallbacks::has_memory);

/// Whether the encoding of the running process fits, as far as the size of its heap tells.
bool has_memory_for_encoding(Machine& machine, const MemoryTest& has_memory) {
  const auto fits = [&] {
    const NodeLock lock;
    return has_memory(machine.get_heap().get_size());
  };
  if (fits()) return true;
  machine.collect(CollectionKind::kMajor);
  return fits();
}

/// Sets all fields but `log_writers`.
CapturedJobProcess capture_running_process(Machine& machine, const MemoryTest& has_memory) {
  if (!is_waiting_in_map(machine)) return {};
  if (get_current_owner().get_process_count() > 1)
    return {.obstacle = std::string(kOtherProcessObstacle)};
  if (const std::string_view obstacle = find_checkpoint_obstacle(); !obstacle.empty())
    return {.obstacle = "its main process " + std::string(obstacle)};
  if (!has_memory_for_encoding(machine, has_memory))
    return {.obstacle = std::string(kMemoryObstacle)};
  CapturedJobProcess captured{.is_in_map = true,
                              .heap_size = machine.get_heap().get_size(),
                              .remote_processes = get_current_owner().list_remote_processes()};
  for (const Value key : {get_job_map_key(), get_job_log_key()})
    captured.replaced_objects.push_back(
        BoundObject::from_value(machine.get_process_local(key)).get_id());
  // The run charges the encoding to its user's storage.
  const PayerScope payer(kNoPayer);
  try {
    Worker::get_current().retry_after_collection([&] {
      captured.state =
          encode_value(machine.get_heap(), export_checkpoint_state(), kMigrationOptions);
    });
  } catch (const SchemeError& error) {
    return {.obstacle = "its main process cannot be encoded: " + error.message};
  }
  return captured;
}

JobRun* find_run(const OwnerId& owner) {
  return get_node().get_component<JobComponent>().find_run(owner);
}

void abandon_checkpoint(const OwnerId& owner, const std::string& reason) {
  log_warning("checkpoint_rejected", {{"job", owner.job}, {"reason", reason}});
  if (JobRun* run = find_run(owner)) run->restart_from_beginning();
}

/// Runs in a ProcessAction.
void import_checkpoint(Machine& machine, const JobCheckpoint& checkpoint) {
  const OwnerId& owner = get_current_owner().get_id();
  Value state = kFalse;
  try {
    get_log_port(machine.get_process_local(get_job_log_key())).load_writers(checkpoint.log_writers);
    Worker::get_current().retry_after_collection(
        [&] { state = decode_value(machine.get_heap(), checkpoint.process); });
  } catch (const std::exception& error) {
    const NodeLock lock;
    return abandon_checkpoint(owner, error.what());
  }
  cancel_request();
  import_checkpoint_state(state);
  for (const GlobalId pid : checkpoint.remote_processes)
    get_current_owner().add_remote_process(pid);
  machine.set_process_local(get_job_map_key(), kTrue);
  const NodeLock lock;
  if (JobRun* run = find_run(owner)) run->restore_checkpoint(checkpoint);
}

}  // namespace

Value get_job_log_key() {
  static const Value key = intern_permanent_symbol("%job-log");
  return key;
}

Value get_job_map_key() {
  static const Value key = intern_permanent_symbol("%job-map");
  return key;
}

void capture_job_process(const AttemptId& job_attempt, JobHost::CaptureCallbacks callbacks) {
  Value main_pid = kFalse;
  for (const OwnerPtr& owner :
       get_runtime().owners.list_attempt_owners(job_attempt.task, job_attempt.number)) {
    owner->visit_pids([&](Value pid) {
      const LockedProcess process = get_runtime().processes.find_process(pid);
      if (process && process->is_root()) main_pid = pid;
    });
  }
  if (main_pid.is_false()) return callbacks.on_done({});
  get_scheduler().run_on_process(main_pid, [callbacks = std::move(callbacks)](Machine* machine) {
    // The process has exited, which ends the run. This thread may have the NodeLock.
    if (machine == nullptr) return;
    CapturedJobProcess captured = capture_running_process(*machine, callbacks.has_memory);
    const NodeLock lock;
    if (captured.is_in_map) {
      captured.log_writers = get_log_port(machine->get_process_local(get_job_log_key()))
                                 .save_writers(callbacks.collect_log);
    }
    callbacks.on_done(captured);
  });
}

Payload make_resumption_procedure() {
  const ScratchHeap scratch;
  Heap& heap = scratch.get_heap();
  return encode_value(heap, heap.make_list({find_named_procedure("%resume-job").value(), kNull}));
}

void resume_job_process(Value empty_group, Value log_port) {
  using Result = std::variant<std::shared_ptr<const JobCheckpoint>, std::string>;
  const OwnerId owner = get_current_owner().get_id();
  const std::vector<BoundReference> replacements{
      BoundObject::from_value(empty_group).get_reference(),
      BoundObject::from_value(log_port).get_reference()};
  const NodeLock lock;
  const JobRun* run = find_run(owner);
  if (run == nullptr || !run->get_checkpoint_file()) return;  // The process is about to be killed.
  const auto decode_file = [file = run->get_checkpoint_file(), replacements]() -> Result {
    try {
      return std::make_shared<const JobCheckpoint>(decode_checkpoint_file(*file, replacements));
    } catch (const std::exception& error) {
      return error.what();
    }
  };
  const std::function<void(const Result&)> import_result =
      [owner, pid = get_current_pid()](const Result& result) {
        if (const auto* reason = std::get_if<std::string>(&result))
          return abandon_checkpoint(owner, *reason);
        get_scheduler().run_on_process(pid, [checkpoint = std::get<0>(result)](Machine* machine) {
          if (machine != nullptr) import_checkpoint(*machine, *checkpoint);
        });
      };
  call_in_background(get_runtime().background, decode_file, import_result);
}

}  // namespace alate
