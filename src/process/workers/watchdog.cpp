#include "process/workers/watchdog.h"

#include <poll.h>

#include <utility>

#include "base/log.h"
#include "base/resource_usage.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The period of checks while a worker is late.
constexpr Duration kBusyInterval = 10ms;
constexpr Duration kIdleInterval = 1h;
constexpr Duration kActiveInterval = 250ms;
/// A late worker that uses no CPU in this time has only been preempted by the OS, or is blocked.
constexpr Duration kConfirmationInterval = 400us;
/// A blocked worker is marked as stalled after this time.
constexpr Duration kBlockedTimeout = 20ms;
/// A longer stall is batch work, whatever its account has used before.
constexpr Duration kMaxInteractiveStall = 30ms;
/// While a worker is in the idle class, the watchdog polls only after this time without a poll.
constexpr Duration kMaxPollDelay = 50ms;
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
  for (Duration timeout = kIdleInterval; !runtime_.pool.is_stopping();) {
    wait_for_timers(timeout);
    const Instant now = Clock::now();
    const std::span<Worker* const> workers = runtime_.workers.get_workers();
    samples.resize(workers.size());
    timeout = kIdleInterval;
    for (size_t index = 0; index < workers.size(); ++index)
      timeout = std::min(timeout, check_worker(*workers[index], samples[index], now));
    // A collection that enlarges an arena is a stall, so this thread is awake after it.
    arena_trimmer_.trim_if_over_budget(now);
    if (poll_if_overdue(now)) timeout = std::min(timeout, kBusyInterval);
  }
}

void Watchdog::wait_for_timers(Duration timeout) {
  std::vector<const DeadlineTimer*> timers = {&wake_timer_};
  for (Worker* worker : runtime_.workers.get_workers())
    timers.push_back(&worker->get_stall_timer());
  std::vector<pollfd> entries;
  entries.reserve(timers.size());
  for (const DeadlineTimer* timer : timers) entries.push_back({timer->get_descriptor(), POLLIN, 0});
  const timespec duration = make_timespec(timeout);
  ppoll(entries.data(), entries.size(), &duration, nullptr);
  for (size_t index = 0; index < timers.size(); ++index) {
    if (entries[index].revents != 0) timers[index]->clear_expiry();
  }
}

Duration Watchdog::check_worker(Worker& worker, Sample& sample, Instant now) {
  WorkerStatus& status = worker.get_status();
  const Instant last_service = status.get_last_service();
  const Duration delay = now - last_service;
  if (last_service == Instant::max()) return kIdleInterval;
  // A worker can lose its core before it has set its stall timer again.
  if (delay < kStallTimeout) return kActiveInterval;

  const Duration cpu_time = worker.get_priority().read_cpu_time();
  const bool is_first_sample = sample.last_service != last_service;
  const Sample current{last_service, now, cpu_time,
                       is_first_sample ? cpu_time : sample.first_cpu_time};
  status.stall_cpu_time = cpu_time - current.first_cpu_time;
  if (is_first_sample) sample = current;
  const bool is_computing = current.cpu_time - sample.cpu_time >= kConfirmationInterval / 2;
  // Among several workers, a late one is often only waiting for a lock.
  const bool is_suspected = status.is_watched && runtime_.pool.get_slots().size() == 1;
  // A spare for a worker that only waits for a core would lengthen the queue for the cores.
  const bool is_new_stall = !status.is_stalled() && !status.is_serving_network &&
                            (is_suspected || is_computing ||
                             (delay >= kBlockedTimeout && !worker.get_priority().is_runnable()));
  if (is_new_stall) status.mark_stalled(last_service);

  const bool is_sample_old = now - sample.time >= kBusyInterval;
  if (!status.is_stalled()) {
    if (delay >= kBusyInterval && !is_first_sample) worker.get_priority().restore_normal_class(now);
    return is_first_sample ? kConfirmationInterval : kBusyInterval;
  }
  if (is_sample_old) adjust_priority(worker, std::exchange(sample, current), current);
  if (is_new_stall || is_sample_old) relieve_worker(worker);
  return kBusyInterval;
}

void Watchdog::adjust_priority(Worker& worker, const Sample& previous, const Sample& current) {
  ThreadPriority& priority = worker.get_priority();
  const Duration elapsed = current.time - previous.time;
  const Duration cpu_time = current.cpu_time - previous.cpu_time;
  const bool is_starved = cpu_time < elapsed / 16;
  const bool shares_cpu = cpu_time < elapsed * 7 / 8 && !runtime_.core_tokens.get_tokens().empty();
  if (!is_starved && shares_cpu && runtime_.pool.get_slots().size() == 1 &&
      current.time - current.last_service > kMaxInteractiveStall)
    priority.impose_idle_class(current.time);
  if (is_starved || !worker.get_status().is_stalled()) priority.restore_normal_class(current.time);
}

void Watchdog::relieve_worker(Worker& worker) {
  WorkerPool& pool = runtime_.pool;
  WorkerSlot& slot = worker.get_slot();
  worker.get_machine().interrupt();
  worker.is_call_overdue = true;
  worker.cancel_handoff();
  if (slot.queue.get_size() > 0) pool.offer_surplus(slot);
  WorkerStatus* server = slot.find_server();
  if (server != nullptr && server->state != WorkerStatus::State::kStopped) {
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
bool Watchdog::poll_if_overdue(Instant now) {
  WorkerPool& pool = runtime_.pool;
  if (!pool.is_poll_overdue(now, kBusyInterval)) return false;
  // A poll can wait for a lock that a starved worker holds, and only this thread can move that
  // worker out of the idle class. Usually check_worker or a spare worker resumes polling first.
  for (Worker* worker : runtime_.workers.get_workers()) {
    if (worker->get_status().state == WorkerStatus::State::kStopped) continue;
    ThreadPriority& priority = worker->get_priority();
    if (!priority.is_in_idle_class()) continue;
    if (!pool.is_poll_overdue(now, kMaxPollDelay)) return true;
    priority.restore_normal_class(now);
  }
  const std::lock_guard guard(poll_mutex_);
  pool.poll_once(now);
  pool.wake_any_worker();  // A parked worker takes over the polling and the timers.
  return true;
}

}  // namespace alate
