// Processes that are started from C++ or by another node.

#include "process/memory_quota.h"
#include "process/symbols.h"

namespace alate {
namespace {

/// Needs the lock of `process`, which has not run.
void apply_options(Runtime& runtime, Process& process, SpawnOptions& options) {
  process.lineage = options.lineage;
  process.flags.accepts_direct_delivery = options.accepts_direct_delivery;
  process.flags.has_used_transport = options.pid.has_value();
  if (!options.recovery_procedure.is_false()) {
    process.get_extension().recovery_procedure = Pinned(options.recovery_procedure);
  }
  if (options.watch != nullptr) process.accept_watch(*options.watch);
  if (options.on_exit) process.get_extension().on_exit = std::move(options.on_exit);
  if (options.attachment) process.get_extension().attachment = std::move(options.attachment);
  if (process.get_account().get_memory_pressure() > kMaxRemoteSpawnPressure)
    request_memory_exit(runtime, process);
}

void spawn_reserved(Runtime& runtime, LockedProcess locked, MessagePtr start,
                    SpawnOptions& options) {
  Process& process = *locked;
  if (!process.flags.is_reserved) return;
  locked.reset();
  process.change_owner(*options.owner);
  const std::lock_guard guard(process.lock);
  process.get_extension().reserved_start = std::move(start);
  apply_options(runtime, process, options);
  if (process.owner->is_killed()) runtime.request_kill(process);
  process.flags.is_reserved = false;
  runtime.make_ready(process, RunClass::kPreempted);
}

}  // namespace

Value Scheduler::spawn_process(MessagePtr start, SpawnOptions options) {
  if (LockedProcess reserved =
          options.pid ? runtime_->processes.find_process(*options.pid) : nullptr) {
    spawn_reserved(*runtime_, std::move(reserved), std::move(start), options);
    return *options.pid;
  }
  Process& process = runtime_->create_process(std::move(start), *options.owner);
  {
    const std::lock_guard guard(process.lock);
    apply_options(*runtime_, process, options);
  }
  const bool is_task = options.owner->get_id().is_task();
  return runtime_->publish_process(process, options.pid,
                                   is_task ? RunClass::kUnstarted : RunClass::kPreempted);
}

uint64_t Scheduler::lease_serials(uint32_t count) {
  return runtime_->processes.lease_serials(count);
}

void Scheduler::reserve_process(Value pid) {
  if (has_process(pid)) return;
  Process& process = runtime_->create_process(make_message(kFalse), *runtime_->reserved_owner);
  process.flags.is_reserved = true;
  process.flags.has_used_transport = true;
  runtime_->publish_process(process, pid, RunClass::kPreempted);
}

void Scheduler::abandon_reserved_process(Value pid) {
  const LockedProcess process = runtime_->processes.find_process(pid);
  if (!process || !std::exchange(process->flags.is_reserved, false)) return;
  runtime_->request_exit(*process, ExitKind::kExited,
                         make_message(get_process_symbols().node_down));
  runtime_->make_ready(*process);
}

}  // namespace alate
