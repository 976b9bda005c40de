// A worker's part in covering stalls. See Watchdog and WorkerStatus.

#include "process/workers/watchdog.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The stall timer is moved once in this time, since that takes a system call.
constexpr Duration kStallTimerStep = 500us;
/// An account waits for its own stall for this long, so that ordinary collections do not give it
/// more threads than `--threads`.
constexpr Duration kOwnStallTimeout = 10ms;
/// A spare worker that has been retired for this long frees its nursery.
constexpr Duration kNurseryReleaseTimeout = 5s;

}  // namespace

void Worker::report_progress(Instant service_time, Instant now) {
  const bool was_stalled = status_.record_service(service_time);
  if (status_.is_spare) update_excluded_accounts(now);
  if (!was_stalled) return;
  if (Account* account = meter_.get_account()) account->record_stall(now);
  if (status_.is_spare) status_.is_safepoint_requested = true;
  for (WorkerStatus* spare = status_.next_spare; spare != nullptr; spare = spare->next_spare) {
    if (spare->state != WorkerStatus::State::kRetired) runtime_.pool.request_safepoint(*spare);
  }
}

void Worker::update_stall_timer(Instant now) {
  const Account* account = meter_.get_account();
  const bool is_watched = account != nullptr && account->is_watched(now);
  const bool is_armed = stall_deadline_ != Instant::max();
  if (is_watched == is_armed && stall_deadline_ - now >= Watchdog::kStallTimeout) return;
  stall_deadline_ = is_watched ? now + Watchdog::kStallTimeout + kStallTimerStep : Instant::max();
  stall_timer_.set_deadline(stall_deadline_);
}

void Worker::update_excluded_accounts(Instant now) {
  policy_.excluded_accounts.clear();
  for (const WorkerStatus* status = &slot_.primary; status != &status_;
       status = status->next_spare) {
    const Account* account = status->account.load(std::memory_order_relaxed);
    bool is_excluded = now - status->get_last_service() < kOwnStallTimeout;
    for (const WorkerStatus* other = &slot_.primary; other != status; other = other->next_spare)
      is_excluded |= other->account.load(std::memory_order_relaxed) == account;
    if (is_excluded) policy_.excluded_accounts.push_back(account);
  }
}

void Worker::pass_safepoint() {
  status_.is_safepoint_requested = false;
  if (!status_.is_spare || slot_.is_due_to_serve(status_)) return;
  requeue_process(std::exchange(next_process_, nullptr));
  wait_in_retirement();
}

void Worker::wait_in_retirement() {
  WorkerPool& pool = runtime_.pool;
  const Instant start = begin_idle_period();
  update_stall_timer(start);
  // The server takes over what this worker has queued, and the polling, even if it is about to
  // park.
  if (WorkerStatus* server = slot_.find_server(); server && !pool.wake_worker(*server))
    server->parker.interrupt_poll();

  const auto must_resume = [&] { return pool.is_stopping() || slot_.is_due_to_serve(status_); };
  // A worker that ends its stall skips retired ones, so the last check follows the change of state.
  for (bool has_nursery = true; !must_resume();) {
    status_.state = WorkerStatus::State::kRetired;
    status_.is_safepoint_requested = false;
    if (!must_resume()) status_.parker.poll_events(has_nursery ? kNurseryReleaseTimeout : 1h);
    status_.state = WorkerStatus::State::kSearching;
    if (has_nursery && Clock::now() - start >= kNurseryReleaseTimeout) {
      get_heap().release_nursery_pages();
      has_nursery = false;
    }
  }
  end_idle_period(Clock::now());
}

}  // namespace alate
