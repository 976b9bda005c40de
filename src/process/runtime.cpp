#include "process/runtime.h"

#include "base/machine_cores.h"
#include "process/workers/watchdog.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

template <typename Function>
auto use_table_cache(Runtime& runtime, Function&& use) -> decltype(use(runtime.external_cache)) {
  if (Worker* worker = Worker::find_current()) [[likely]]
    return use(worker->get_table_cache());
  const std::lock_guard guard(runtime.external_mutex);
  return use(runtime.external_cache);
}

}  // namespace

Runtime::Runtime(const SchedulerOptions& options)
    : pool(std::max<size_t>(options.worker_count, 1)),
      owners(options.max_memory_bytes),
      core_tokens(options.machine_load_path, count_available_cores()),
      workers(pool.get_slots().size()) {
  owners.attach_machine(core_tokens);
}

Runtime::~Runtime() = default;

Process& Runtime::create_process(MessagePtr start, Owner& owner, const Signal* watch) {
  Process& process = use_table_cache(*this, [&](ProcessTable::Cache& cache) -> Process& {
    return processes.allocate_record(cache);
  });
  process.owner = &owner;
  process.flags.is_claimed = true;
  process.mailbox.push_taken(std::move(start));
  if (watch != nullptr) process.accept_watch(*watch);
  process.update_charged_bytes();
  if (Worker* worker = Worker::find_current()) {
    worker->get_meter().count_spawn();
    worker->get_meter().charge_memory(owner.get_account(), process.get_charged_bytes());
  } else {
    ++external_spawn_count;
    owner.get_account().charge_memory(process.get_charged_bytes());
  }
  return process;
}

[[gnu::flatten]] Value Runtime::publish_process(Process& process, std::optional<Value> pid,
                                                RunClass run_class) {
  if (!pid) {
    pid = use_table_cache(
        *this, [&](ProcessTable::Cache& cache) { return processes.generate_pid(cache); });
  }
  // Marked as queued, it cannot run or exit before the push, so the usual case needs no process
  // lock.
  process.flags.is_claimed = false;
  process.flags.is_queued = process.flags.is_ready = true;
  processes.insert_process(process, *pid);
  process.owner->add_process(process);
  if (process.owner->is_killed()) {
    const std::lock_guard guard(process.lock);
    request_kill(process);
  }
  push_process(process, process.has_interrupt ? RunClass::kWoken : run_class);
  return *pid;
}

void Runtime::make_ready(Process& process, RunClass run_class) {
  process.flags.is_ready = true;
  if (process.flags.is_claimed || process.flags.is_queued) return;
  process.flags.is_queued = true;
  process.fiber.prefetch_state();
  push_process(process, run_class);
}

void Runtime::push_process(Process& process, RunClass run_class) {
  Worker* worker = Worker::find_current();
  if (worker == nullptr) return pool.push_external(process, process.get_account(), run_class);
  // A single queued process is not offered: its waker usually blocks at once, and this worker then
  // runs it with the message still in cache.
  WorkerSlot& slot = worker->get_slot();
  if (slot.queue.push_node(process, process.get_account(), run_class) > 1) pool.offer_surplus(slot);
}

void Runtime::interrupt_process(Process& process) {
  process.detach_send_buffers();
  process.has_interrupt.store(true, std::memory_order_relaxed);
  // Tasks should start in order, which shorter slices would defeat.
  if (!process.owner->get_id().is_task())
    process.get_account().interrupted_process.store(&process, std::memory_order_release);
  make_ready(process);
}

void Runtime::request_exit(Process& process, ExitKind kind, MessagePtr reason) {
  if (std::exchange(process.flags.must_exit, true)) return;
  process.get_extension().exit_kind = kind;
  process.get_extension().exit_reason = std::move(reason);
  interrupt_process(process);
}

void Runtime::request_kill(Process& process) {
  if (!std::exchange(process.flags.must_exit, true)) interrupt_process(process);
}

void Runtime::wake_process(Value pid) {
  if (const LockedProcess process = processes.find_process(pid)) make_ready(*process);
}

void Runtime::expire_timers(Instant now) {
  if (now < timers.get_next_deadline()) return;
  for (const Value pid : timers.take_expired(now)) wake_process(pid);
}

}  // namespace alate
