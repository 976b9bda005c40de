#include "process/accounting/usage_meter.h"

#include <utility>

#include "base/resource_usage.h"
#include "objects/shared_cell.h"

namespace alate {
namespace {

/// This much CPU time between two flushes makes an account watched.
constexpr std::chrono::microseconds kLongCallDuration{1500};

}  // namespace

void UsageMeter::switch_account(Account* account, bool has_run_out, Instant now) {
  flush_usage(now);
  if (has_run_out && !has_started_task_) {
    refund_budget_.refund_run(account_->get_service(), run_cpu_time_, now);
  }
  run_cpu_time_ = {};
  has_started_task_ = false;
  account_ = account != nullptr ? account->shared_from_this() : nullptr;
  current_payer = account_ ? account_->get_share().get_payer() : kNoPayer;
  SharedCell::is_daemon_running = account_ && !account_->get_share().is_of_client();
  if (account_) flush_memory();
}

void UsageMeter::flush_usage(Instant now) {
  const Duration elapsed = now - std::exchange(last_flush_, now);
  if (!account_) return;
  const Duration cpu_time = exclude_preempted_time(elapsed);
  account_->charge_cpu(cpu_time, now);
  run_cpu_time_ += cpu_time;
  if (cpu_time >= kLongCallDuration) account_->record_long_call(now);
  account_->count_messages(get_message_count() - flushed_message_count_);
  flushed_message_count_ = get_message_count();
  flush_memory();
}

void UsageMeter::synchronize_clock() { estimated_thread_time_ = get_thread_cpu_time(); }

// A worker flushes about every 100 us, so a much longer interval is a long builtin or a preemption
// by the OS. Only then is the thread's CPU clock worth its system call.
Duration UsageMeter::exclude_preempted_time(Duration elapsed) {
  if (elapsed < std::chrono::microseconds(500)) {
    estimated_thread_time_ += elapsed;
    return elapsed;
  }
  const Duration thread_time = get_thread_cpu_time();
  return std::clamp(thread_time - std::exchange(estimated_thread_time_, thread_time),
                    Duration::zero(), elapsed);
}

void UsageMeter::flush_memory() {
  if (pending_bytes_ != 0) account_->charge_memory(std::exchange(pending_bytes_, 0));
  memory_pressure_ = account_->get_memory_pressure();
  max_uncharged_bytes_ = std::min(account_->get_memory_limit() / 16 + 1, kMaxUnchargedSharedBytes);
  is_under_review_ = account_->get_share().is_under_review.load(std::memory_order_relaxed);
}

}  // namespace alate
