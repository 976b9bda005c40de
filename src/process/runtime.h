#pragma once

#include "process/accounting/owner_table.h"
#include "process/messaging/full_mailbox_table.h"
#include "process/messaging/name_registry.h"
#include "process/process_table.h"
#include "process/workers/background_pool.h"
#include "process/workers/core_tokens.h"
#include "process/workers/timer_service.h"
#include "process/workers/worker_threads.h"

namespace alate {

class Watchdog;

/// The state behind a Scheduler, shared by the files of src/process.
struct Runtime {
  explicit Runtime(const SchedulerOptions& options);
  ~Runtime();

  /// Returns a process that is in no table yet, and that the caller has claimed.
  /// `watch` is as in SpawnOptions.
  Process& create_process(MessagePtr start, Owner& owner, const Signal* watch = nullptr);
  /// Inserts it under `pid`, or a new pid, and releases the claim. Returns the pid.
  Value publish_process(Process& process, std::optional<Value> pid, RunClass run_class);

  /// For a process that has just been marked as queued.
  void push_process(Process& process, RunClass run_class);

  // These need the process lock.

  void make_ready(Process& process, RunClass run_class = RunClass::kWoken);
  void release_claim(Process& process, RunClass run_class = RunClass::kWoken) {
    if (process.flags.is_claim_requested) [[unlikely]] {
      process.flags.is_claim_requested = false;
      process.flags.is_claim_granted = true;
      return;
    }
    process.flags.is_claimed = false;
    if (process.flags.is_ready) make_ready(process, run_class);
  }
  void interrupt_process(Process& process);
  /// Does nothing if an exit has been requested already.
  void request_exit(Process& process, ExitKind kind, MessagePtr reason);
  void request_kill(Process& process);

  void wake_process(Value pid);
  void expire_timers(Instant now);

  ProcessTable processes;
  WorkerPool pool;
  TimerService timers;
  OwnerTable owners;
  NameRegistry names;
  CoreTokenTable core_tokens;

  FullMailboxTable full_mailboxes;

  RemoteTransport* transport = nullptr;
  std::function<void(const OwnerPtr&)> request_claim;
  /// Calls its argument after a whole cycle of the node collector.
  std::function<void(std::function<void()>)> request_census;
  ErrorLogger log_error;

  WorkerThreads workers;
  BackgroundPool background;
  /// For short work that a job waits for.
  BackgroundPool urgent_background{/*is_boosted=*/true};
  std::atomic<bool> are_long_calls_cancelled = false;
  std::unique_ptr<Watchdog> watchdog;

  // For threads that are not workers.
  std::mutex external_mutex;
  ProcessTable::Cache external_cache;
  std::atomic<uint64_t> external_spawn_count = 0;
};

/// The runtime of get_scheduler().
Runtime& get_runtime();

}  // namespace alate
