// A worker's choice of what to do next. worker_activation.cpp runs the chosen process.

#include "process/workers/worker.h"

#include "base/resource_usage.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kServiceInterval = 100us;
constexpr int64_t kFuelPerActivation = 32;
constexpr int64_t kFuelPerClockRead = 4096;
constexpr Duration kTimeSlice = 1ms;
constexpr size_t kLongQueueSize = 256;
constexpr RunClass kClassRotation[] = {RunClass::kWoken, RunClass::kPreempted, RunClass::kWoken,
                                       RunClass::kUnstarted};

/// An account with less service runs even without a core token.
constexpr Duration kInteractiveService = 20ms;
constexpr Duration kBatchService = 40ms;
constexpr Duration kBriefWorkDuration = 700us;
constexpr Duration kTokenRetryInterval = 4ms;

constexpr Duration kSpinDuration = 100us;
constexpr int kMaxSpinBackoff = 6;

/// Accounts with similar service take turns, which is no reason to move processes between workers.
Duration get_steal_margin(const ServiceRank& rank) { return rank.account_service / 2 + kTimeSlice; }

}  // namespace

Worker::Worker(Runtime& runtime, WorkerSlot& slot, WorkerStatus& status)
    : runtime_(runtime),
      slot_(slot),
      status_(status),
      machine_(*this),
      core_lease_(runtime.core_tokens) {}

void Worker::run_until_stopped() {
  current_worker_ = this;
  block_allocator_.attach_thread();
  priority_.attach_thread();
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
  core_lease_.release_token();
  status_.record_service(Instant::max());
  if (!runtime_.pool.is_stopping()) {
    get_heap().release_nursery_pages();
    trim_thread_arena();
  }
  status_.state = WorkerStatus::State::kStopped;
}

// A queued process cannot be moved forward, so those ahead of it get the shortest slices instead.
bool Worker::is_interrupt_delayed() {
  if (slot_.queue.get_size() < kLongQueueSize) return false;
  std::atomic<const Process*>& record = meter_.get_account()->interrupted_process;
  const Process* process = record.load(std::memory_order_acquire);
  if (process == nullptr) return false;
  if (process->has_interrupt.load(std::memory_order_relaxed)) return true;
  record.compare_exchange_strong(process, nullptr);
  return false;
}

bool Worker::is_preemption_due(Instant now) {
  if (now < next_service_) return is_interrupt_delayed();
  const bool has_slice_ended = now >= slice_end_;
  may_hand_off_ = false;  // Not to a process that the network wakes.
  serve_node(now);
  may_hand_off_ = true;
  if (runtime_.pool.is_stopping() || status_.is_safepoint_requested) return true;
  const ServiceRank rank = meter_.get_account()->get_rank();
  if (rank.account_service > policy_.service_limit) return true;
  if (slot_.queue.get_size() == 0) return false;
  const ServiceRank queued_rank = slot_.queue.get_first_rank(policy_);
  return has_slice_ended ? !rank.precedes(queued_rank) : queued_rank.precedes(rank, kTimeSlice);
}

ServiceRank Worker::get_first_rank() {
  const ServiceRank queued_rank = slot_.queue.get_first_rank(policy_);
  if (process_ == nullptr) return queued_rank;
  const ServiceRank running_rank = meter_.get_account()->get_rank();
  return queued_rank.precedes(running_rank) ? queued_rank : running_rank;
}

void Worker::serve_node(Instant now) {
  const CallLimits::Scope unlimited(nullptr);
  next_service_ = now + kServiceInterval;
  report_progress(now, now);
  if (now >= slice_end_) {
    slice_end_ = now + kTimeSlice;
    ++slice_count_;
  }
  policy_.preferred_class = kClassRotation[slice_count_ % std::size(kClassRotation)];
  cancel_handoff();
  requeue_process(std::exchange(next_process_, nullptr));
  flush_usage(now);
  update_stall_timer(now);
  runtime_.owners.decay_usage(now);
  runtime_.expire_timers(now);
  WorkerPool& pool = runtime_.pool;
  if (has_buffered_signals) runtime_.transport->flush_signals();
  pool.get_poller().flush_output();
  if (pool.is_poll_overdue(now, kServiceInterval)) pool.poll_once(now);

  ServiceRank rank = get_first_rank();
  if (!rank.has_account()) return;
  if (meter_.get_account() != nullptr) update_allocation_limit();
  if (!status_.is_spare && pool.steal_work(slot_, rank, get_steal_margin(rank))) {
    rank = get_first_rank();
  }
  renew_core_lease(rank.account_service, now);
  const bool is_long_activation =
      std::exchange(served_activation_, activation_count_) == activation_count_;
  if (slot_.queue.get_size() > (is_long_activation ? 0 : 1)) {
    pool.offer_surplus(slot_);
  } else if (slot_.has_surplus) {
    slot_.has_surplus = false;
  }
}

void Worker::change_metered_account(Account* account, Instant now) {
  report_progress(account != nullptr ? now : Instant::max(), now);
  flush_usage(now);
  const Account* previous = meter_.get_account();
  meter_.switch_account(account, previous != nullptr && !slot_.queue.has_account(*previous), now);
  status_.share.store(account != nullptr ? &account->get_share() : nullptr,
                      std::memory_order_relaxed);
}

void Worker::renew_core_lease(Duration service, Instant now) {
  // Brief work ends before a displaced holder would notice, and would leave the token unused.
  const bool is_long_work =
      service > kInteractiveService || now - busy_since_ >= kBriefWorkDuration;
  const bool has_token = core_lease_.acquire_token(service, now, is_long_work);
  if (is_long_work) core_lease_.move_to_unshared_cpu(now);
  // Linux wakes threads on a CPU in the idle class even if another is free, which delays them.
  priority_.set_idle_class(core_lease_.is_machine_busy() && has_token && service > kBatchService,
                           now);
  policy_.service_limit = has_token ? Duration::max() : kInteractiveService;
}

Instant Worker::begin_idle_period() {
  runtime_.pool.get_poller().flush_output();
  const Instant now = Clock::now();
  change_metered_account(nullptr, now);
  core_lease_.release_token();
  priority_.set_idle_class(false, now);
  runtime_.pool.begin_search(slot_, status_);
  return now;
}

void Worker::end_idle_period(Instant now) {
  runtime_.owners.decay_usage(now);
  next_service_ = now + kServiceInterval;
  slice_end_ = now + kTimeSlice;
  report_progress(now, now);
  busy_since_ = now;
  steal_deferral_.cancel_retry();
  runtime_.pool.end_search(slot_, status_);
}

void Worker::wait_for_work() {
  Instant now = begin_idle_period();
  if (!find_work(now) && !spin_for_work(now)) {
    const Instant sleep_start = now;
    // Through short sleeps the timer stays armed, which saves two system calls.
    if (status_.is_watched || stall_deadline_ - now < 2 * last_sleep_duration_)
      disarm_stall_timer();
    do {
      // Whatever is queued here waits for a core token, or is excluded.
      const Instant deadline =
          waiting_count_ > 0 ? now + kTokenRetryInterval : steal_deferral_.retry_time;
      runtime_.pool.sleep_until(slot_, status_, waiting_count_, deadline,
                                [this] { return runtime_.timers.get_next_deadline(); });
      if (status_.is_trim_requested) {
        status_.is_trim_requested = false;
        trim_thread_arena();
      }
      now = Clock::now();
    } while (!find_work(now));
    last_sleep_duration_ = now - sleep_start;
  }
  end_idle_period(now);
}

bool Worker::find_work(Instant now) {
  if (runtime_.pool.is_stopping() || status_.is_safepoint_requested) return true;
  runtime_.expire_timers(now);
  if (status_.is_spare) {
    update_excluded_shares(now);
  } else if (slot_.queue.get_size() == 0) {
    runtime_.pool.steal_idle_work(slot_, now, steal_deferral_);
  } else if (waiting_count_ > 0) {
    const ServiceRank rank = get_first_rank();
    runtime_.pool.steal_work(slot_, rank, get_steal_margin(rank));
  }
  waiting_count_ = slot_.queue.get_size();
  if (waiting_count_ == 0) return false;
  steal_deferral_.cancel_retry();
  if (status_.is_spare && !get_first_rank().has_account()) {
    runtime_.pool.offer_surplus(slot_);
    return false;
  }
  if (policy_.service_limit != Duration::max() && !slot_.queue.has_eligible_node(policy_)) {
    renew_core_lease(get_first_rank().account_service, now);
    if (policy_.service_limit != Duration::max()) return false;
  }
  waiting_count_ = 0;
  return true;
}

bool Worker::spin_for_work(Instant& now) {
  if (status_.is_spare) return false;  // It may have preempted the stalled worker.
  // After consecutive failures, only one idle period in 2, 4, ... 64 starts with a spin.
  if (waiting_count_ > 0 || ++skipped_spin_count_ < 1 << spin_failure_count_) return false;
  skipped_spin_count_ = 0;
  if (!runtime_.pool.is_spinning_allowed(now)) return false;
  for (const Instant end = now + kSpinDuration; now < end; now = Clock::now()) {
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

}  // namespace alate
