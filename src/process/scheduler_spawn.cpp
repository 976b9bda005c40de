// Processes that are started from C++ or by another node.

#include "process/accounting/memory_quota.h"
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
  if (options.attachment) {
    process.get_extension().attachment = std::move(options.attachment);
    process.get_extension().attachment_bytes = options.attachment_bytes;
    process.get_account().charge_memory(process.update_charged_bytes());
  }
  if (options.is_refused || process.get_account().get_memory_pressure() > kMaxRemoteSpawnPressure)
    request_memory_exit(runtime, process);
}

}  // namespace

Value Scheduler::spawn_process(MessagePtr start, SpawnOptions options) {
  Process& process = runtime_->create_process(std::move(start), *options.owner);
  RunClass run_class =
      options.owner->get_id().is_task() ? RunClass::kUnstarted : RunClass::kPreempted;
  {
    const std::lock_guard guard(process.lock);
    apply_options(*runtime_, process, options);
    // Behind computing processes, refused ones would arrive faster than they exit.
    if (process.flags.must_exit) run_class = RunClass::kWoken;
  }
  return runtime_->publish_process(process, options.pid, run_class);
}

uint64_t Scheduler::lease_serials(uint32_t count) {
  return runtime_->processes.lease_serials(count);
}

}  // namespace alate
