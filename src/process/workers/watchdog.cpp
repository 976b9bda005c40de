#include "process/workers/watchdog.h"

#include <poll.h>

#include "base/log.h"
#include "base/resource_usage.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBusyInterval = 10ms;
/// After this many consecutive checks of an idle node, the thread sleeps until a process runs.
constexpr int kMaxIdleCheckCount = 3;
/// A late worker that uses no CPU in this time has only been preempted by the OS, or is blocked.
constexpr Duration kConfirmationInterval = 400us;
/// Such a worker is marked as stalled after this time.
constexpr Duration kBlockedTimeout = 20ms;
/// A longer stall is batch work, whatever its account has used before.
constexpr Duration kMaxInteractiveStall = 30ms;
constexpr Duration kSpareRetryInterval = 5s;

}  // namespace

Watchdog::Watchdog(Runtime& runtime) : runtime_(runtime), thread_([this] { run_until_stopped(); }) {
  pthread_setname_np(thread_.native_handle(), "alate-watchdog");
}

void Watchdog::join_thread() {
  wake_timer_.set_deadline(Clock::now());
  if (thread_.joinable()) thread_.join();
}

void Watchdog::run_until_stopped() {
  std::vector<Sample> samples;
  bool needs_confirmation = false;
  for (int idle_count = 0; !runtime_.pool.is_stopping();) {
    is_dormant_ = idle_count == kMaxIdleCheckCount;
    const bool is_idle = runtime_.pool.is_idle();
    const Duration interval = needs_confirmation ? kConfirmationInterval : kBusyInterval;
    const std::vector<int> expired =
        wait_for_timers(is_idle && idle_count == kMaxIdleCheckCount ? 1h : interval);
    idle_count = is_idle && idle_count < kMaxIdleCheckCount ? idle_count + 1 : 0;

    const Instant now = Clock::now();
    const std::span<Worker* const> workers = runtime_.workers.get_workers();
    samples.resize(workers.size());
    needs_confirmation = false;
    for (size_t index = 0; index < workers.size(); ++index) {
      Worker& worker = *workers[index];
      const bool has_timer_expired =
          std::ranges::count(expired, worker.get_stall_timer().get_descriptor()) != 0;
      needs_confirmation |= check_worker(worker, samples[index], has_timer_expired, now);
    }
    poll_if_overdue(now);
  }
}

std::vector<int> Watchdog::wait_for_timers(Duration timeout) {
  std::vector<const DeadlineTimer*> timers = {&wake_timer_};
  for (Worker* worker : runtime_.workers.get_workers())
    timers.push_back(&worker->get_stall_timer());
  std::vector<pollfd> entries;
  entries.reserve(timers.size());
  for (const DeadlineTimer* timer : timers) entries.push_back({timer->get_descriptor(), POLLIN, 0});
  const timespec duration = make_timespec(timeout);
  ppoll(entries.data(), entries.size(), &duration, nullptr);

  std::vector<int> expired;
  for (size_t index = 0; index < timers.size(); ++index) {
    if (entries[index].revents != 0 && timers[index]->take_expiry())
      expired.push_back(entries[index].fd);
  }
  return expired;
}

bool Watchdog::check_worker(Worker& worker, Sample& sample, bool has_timer_expired, Instant now) {
  WorkerStatus& status = worker.get_status();
  const Instant last_service = status.get_last_service();
  const Duration delay = now - last_service;
  if (delay < kStallTimeout) return false;

  const Sample current{last_service, now, worker.get_priority().read_cpu_time()};
  const bool is_first_sample = sample.last_service != last_service;
  if (is_first_sample) sample = current;
  const bool is_computing = current.cpu_time - sample.cpu_time >= kConfirmationInterval / 2;
  const bool is_new_stall =
      !status.is_stalled() && (has_timer_expired || is_computing || delay >= kBlockedTimeout);
  if (is_new_stall) status.mark_stalled(last_service);

  const bool is_sample_old = now - sample.time >= kBusyInterval;
  if (!status.is_stalled()) {
    if (delay >= kBusyInterval && !is_first_sample) worker.get_priority().restore_normal_class(now);
    return is_first_sample;
  }
  if (is_sample_old) adjust_priority(worker, std::exchange(sample, current), current);
  if (is_new_stall || is_sample_old) relieve_worker(worker);
  return false;
}

void Watchdog::adjust_priority(Worker& worker, const Sample& previous, const Sample& current) {
  ThreadPriority& priority = worker.get_priority();
  const bool is_starved =
      16 * (current.cpu_time - previous.cpu_time) < current.time - previous.time;
  const bool shares_machine = !runtime_.core_tokens.get_tokens().empty();
  if (!is_starved && shares_machine && current.time - current.last_service > kMaxInteractiveStall)
    priority.impose_idle_class(current.time);
  if (is_starved || !worker.get_status().is_stalled()) priority.restore_normal_class(current.time);
}

void Watchdog::relieve_worker(Worker& worker) {
  WorkerPool& pool = runtime_.pool;
  WorkerSlot& slot = worker.get_slot();
  worker.get_machine().interrupt();
  worker.cancel_handoff();
  if (slot.queue.get_size() > 0) pool.offer_surplus(slot);
  if (WorkerStatus* server = slot.find_server()) {
    pool.wake_worker(*server);
  } else {
    add_spare_worker(slot);
  }
}

void Watchdog::add_spare_worker(WorkerSlot& slot) {
  if (Clock::now() < next_spare_attempt_) return;
  try {
    runtime_.workers.start_spare_worker(runtime_, slot);
  } catch (const std::exception& error) {
    next_spare_attempt_ = Clock::now() + kSpareRetryInterval;
    log_warning("spare_worker_unavailable", {{"reason", error.what()}});
  }
}

// Heartbeats continue even when every worker is stalled.
void Watchdog::poll_if_overdue(Instant now) {
  WorkerPool& pool = runtime_.pool;
  if (!pool.is_poll_overdue(now, kBusyInterval)) return;
  const std::lock_guard guard(poll_mutex_);
  pool.poll_once(now);
  pool.wake_any_worker();  // A parked worker takes over the polling and the timers.
}

}  // namespace alate
