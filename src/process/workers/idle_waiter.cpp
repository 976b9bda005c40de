#include "process/workers/idle_waiter.h"

#include "base/system_allocator.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTokenRetryInterval = 4ms;
constexpr Duration kSpinDuration = 100us;
constexpr int kMaxSpinBackoff = 6;
/// A spare worker that has been retired for this long ends its thread.
constexpr Duration kSpareThreadTimeout = 5s;
/// A worker that has been idle for this long releases a nursery that has grown.
constexpr Duration kGrownNurseryTimeout = 500ms;

}  // namespace

Instant IdleWaiter::wait_for_work(Instant now) {
  if (!find_work(now) && !spin_for_work(now)) sleep_for_work(now);
  steal_deferral_.cancel_retry();
  return now;
}

bool IdleWaiter::find_work(Instant now) {
  if (runtime_.pool.is_stopping() || status_.is_safepoint_requested) return true;
  runtime_.expire_timers(now);
  runtime_.pool.get_poller().deliver_input();
  selector_.update_excluded_shares(now);
  if (!status_.is_spare && slot_.queue.get_size() == 0) {
    runtime_.pool.steal_idle_work(slot_, now, steal_deferral_);
  }
  waiting_count_ = slot_.queue.get_size();
  if (waiting_count_ == 0) return false;
  steal_deferral_.cancel_retry();
  if (!selector_.acquire_queued_work(now)) return false;
  waiting_count_ = 0;
  return true;
}

bool IdleWaiter::spin_for_work(Instant& now) {
  if (status_.is_spare) return false;  // It may have preempted the stalled worker.
  if (waiting_count_ > 0) return false;
  const bool is_input_imminent = runtime_.pool.get_poller().is_input_imminent(now);
  if (!is_input_imminent) {
    // After consecutive failures, only one idle period in 2, 4, ... 64 starts with a spin.
    if (++skipped_spin_count_ < 1 << spin_failure_count_) return false;
    skipped_spin_count_ = 0;
    if (!runtime_.pool.is_spinning_allowed(now)) return false;
  }
  for (const Instant end = now + kSpinDuration * (is_input_imminent ? 3 : 1); now < end;
       now = Clock::now()) {
    runtime_.pool.poll_once(now);
    if (find_work(now)) {
      spin_failure_count_ = 0;
      return true;
    }
    relax_cpu();
  }
  spin_failure_count_ = std::min(spin_failure_count_ + 1, kMaxSpinBackoff);
  return false;
}

void IdleWaiter::sleep_for_work(Instant& now) {
  const Instant start = now;
  stall_reporter_.prepare_for_sleep(now + 2 * last_sleep_duration_);
  Heap& heap = Worker::get_current().get_heap();
  do {
    if (heap.has_grown_nursery() && now >= start + kGrownNurseryTimeout)
      heap.release_nursery_pages();
    Instant deadline = waiting_count_ > 0 ? now + kTokenRetryInterval : steal_deferral_.retry_time;
    if (heap.has_grown_nursery()) deadline = std::min(deadline, start + kGrownNurseryTimeout);
    runtime_.pool.sleep_until(slot_, status_, waiting_count_, deadline,
                              [this] { return runtime_.timers.get_next_deadline(); });
    if (status_.is_trim_requested) {
      status_.is_trim_requested = false;
      flush_thread_cache();
    }
    now = Clock::now();
  } while (!find_work(now));
  last_sleep_duration_ = now - start;
}

bool IdleWaiter::wait_in_retirement(Instant now) {
  WorkerPool& pool = runtime_.pool;
  stall_reporter_.prepare_for_sleep(Instant::max());
  // The server takes over what this worker has queued, and the polling, even if it is about to
  // park.
  if (WorkerStatus* server = slot_.find_server(); server && !pool.wake_worker(*server))
    server->parker.interrupt_poll();

  const auto must_resume = [&] { return pool.is_stopping() || slot_.is_due_to_serve(status_); };
  // A worker that ends its stall skips retired ones, so the last check follows the change of state.
  while (!must_resume()) {
    if (Clock::now() - now >= kSpareThreadTimeout) return false;
    status_.state = WorkerStatus::State::kRetired;
    status_.is_safepoint_requested = false;
    if (!must_resume()) status_.parker.poll_events(kSpareThreadTimeout);
    status_.state = WorkerStatus::State::kSearching;
  }
  return true;
}

}  // namespace alate
