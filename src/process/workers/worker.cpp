// A worker's loop between activations. worker_activation.cpp runs one process.

#include "process/workers/worker.h"

#include "base/system_allocator.h"
#include "codec/promise_copies.h"
#include "process/workers/task_batching.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kServiceInterval = 100us;
constexpr int64_t kFuelPerActivation = 32;
constexpr int64_t kFuelPerClockRead = 4096;

}  // namespace

Worker::Worker(Runtime& runtime, WorkerSlot& slot, WorkerStatus& status)
    : runtime_(runtime),
      slot_(slot),
      status_(status),
      machine_(*this),
      selector_(runtime, slot, status),
      stall_reporter_(runtime.pool, slot, status),
      idle_waiter_(runtime, slot, status, selector_, stall_reporter_) {}

void Worker::run_until_stopped() {
  current_worker_ = this;
  set_process_local_reader([this](Value key) {
    return ProcessLocal{&get_heap(),
                        machine_.is_attached() ? machine_.get_process_local(key) : kFalse};
  });
  block_allocator_.attach_thread();
  get_priority().attach_thread();
  const CallLimits::Scope limits(this);
  meter_.synchronize_clock();
  if (status_.is_spare) status_.is_safepoint_requested = true;
  wait_for_work();
  while (!runtime_.pool.is_stopping()) {
    if (status_.is_safepoint_requested && !pass_safepoint()) break;
    Process* process =
        next_process_ != nullptr ? std::exchange(next_process_, nullptr) : claim_next_process();
    if (process == nullptr) {
      wait_for_work();
      continue;
    }
    run_process(*process);
    process_ = nullptr;
    ++activation_count_;
    unclocked_fuel_ += kFuelPerActivation + machine_.get_used_fuel();
    if (unclocked_fuel_ >= kFuelPerClockRead) {
      unclocked_fuel_ = 0;
      if (const Instant now = Clock::now(); now >= next_service_) serve_node(now);
    }
  }
  selector_.begin_idle_period(Clock::now());
  status_.record_service(Instant::max());
  if (!runtime_.pool.is_stopping()) {
    get_heap().release_nursery_pages();
    flush_thread_cache();
  }
  status_.state = WorkerStatus::State::kStopped;
}

bool Worker::is_preemption_due(Instant now) {
  if (now < next_service_) return selector_.is_interrupt_delayed(*meter_.get_account());
  may_hand_off_ = false;  // Not to a process that the network wakes.
  serve_node(now);
  may_hand_off_ = true;
  return runtime_.pool.is_stopping() || status_.is_safepoint_requested ||
         selector_.is_preemption_due(*meter_.get_account());
}

void Worker::serve_node(Instant now) {
  const CallLimits::Scope unlimited(nullptr);
  next_service_ = now + kServiceInterval;
  report_progress(now, now);
  selector_.advance_slice(now);
  cancel_handoff();
  requeue_process(std::exchange(next_process_, nullptr));
  meter_.flush_usage(now);
  stall_reporter_.update_timer(meter_, now);
  runtime_.owners.decay_usage(now);
  runtime_.expire_timers(now);
  boost_priority();
  serve_network(now);

  update_allocation_limit();
  selector_.rebalance_work(process_ != nullptr ? meter_.get_account() : nullptr, now);
  const bool is_long_activation =
      std::exchange(served_activation_, activation_count_) == activation_count_;
  if (slot_.queue.get_size() > (is_long_activation ? 0 : 1)) {
    runtime_.pool.offer_surplus(slot_);
  } else if (slot_.has_surplus) {
    slot_.has_surplus = false;
  }
}

void Worker::serve_network(Instant now) {
  WorkerPool& pool = runtime_.pool;
  status_.is_serving_network.store(true, std::memory_order_relaxed);
  if (has_buffered_signals) runtime_.transport->flush_signals();
  if (TaskBatching::get_current().try_begin_output(now)) pool.get_poller().offer_output();
  pool.get_poller().deliver_input();
  if (pool.is_poll_overdue(now, kServiceInterval)) pool.poll_once(now);
  // A long poll is no long call of the running account, and the next must not follow at once.
  if (const Instant end = Clock::now(); end >= next_service_) {
    next_service_ = end + kServiceInterval;
    report_progress(end, end);
    meter_.exclude_time(end);
    stall_reporter_.update_timer(meter_, end);
  }
  status_.is_serving_network.store(false, std::memory_order_relaxed);
}

void Worker::report_progress(Instant service_time, Instant now) {
  if (stall_reporter_.report_progress(service_time)) is_call_overdue = false;
  selector_.update_excluded_shares(now);
}

void Worker::change_metered_account(Account* account, Instant now) {
  report_progress(account != nullptr ? now : Instant::max(), now);
  const Account* previous = meter_.get_account();
  meter_.switch_account(account, previous != nullptr && !slot_.queue.has_account(*previous), now);
  status_.share.store(account != nullptr ? &account->get_share() : nullptr,
                      std::memory_order_relaxed);
}

Instant Worker::begin_idle_period() {
  runtime_.pool.get_poller().flush_output();
  const Instant now = Clock::now();
  change_metered_account(nullptr, now);
  selector_.begin_idle_period(now);
  runtime_.pool.begin_search(slot_, status_);
  return now;
}

void Worker::end_idle_period(Instant now) {
  runtime_.owners.decay_usage(now);
  next_service_ = now + kServiceInterval;
  selector_.end_idle_period(now);
  report_progress(now, now);
  runtime_.pool.end_search(slot_, status_);
}

void Worker::wait_for_work() { end_idle_period(idle_waiter_.wait_for_work(begin_idle_period())); }

bool Worker::pass_safepoint() {
  status_.is_safepoint_requested = false;
  if (!status_.is_spare || slot_.is_due_to_serve(status_)) return true;
  requeue_process(std::exchange(next_process_, nullptr));
  if (!idle_waiter_.wait_in_retirement(begin_idle_period())) return false;
  end_idle_period(Clock::now());
  return true;
}

}  // namespace alate
