#include "process/workers/worker_pool.h"

#include <utility>

#include "base/machine_cores.h"
#include "base/resource_usage.h"
#include "value/allocation_count.h"

namespace alate {
namespace {

using State = WorkerStatus::State;

constexpr Duration kMaxSleep = std::chrono::minutes(1);
constexpr std::chrono::milliseconds kLoadSampleInterval{100};
/// A worker whose mean activation is shorter is stolen from only once per kMaxStealInterval. That
/// still spreads independent groups of processes, while a server and its clients return to one
/// worker.
constexpr Duration kMinStolenActivation = std::chrono::microseconds(2);
constexpr Duration kMaxStealInterval = std::chrono::microseconds(500);
constexpr int kRetryFactor = 4;
constexpr int kMaxSpinnerCount = 2;

Duration get_timeout(Instant deadline) {
  return std::clamp(deadline - Clock::now(), Duration::zero(), kMaxSleep);
}

}  // namespace

void WorkerSlot::defer_steals(size_t activation_count, Instant now) {
  const Duration duration = 2 * kMinStolenActivation * static_cast<int64_t>(activation_count);
  earliest_steal.store(
      std::min(std::max(earliest_steal.load(), now) + duration, now + 2 * kMaxStealInterval),
      std::memory_order_relaxed);
}

void WorkerPool::push_external(RunQueueNode& node, Account& account, RunClass run_class) {
  WorkerSlot* slot = nullptr;
  for (const State state : {State::kSearching, State::kParked, State::kPolling}) {
    if (slot == nullptr) slot = find_slot(state);
  }
  if (slot == nullptr) slot = &slots_[next_slot_index_++ % slots_.size()];
  const size_t size = slot->queue.push_node(node, account, run_class);
  WorkerStatus* server = slot->find_server();
  if (server == nullptr || !wake_worker(*server) || size > 1) offer_surplus(*slot);
}

template <typename Function>
bool WorkerPool::visit_victims(WorkerSlot& thief, const Function& try_steal) {
  const size_t thief_index = &thief - slots_.data();
  for (size_t offset = 1; offset < slots_.size(); ++offset) {
    WorkerSlot& victim = slots_[(thief_index + offset) % slots_.size()];
    if (!victim.has_surplus) continue;
    const bool has_stolen = try_steal(victim);
    // A spinning thief would otherwise keep taking the queue's cache line from its worker.
    if (!victim.has_deferred_thief && victim.queue.get_size() == 0) victim.has_surplus = false;
    if (has_stolen) return true;
  }
  return false;
}

bool WorkerPool::steal_work(WorkerSlot& thief, const ServiceRank& rank, Duration margin) {
  return visit_victims(thief, [&](WorkerSlot& victim) {
    return thief.queue.steal_from(victim.queue, rank, margin);
  });
}

void WorkerPool::steal_idle_work(WorkerSlot& thief, Instant now, StealDeferral& deferral) {
  if (now >= deferral.retry_time) deferral.cancel_retry();
  visit_victims(thief, [&](WorkerSlot& victim) {
    const auto defer_steal = [&](Instant retry_time) {
      if (deferral.victim == nullptr && !victim.has_deferred_thief.exchange(true))
        deferral = {&victim, retry_time};
      return false;
    };
    if (const Instant time = victim.earliest_steal; now < time)
      return !victim.has_deferred_thief && defer_steal(time);
    const Instant last_steal = victim.last_steal;
    if (victim.has_deferred_thief && now < last_steal + kMaxStealInterval) return false;
    const uint32_t pop_count = victim.queue.get_pop_count();
    const Duration interval = (pop_count - victim.pop_count_at_steal) * kMinStolenActivation;
    if (now < last_steal + std::min(interval, kMaxStealInterval) && interval > Duration::zero()) {
      return defer_steal(last_steal + std::min(kRetryFactor * interval, kMaxStealInterval));
    }
    if (!thief.queue.steal_from(victim.queue)) return false;
    victim.pop_count_at_steal = pop_count;
    victim.last_steal = now;
    return true;
  });
}

void WorkerPool::begin_search(WorkerSlot& slot, WorkerStatus& status) {
  status.state.store(State::kSearching, std::memory_order_relaxed);
  if (status.is_spare) return;
  slot.has_surplus.store(false, std::memory_order_relaxed);
  ++searching_count_;
}

void WorkerPool::end_search(WorkerSlot& slot, WorkerStatus& status) {
  status.state.store(State::kRunning, std::memory_order_relaxed);
  if (status.is_spare) return;
  if (slot.queue.get_size() > 1) slot.has_surplus = true;
  // Offers made during the search woke nobody.
  if (--searching_count_ == 0 && sleeping_count_ > 0 &&
      std::ranges::any_of(slots_,
                          [](const WorkerSlot& other) { return other.has_surplus.load(); })) {
    wake_any_worker();
  }
}

void WorkerPool::sleep_until(WorkerSlot& slot, WorkerStatus& status, size_t queue_size,
                             Instant deadline, const std::function<Instant()>& get_timer_deadline) {
  const bool is_poller = try_begin_poll();
  const State state = is_poller ? State::kPolling : State::kParked;
  status.state = state;
  if (!status.is_spare) {
    ++sleeping_count_;
    --searching_count_;
  }
  // Whoever changes one of these after the check sees `state`, and wakes this worker.
  const bool may_sleep = slot.queue.get_size_synchronized() == queue_size && !is_stopping() &&
                         !status.is_safepoint_requested && !status.is_trim_requested;
  if (may_sleep && is_poller) {
    poll_deadline_ = Instant::max();
    deadline = std::min(deadline, get_timer_deadline());
    poll_deadline_ = deadline;
    poller_->poll_events(get_timeout(deadline));
    poll_deadline_.store(Instant::min(), std::memory_order_relaxed);
    last_poll_.store(Clock::now(), std::memory_order_relaxed);
  } else if (may_sleep) {
    status.parker.poll_events(get_timeout(deadline));
  }
  leave_sleep(status, state);
  if (is_poller) is_polling_ = false;
}

bool WorkerPool::leave_sleep(WorkerStatus& status, State state) {
  if (!status.state.compare_exchange_strong(state, State::kSearching)) return false;
  if (status.is_spare) return true;
  ++searching_count_;
  --sleeping_count_;
  return true;
}

bool WorkerPool::wake_worker(WorkerStatus& status) {
  const State state = status.state;
  if (!WorkerStatus::is_sleeping(state) || !leave_sleep(status, state)) return false;
  (state == State::kPolling ? *poller_ : status.parker).interrupt_poll();
  return true;
}

void WorkerPool::request_safepoint(WorkerStatus& status) {
  status.is_safepoint_requested = true;
  wake_worker(status);
}

void WorkerPool::request_arena_trim() {
  for (WorkerSlot& slot : slots_) {
    slot.primary.is_trim_requested = true;
    wake_worker(slot.primary);
  }
}

WorkerSlot* WorkerPool::find_slot(State state) {
  const auto slot = std::ranges::find_if(
      slots_, [&](const WorkerSlot& other) { return other.primary.state == state; });
  return slot != slots_.end() ? &*slot : nullptr;
}

void WorkerPool::wake_any_worker() {
  for (const State state : {State::kParked, State::kPolling}) {
    if (WorkerSlot* slot = find_slot(state); slot != nullptr && wake_worker(slot->primary)) return;
  }
}

void WorkerPool::advance_poll_deadline(Instant deadline) {
  if (deadline < poll_deadline_.load()) poller_->interrupt_poll();
}

void WorkerPool::poll_once(Instant now) {
  if (!try_begin_poll()) return;
  last_poll_.store(now, std::memory_order_relaxed);
  // What the network allocates is not charged to the process that the worker is running.
  const PayerScope scope(kNoPayer);
  poller_->poll_events(Duration::zero());
  is_polling_ = false;
}

bool WorkerPool::is_spinning_allowed(Instant now) {
  if (now - last_load_sample_.load() >= kLoadSampleInterval) {
    last_load_sample_ = now;
    has_idle_cores_ =
        count_runnable_threads() <= std::max<size_t>(count_available_cores() * 3 / 4, 2) &&
        count_available_cores() > 1;
  }
  return has_idle_cores_ && searching_count_ <= kMaxSpinnerCount;
}

size_t WorkerPool::get_runnable_count() const {
  size_t count = 0;
  for (const WorkerSlot& slot : slots_) {
    count += slot.queue.get_size();
    for (const WorkerStatus* status = &slot.primary; status; status = status->next_spare)
      count += status->state == State::kRunning;
  }
  return count;
}

void WorkerPool::request_stop() {
  is_stopping_ = true;
  for (WorkerSlot& slot : slots_) {
    for (WorkerStatus* status = &slot.primary; status; status = status->next_spare)
      wake_worker(*status);
  }
}

}  // namespace alate
