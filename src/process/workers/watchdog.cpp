#include "process/workers/watchdog.h"

#include "process/workers/worker.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kBusyInterval{10};
/// After this many consecutive checks of an idle node, the thread sleeps until a process runs.
constexpr int kMaxIdleCheckCount = 3;

}  // namespace

Watchdog::Watchdog(Runtime& runtime) : runtime_(runtime), thread_([this] { run_until_stopped(); }) {
  pthread_setname_np(thread_.native_handle(), "alate-watchdog");
}

void Watchdog::join_thread() {
  parker_.interrupt_poll();
  if (thread_.joinable()) thread_.join();
}

void Watchdog::run_until_stopped() {
  for (int idle_count = 0; !runtime_.pool.is_stopping();) {
    is_dormant_ = idle_count == kMaxIdleCheckCount;
    const bool is_idle = runtime_.pool.is_idle();
    parker_.poll_events(is_idle && idle_count == kMaxIdleCheckCount ? std::chrono::hours(1)
                                                                    : kBusyInterval);
    idle_count = is_idle && idle_count < kMaxIdleCheckCount ? idle_count + 1 : 0;
    check_workers(Clock::now());
  }
}

void Watchdog::check_workers(Instant now) {
  const std::lock_guard guard(check_mutex_);
  WorkerPool& pool = runtime_.pool;
  for (const auto& worker : runtime_.workers) {
    WorkerSlot& slot = worker->get_slot();
    if (slot.state != WorkerSlot::State::kRunning || now - slot.last_service.load() < kBusyInterval)
      continue;
    worker->get_priority().restore_normal_class(now);
    worker->get_machine().interrupt();
    worker->cancel_handoff();
    pool.get_poller().flush_output();
    if (slot.queue.get_size() > 0) pool.offer_surplus(slot);
  }
  if (pool.is_poll_overdue(now, kBusyInterval)) {
    pool.poll_once(now);
    pool.wake_any_worker();  // A parked worker takes over the polling and the timers.
  }
}

}  // namespace alate
