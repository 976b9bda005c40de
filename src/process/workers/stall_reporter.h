#pragma once

#include "process/accounting/usage_meter.h"
#include "process/workers/deadline_timer.h"
#include "process/workers/worker_pool.h"

namespace alate {

/// Lets the Watchdog find that one worker is late for a safepoint. Only that worker uses it, except
/// where noted.
class StallReporter {
 public:
  StallReporter(WorkerPool& pool, const WorkerSlot& slot, WorkerStatus& status)
      : pool_(pool), status_(status), watches_accounts_(&slot == pool.get_slots().data()) {}

  /// Expires when the worker is late. Thread-safe.
  const DeadlineTimer& get_timer() const { return timer_; }

  /// `service_time` is as in WorkerStatus::get_last_service. Returns whether this ends a stall.
  bool report_progress(Instant service_time);
  /// `meter` must have an account.
  void update_timer(UsageMeter& meter, Instant now);
  /// Disarms the timer, unless it would outlast a sleep until `expected_end`. That saves two system
  /// calls for a short sleep.
  void prepare_for_sleep(Instant expected_end);

 private:
  WorkerPool& pool_;
  WorkerStatus& status_;
  // One run queue that is relieved promptly keeps the node responsive. On the others, a short timer
  // would only add a spare thread whenever the OS preempts a worker.
  const bool watches_accounts_;
  DeadlineTimer timer_;
  Instant deadline_ = Instant::max();
};

}  // namespace alate
