#pragma once

#include "process/workers/process_selector.h"
#include "process/workers/stall_reporter.h"

namespace alate {

/// What one worker does while it has no process to run: steal, spin, sleep or retire.
class IdleWaiter {
 public:
  IdleWaiter(Runtime& runtime, WorkerSlot& slot, WorkerStatus& status, ProcessSelector& selector,
             StallReporter& stall_reporter)
      : runtime_(runtime),
        slot_(slot),
        status_(status),
        selector_(selector),
        stall_reporter_(stall_reporter) {}

  /// Waits until the worker can run a process, must pass a safepoint or must stop. Returns the
  /// time.
  Instant wait_for_work(Instant now);
  /// For a spare worker that is not needed. Returns false if its thread must end.
  bool wait_in_retirement(Instant now);

 private:
  bool find_work(Instant now);
  // These two advance `now`.
  bool spin_for_work(Instant& now);
  void sleep_for_work(Instant& now);

  Runtime& runtime_;
  WorkerSlot& slot_;
  WorkerStatus& status_;
  ProcessSelector& selector_;
  StallReporter& stall_reporter_;
  StealDeferral steal_deferral_;
  Duration last_sleep_duration_{};
  size_t waiting_count_ = 0;  // Queued processes that wait for a core token, or are excluded.
  int spin_failure_count_ = 0;
  int skipped_spin_count_ = 0;
};

}  // namespace alate
