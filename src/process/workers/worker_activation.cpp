// One activation: from claiming a process until it suspends, yields or exits.

#include "heap/condition.h"
#include "heap/unlimited_allocation.h"
#include "objects/shared_cell.h"
#include "process/accounting/memory_quota.h"
#include "process/accounting/memory_review.h"
#include "process/process_exit.h"
#include "process/speculation/speculation.h"
#include "process/unconfirmed_sends.h"
#include "process/workers/worker.h"
#include "value/allocation_count.h"

namespace alate {
namespace {

bool is_paused(const Process& process) {
  return process.flags.migration_phase >= MigrationPhase::kPaused;
}

/// As find_throttle_member, with no call for a process that has no extension.
MapThrottle::Member* find_any_throttle_member(const Process& process) {
  return process.find_extension() != nullptr ? find_throttle_member(process) : nullptr;
}

bool can_pause(const Process& process) {
  return process.flags.migration_phase == MigrationPhase::kPauseRequested &&
         !process.flags.must_exit && !process.is_in_critical_section() &&
         !process.flags.defers_migration && !process.fiber.has_tape() &&
         (!process.request || process.request->mobility != Request::Mobility::kFixed) &&
         (find_unconfirmed_sends(process) == nullptr ||
          find_unconfirmed_sends(process)->try_allow_pause());
}

Speculation& get_speculation(const Process& process) {
  return *process.find_extension()->speculation;
}

}  // namespace

Process* Worker::claim_next_process() {
  while (RunQueueNode* node = selector_.pop_process()) {
    auto& process = static_cast<Process&>(*node);
    std::unique_lock guard(process.lock);
    process.flags.is_queued = false;
    if (process.flags.is_claimed) continue;  // The node collector queues it again.
    process.flags.is_claimed = true;
    process.flags.is_ready = false;
    process.flags.wakes_on_message = false;
    // A `recv` that skips messages decides itself whether later ones are in time.
    if (!process.mailbox.has_taken() && process.mailbox.get_heap_root().is_null())
      process.take_incoming_messages(std::move(guard));
    return &process;
  }
  return nullptr;
}

void Worker::cancel_handoff() {
  if (handoff_ == nullptr) return;
  Process* source = handoff_source_;
  std::unique_lock guard(source->lock);
  // In this order, because the worker stores a new source before a new handoff.
  if (handoff_ == nullptr || handoff_source_ != source) return;
  Process* process = take_handoff();
  guard.unlock();
  requeue_process(process);
}

[[gnu::noinline]] void Worker::requeue_process(Process* claimed) {
  if (claimed == nullptr) return;
  const std::lock_guard guard(claimed->lock);
  claimed->flags.is_ready = true;
  runtime_.release_claim(*claimed);
}

RunStatus Worker::run_machine(Process& process) {
  if (process.flags.is_speculating) [[unlikely]]
    return get_speculation(process).continue_process(std::nullopt);
  const RunStatus status = machine_.run();
  if (process.flags.is_speculating) [[unlikely]]
    return get_speculation(process).continue_process(status);
  return status;
}

[[gnu::flatten]] void Worker::run_process(Process& process) {
  process_ = &process;
  SharedCell::running_pid = process.get_pid();
  wakes_on_message_ = false;
  wakes_on_timer_ = false;
  if (&process.get_account() != meter_.get_account()) switch_account();
  machine_.attach(process.fiber);
  if (!process.flags.is_started) start_process(process);
  if (process.has_interrupt.load(std::memory_order_relaxed) && !handle_interrupts(process)) return;
  if (meter_.is_under_review() && suspend_for_review(process)) return;
  if (auto* member = find_any_throttle_member(process); member && member->wait_for_memory(*this))
    return detach_process(process, false);

  may_hand_off_ = true;
  machine_.requires_purity = process.flags.requires_purity;
  RunStatus status = run_machine(process);
  if (status == RunStatus::kFinished && try_start_exit_flush(machine_, process))
    status = RunStatus::kYielded;
  may_hand_off_ = false;
  send_buffer_.close_buffer(runtime_);
  if (has_buffered_signals) runtime_.transport->flush_signals();
  if (status == RunStatus::kFinished || status == RunStatus::kFailed) {
    // Until the next service, its siblings run first, so that a parent takes their results in a
    // batch.
    if (process.find_extension() == nullptr) selector_.prefer_class(RunClass::kPreempted);
    is_reclaim_due_ = false;
    cancel_handoff();
    exit_process(*this, status == RunStatus::kFinished ? ExitKind::kReturned : ExitKind::kRaised,
                 machine_.get_result());
  } else {
    detach_process(process, status == RunStatus::kYielded);
  }
}

[[gnu::noinline, gnu::flatten]] void Worker::start_process(Process& process) {
  process.flags.is_started = true;
  if (process.owner->get_id().is_task()) meter_.record_task_start();
  Value start = kFalse;
  try {
    start = process.mailbox.unpack_taken(get_heap());
  } catch (const SchemeError&) {
    machine_.start(kFalse);
    const std::lock_guard guard(process.lock);
    return request_memory_exit(runtime_, process);
  }
  if (process.flags.is_restored) {
    import_snapshot(start);
  } else if (start.is_pair() && get_cdr(start).is_pair()) {
    machine_.set_dynamic(DynamicRegister::kParameters, get_car(get_cdr(start)));
    machine_.start(get_car(start), get_cdr(get_cdr(start)));
  } else {
    machine_.start(start);
  }
}

[[gnu::noinline]] bool Worker::handle_interrupts(Process& process) {
  const CallLimits::Scope unlimited(nullptr);
  std::unique_lock guard(process.lock);
  ProcessExtension& extension = process.get_extension();
  if (process.flags.is_speculating && (process.flags.must_exit || !extension.actions.empty() ||
                                       process.flags.migration_phase != MigrationPhase::kNone)) {
    guard.unlock();
    get_speculation(process).settle_immediately();
    guard.lock();
  }
  while (!extension.actions.empty() || can_pause(process)) {
    const std::vector<ProcessAction> actions = std::exchange(extension.actions, {});
    std::function<void(PauseStatus)> on_paused;
    if (can_pause(process)) {
      process.flags.migration_phase = MigrationPhase::kPaused;
      process.flags.has_used_transport = true;
      on_paused = std::exchange(extension.on_paused, nullptr);
    }
    guard.unlock();
    for (const ProcessAction& action : actions) {
      const UnlimitedAllocation unlimited_allocation(get_heap());  // Nothing could handle an error.
      action(&machine_);
    }
    if (on_paused && extension.unconfirmed_sends)
      extension.unconfirmed_sends->save_errors(machine_);
    if (on_paused) on_paused(PauseStatus::kPaused);
    guard.lock();
  }

  const MigrationPhase phase = process.flags.migration_phase;
  const bool is_stopped = is_paused(process);
  const bool must_exit = process.flags.must_exit;
  process.has_interrupt.store(phase != MigrationPhase::kNone, std::memory_order_relaxed);
  guard.unlock();
  if (phase == MigrationPhase::kCommitted) {
    discard_migrated_process(*this);
  } else if (is_stopped) {
    detach_process(process, false);
  } else if (must_exit) {
    exit_process(*this, extension.exit_kind, process.unpack_exit_reason(get_heap()));
  } else {
    return true;
  }
  return false;
}

[[gnu::noinline]] bool Worker::suspend_for_review(Process& process) {
  MemoryShare& share = process.get_account().get_share();
  // The review may have ended since switch_account(), often in an action of this process. Only a
  // process that is about to handle a limit error, and so to release memory, skips the next one.
  if (!process.flags.needs_collection) review_if_node_is_full(runtime_, share);
  meter_.flush_memory();
  if (!wait_for_memory_review(share, process.get_pid())) return false;
  detach_process(process, false);
  return true;
}

[[gnu::flatten, gnu::always_inline]] inline void Worker::check_quotas() {
  if (uncharged_shared_bytes > meter_.get_max_uncharged_bytes()) charge_shared_allocations(*this);
  if (process_->flags.is_speculating) [[unlikely]] {
    is_reclaim_due_ |= !get_speculation(*process_).update_unconfirmed_bytes();
  } else if (update_memory_charge() && meter_.get_memory_pressure() > 1 && !is_reclaim_due_) {
    is_reclaim_due_ = enforce_memory_quota(*this);
  }
}

// Not after a pass through the queue, in which every other process could grow as much.
[[gnu::noinline]] void Worker::reclaim_detached_process(Process& process) {
  is_reclaim_due_ = false;
  cancel_handoff();
  machine_.attach(process.fiber);
  const bool had_warning = process.flags.has_memory_warning;
  if (!handle_interrupts(process)) return;
  if (had_warning || !process.flags.has_memory_warning) return detach_process(process, true);
  // The handler of its limit error runs at once too.
  machine_.detach(process.mailbox.has_young_root(get_heap()));
  next_process_ = &process;
  unclocked_fuel_ = -machine_.get_used_fuel();
}

void Worker::detach_process(Process& process, bool is_preempted) {
  // After a limit error, the collection waits until the handler has dropped the frames.
  process.flags.is_collected = false;
  if (process.flags.needs_collection && !(is_preempted && process.flags.has_memory_warning))
      [[unlikely]] {
    process.flags.needs_collection = false;
    process.flags.is_collected = true;
    machine_.collect(CollectionKind::kMajor);
  }
  machine_.detach(process.mailbox.has_young_root(get_heap()));
  check_quotas();
  if (is_reclaim_due_) return reclaim_detached_process(process);
  if (auto* member = find_any_throttle_member(process))
    member->record_state(process.get_memory_size(), is_preempted);
  const std::lock_guard guard(process.lock);
  next_process_ = take_handoff();
  process.flags.wakes_on_message = wakes_on_message_;
  process.flags.wakes_on_timer = wakes_on_timer_;
  process.flags.was_found_idle = false;
  process.flags.is_ready |= is_preempted || (wakes_on_message_ && process.has_incoming_messages());
  // A short process that is preempted by chance must not wait behind its account's whole backlog.
  const bool is_computing = is_preempted && process.flags.was_preempted;
  process.flags.was_preempted = is_preempted;
  runtime_.release_claim(process, is_computing ? RunClass::kPreempted : RunClass::kWoken);
}

bool Worker::try_suspend_killed_process() {
  if (const std::lock_guard guard(process_->lock); !process_->flags.must_exit) return false;
  machine_.start(kFalse);
  machine_.detach(process_->mailbox.has_young_root(get_heap()));
  const std::lock_guard guard(process_->lock);
  process_->has_interrupt.store(true, std::memory_order_relaxed);
  process_->flags.is_ready = false;
  runtime_.release_claim(*process_);
  return true;
}

bool Worker::should_yield() {
  check_quotas();
  // Every writer of a cell would wait for a preempted update, so it passes one safepoint.
  if (process_->is_in_critical_section() &&
      std::exchange(extended_activation_, activation_count_) != activation_count_)
    return false;
  const Instant now = Clock::now();
  return is_preemption_due(now) || meter_.is_under_review() ||
         process_->has_interrupt.load(std::memory_order_relaxed) ||
         (machine_.is_speculating && get_speculation(*process_).is_confirmation_due(now));
}

void Worker::prepare_cached_reads() { Speculation::take_checkpoint_if_worthwhile(); }

void Worker::scan_roots(Collector& collector) {
  process_->mailbox.scan_roots(collector);
  collector.visit(rooted_value);
}

void Worker::inject_error(ErrorKind kind, std::string message, std::vector<Value> irritants) {
  cancel_request();
  process_->flags.defers_migration = false;
  const SchemeError error(kind, std::move(message), std::move(irritants));
  machine_.inject_raise(make_condition(get_heap(), error, machine_.capture_backtrace()));
}

void Worker::wake_at(Instant deadline) {
  wake_on_timer();
  if (runtime_.timers.arm_timer(*process_, deadline)) runtime_.pool.advance_poll_deadline(deadline);
}

bool Worker::update_memory_charge() {
  const int64_t growth = process_->update_charged_bytes();
  if (growth == 0) return false;
  meter_.charge_memory(process_->get_account(), growth);
  if (growth < 0 && meter_.get_memory_pressure() < 1) process_->flags.has_memory_warning = false;
  return growth > 0;
}

[[gnu::noinline]] void Worker::switch_account() {
  const Instant now = Clock::now();
  review_if_node_is_full(runtime_, process_->get_account().get_share());
  change_metered_account(&process_->get_account(), now);
  // The remainder carries over, so an account whose time slices each allocate less than the
  // threshold still crosses it in proportion to what it allocates.
  uncharged_shared_bytes %= meter_.get_max_uncharged_bytes();
  stall_reporter_.update_timer(meter_, now);
  update_allocation_limit();
}

void Worker::update_allocation_limit() {
  get_heap().set_allocation_limit(meter_.get_account()->get_memory_limit());
  get_heap().share_allocation_limit(meter_.get_account()->get_share().allocation_counter);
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
  if (cpu_time < std::chrono::seconds(1) || !status_.is_stalled()) return;
  check_call_duration(cpu_time, get_heap().get_size() + get_shared_space_usage().live_bytes);
}

size_t Worker::get_temporary_limit() {
  // A buffer that grows by doubling briefly needs twice its size.
  return process_ != nullptr ? meter_.get_account()->get_memory_limit() / 2 : SIZE_MAX;
}

}  // namespace alate
