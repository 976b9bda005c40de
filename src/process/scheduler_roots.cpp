// The scheduler's services for the node collector.

#include "process/messaging/flow_control.h"
#include "process/speculation/speculation.h"
#include "process/workers/watchdog.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

constexpr std::chrono::microseconds kRetryInterval{100};
/// The visit alternately works and sleeps for this long. Otherwise the OS would let it keep a
/// worker's core for several milliseconds.
constexpr std::chrono::microseconds kStepDuration{400};
constexpr size_t kProcessesPerClockRead = 64;

void visit_locked_state(const Process& process, const Scheduler::RootVisitor& visitor) {
  if (process.request && process.request->answer) {
    const Answer& answer = *process.request->answer;
    if (answer.message) visitor.visit_message(*answer.message);
    visitor.visit_value(answer.failed_node);
  }
  const ProcessExtension* extension = process.find_extension();
  if (extension != nullptr && extension->exit_reason)
    visitor.visit_message(*extension->exit_reason);
  process.watches.visit_watches(
      [&](Value, const Watch& watch) { visitor.visit_value(watch.peer); });
}

/// Takes the claim on a process, from its worker if it is running. Returns false if it has exited.
bool claim_process(Process& process, std::unique_lock<SpinLock>& guard) {
  const Value pid = process.get_pid();
  if (!pid.is_pid()) return false;
  if (!std::exchange(process.flags.is_claimed, true)) return true;
  process.flags.is_claim_requested = true;
  process.has_interrupt.store(true, std::memory_order_relaxed);
  while (process.get_pid() == pid && process.flags.is_claim_requested) {
    guard.unlock();
    std::this_thread::sleep_for(kRetryInterval);
    guard.lock();
  }
  // The record may hold the same pid again after two migrations.
  if (process.get_pid() != pid || !process.flags.is_claim_granted) return false;
  process.flags.is_claim_granted = false;
  return true;
}

}  // namespace

void Scheduler::visit_roots(const RootVisitor& visitor) {
  size_t visit_count = 0;
  Instant step_end = Clock::now() + kStepDuration;
  for (Process& process : runtime_->processes.get_records()) {
    if (!process.get_pid().is_pid()) continue;
    if (++visit_count % kProcessesPerClockRead == 0 && Clock::now() >= step_end) {
      std::this_thread::sleep_for(kStepDuration);
      step_end = Clock::now() + kStepDuration;
    }
    std::unique_lock guard(process.lock);
    if (!claim_process(process, guard)) continue;
    const PayerId payer = process.get_account().get_share().get_payer();
    visitor.begin_process(payer);
    visit_locked_state(process, visitor);
    const Message* newest = process.mailbox.get_newest_incoming();
    guard.unlock();
    Mailbox::visit_messages(newest, visitor.visit_message);
    process.mailbox.visit_taken(visitor.visit_message);
    if (process.flags.is_speculating) process.find_extension()->speculation->visit_roots(visitor);
    const bool needs_collection =
        visitor.visit_fiber(process.fiber, process.mailbox.get_heap_root()) &&
        !process.flags.is_collected;
    process.flags.needs_collection |= needs_collection;
    visitor.end_process(payer, process.get_pid());
    auto backlog = SharedBacklog::measure_mailbox(process.mailbox, newest, payer);
    guard.lock();
    update_shared_backlog(process, std::move(backlog));
    process.flags.is_ready |= needs_collection;
    runtime_->release_claim(process);
  }
  runtime_->processes.release_free_memory();
}

void Scheduler::await_safepoints() {
  if (!runtime_->watchdog) return;
  const std::span<Worker* const> workers = runtime_->workers.get_workers();
  for (Worker* worker : workers) {
    WorkerStatus& status = worker->get_status();
    if (!WorkerStatus::is_sleeping(status.state)) runtime_->pool.request_safepoint(status);
  }
  for (Worker* worker : workers) {
    const WorkerStatus& status = worker->get_status();
    while (status.is_safepoint_requested && status.state != WorkerStatus::State::kStopped) {
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
  runtime_->watchdog->await_safepoint();
}

}  // namespace alate
