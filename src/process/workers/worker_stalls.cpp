// A worker's part in covering stalls. See Watchdog and WorkerStatus.

#include "process/workers/watchdog.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The stall timer stays between `timeout` and `timeout` + `step` ahead, so that moving it takes
/// one system call per `step`.
struct StallTimerSetting {
  Duration timeout;
  Duration step;
};
constexpr StallTimerSetting kDefaultSetting = {5ms, 15ms};
constexpr StallTimerSetting kWatchedSetting = {Watchdog::kStallTimeout, 500us};
/// This much CPU time between two safepoints makes an account watched.
constexpr Duration kLongCallDuration = 1500us;
/// An account waits for its own stall for this long, so that ordinary collections do not give it
/// more threads than `--threads`.
constexpr Duration kOwnStallTimeout = 10ms;
/// A spare worker that has been retired for this long ends its thread.
constexpr Duration kSpareThreadTimeout = 5s;

}  // namespace

void Worker::report_progress(Instant service_time, Instant now) {
  const bool was_stalled = status_.record_service(service_time);
  if (status_.is_spare) update_excluded_shares(now);
  if (!was_stalled) return;
  is_call_overdue = false;
  if (status_.is_spare) status_.is_safepoint_requested = true;
  for (WorkerStatus* spare = status_.next_spare; spare != nullptr; spare = spare->next_spare) {
    if (spare->state != WorkerStatus::State::kRetired) runtime_.pool.request_safepoint(*spare);
  }
}

void Worker::flush_usage(Instant now) {
  if (meter_.flush_usage(now) >= kLongCallDuration) meter_.get_account()->record_long_call(now);
}

void Worker::update_stall_timer(Instant now) {
  const bool is_watched = meter_.get_account()->is_watched(now);
  const auto [timeout, step] = is_watched ? kWatchedSetting : kDefaultSetting;
  const Duration remaining = stall_deadline_ - now;
  if (remaining >= timeout && remaining <= timeout + step) return;
  if (!is_watched) meter_.synchronize_clock();
  status_.is_watched.store(is_watched, std::memory_order_relaxed);
  stall_timer_.set_deadline(stall_deadline_ = now + timeout + step);
}

void Worker::disarm_stall_timer() {
  if (stall_deadline_ != Instant::max())
    stall_timer_.set_deadline(stall_deadline_ = Instant::max());
}

// By share and not by account, because each of one user's jobs has an account.
void Worker::update_excluded_shares(Instant now) {
  policy_.excluded_shares.clear();
  for (const WorkerStatus* status = &slot_.primary; status != &status_;
       status = status->next_spare) {
    const MemoryShare* share = status->share.load(std::memory_order_relaxed);
    bool is_excluded = now - status->get_last_service() < kOwnStallTimeout;
    for (const WorkerStatus* other = &slot_.primary; other != status; other = other->next_spare)
      is_excluded |= other->share.load(std::memory_order_relaxed) == share;
    if (is_excluded) policy_.excluded_shares.push_back(share);
  }
}

bool Worker::pass_safepoint() {
  status_.is_safepoint_requested = false;
  if (!status_.is_spare || slot_.is_due_to_serve(status_)) return true;
  requeue_process(std::exchange(next_process_, nullptr));
  return wait_in_retirement();
}

bool Worker::wait_in_retirement() {
  WorkerPool& pool = runtime_.pool;
  const Instant start = begin_idle_period();
  disarm_stall_timer();
  // The server takes over what this worker has queued, and the polling, even if it is about to
  // park.
  if (WorkerStatus* server = slot_.find_server(); server && !pool.wake_worker(*server))
    server->parker.interrupt_poll();

  const auto must_resume = [&] { return pool.is_stopping() || slot_.is_due_to_serve(status_); };
  // A worker that ends its stall skips retired ones, so the last check follows the change of state.
  while (!must_resume()) {
    if (Clock::now() - start >= kSpareThreadTimeout) return false;
    status_.state = WorkerStatus::State::kRetired;
    status_.is_safepoint_requested = false;
    if (!must_resume()) status_.parker.poll_events(kSpareThreadTimeout);
    status_.state = WorkerStatus::State::kSearching;
  }
  end_idle_period(Clock::now());
  return true;
}

void Worker::check_overdue_call() {
  if (process_ == nullptr || process_->flags.is_exiting) return;
  const bool is_node_exiting = runtime_.are_long_calls_cancelled.load(std::memory_order_relaxed);
  if (is_node_exiting || process_->has_interrupt.load(std::memory_order_relaxed)) {
    const std::unique_lock guard(process_->lock, std::try_to_lock);
    if (guard && is_node_exiting) runtime_.request_kill(*process_);
    if (guard && process_->flags.must_exit)
      throw SchemeError(ErrorKind::kLimit, "the process was killed during the call");
  }
  const Duration cpu_time = status_.stall_cpu_time.load(std::memory_order_relaxed);
  if (cpu_time < 1s || !status_.is_stalled()) return;
  check_call_duration(cpu_time, get_heap().get_size() + get_shared_space_usage().live_bytes);
}

size_t Worker::get_temporary_limit() {
  // A buffer that grows by doubling briefly needs twice its size.
  return process_ != nullptr ? meter_.get_account()->get_memory_limit() / 2 : SIZE_MAX;
}

}  // namespace alate
