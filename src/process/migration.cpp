#include "process/migration.h"

#include "process/accounting/memory_quota.h"
#include "process/workers/worker.h"

namespace alate {

void pause_process(Value pid, std::function<void(PauseStatus)> on_done) {
  PauseStatus status = PauseStatus::kNoProcess;
  if (const LockedProcess process = get_runtime().processes.find_process(pid)) {
    if (!process->can_migrate()) {
      status = PauseStatus::kNotMigratable;
    } else if (process->flags.migration_phase != MigrationPhase::kNone) {
      status = PauseStatus::kAlreadyPaused;
    } else {
      process->flags.migration_phase = MigrationPhase::kPauseRequested;
      process->get_extension().on_paused = std::move(on_done);
      return get_runtime().interrupt_process(*process);
    }
  }
  on_done(status);
}

void set_migration_deferred(bool is_deferred) {
  Worker& worker = Worker::get_current();
  Process& process = worker.get_process();
  process.flags.defers_migration = is_deferred;
  if (is_deferred || !process.has_interrupt.load(std::memory_order_relaxed)) return;
  const std::lock_guard guard(process.lock);
  process.flags.is_ready = true;
  worker.get_machine().request_poll();
}

void resume_process(Value pid) {
  if (const LockedProcess process = get_runtime().processes.find_process(pid)) {
    process->flags.migration_phase = MigrationPhase::kNone;
    process->get_extension().on_paused = nullptr;
    get_runtime().interrupt_process(*process);
  }
}

void remove_migrated_process(Value pid) {
  if (const LockedProcess process = get_runtime().processes.find_process(pid)) {
    process->flags.migration_phase = MigrationPhase::kCommitted;
    process->flags.is_exiting = true;
    get_runtime().interrupt_process(*process);
  }
}

void unregister_names(Value pid) { get_runtime().names.unregister_process(pid); }

bool has_room_for_arrival(const MemoryShare& share, size_t byte_count) {
  // A review stops processes above kTargetPressure, and an arrival briefly also holds its snapshot.
  constexpr double kMaxArrivalPressure = 0.75;
  const size_t used_bytes = share.get_used_bytes();
  const size_t limit = share.get_limit();
  // What nearly fills a share by itself has no more headroom on any other node.
  const double max_pressure = used_bytes < limit / 16 ? 1 : kMaxArrivalPressure;
  return static_cast<double>(used_bytes + byte_count) <= max_pressure * static_cast<double>(limit);
}

std::vector<Signal> list_watches(Value pid) {
  std::vector<Signal> signals;
  const LockedProcess process = get_runtime().processes.find_process(pid);
  if (!process) return signals;
  if (const Request* request = process->request.get();
      request != nullptr && request->is_tracked && !request->answer) {
    signals.push_back(
        {.kind = SignalKind::kCall, .sender = pid, .target = request->target, .ref = request->ref});
  }
  process->watches.visit_watches([&](Value key, const Watch& watch) {
    const SignalKind kind =
        watch.kind == Watch::Kind::kLink ? SignalKind::kLink : SignalKind::kMonitor;
    Signal& signal =
        signals.emplace_back(Signal{.kind = kind, .sender = pid, .target = watch.peer, .ref = key});
    if (watch.kind == Watch::Kind::kWatcher) std::swap(signal.sender, signal.target);
  });
  return signals;
}

bool has_watch(Value pid, Value key) {
  const LockedProcess process = get_runtime().processes.find_process(pid);
  return process &&
         (process->watches.contains(key) || (process->request && process->request->ref == key));
}

void set_direct_delivery(Value pid, bool is_enabled) {
  if (const LockedProcess process = get_runtime().processes.find_process(pid)) {
    process->flags.accepts_direct_delivery = is_enabled;
    process->detach_send_buffers();
  }
}

}  // namespace alate
