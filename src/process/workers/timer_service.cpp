#include "process/workers/timer_service.h"

#include <mutex>

namespace alate {
namespace {

constexpr Duration kTick = std::chrono::nanoseconds(1 << 16);
constexpr size_t kMaxExpiredCount = 512;

uint64_t get_expiry_tick(Instant deadline) { return deadline.time_since_epoch() / kTick + 1; }

Instant convert_to_instant(uint64_t tick) {
  return tick == TimerWheel::kNever ? Instant::max() : Instant(static_cast<int64_t>(tick) * kTick);
}

}  // namespace

bool TimerService::is_armed_by(const Process& process, Instant deadline) {
  return process.is_timer_armed.load(std::memory_order_relaxed) &&
         process.expiry_tick <= get_expiry_tick(deadline);
}

bool TimerService::arm_timer(Process& process, Instant deadline) {
  if (is_armed_by(process, deadline)) return false;
  const uint64_t tick = get_expiry_tick(deadline);
  process.flags.has_used_timer = true;
  const std::lock_guard guard(lock_);
  TimerWheel::remove_timer(process);
  wheel_.insert_timer(process, tick);
  process.is_timer_armed.store(true, std::memory_order_relaxed);
  if (convert_to_instant(tick) >= get_next_deadline()) return false;
  next_deadline_ = convert_to_instant(tick);
  return true;
}

void TimerService::cancel_timer(Process& process) {
  if (!process.flags.has_used_timer) return;
  const std::lock_guard guard(lock_);
  TimerWheel::remove_timer(process);
  process.is_timer_armed.store(false, std::memory_order_relaxed);
}

std::vector<Value> TimerService::take_expired(Instant now) {
  std::vector<Value> pids;
  const std::lock_guard guard(lock_);
  while (pids.size() < kMaxExpiredCount) {
    auto* process = static_cast<Process*>(wheel_.pop_expired(now.time_since_epoch() / kTick));
    if (process == nullptr) break;
    process->is_timer_armed.store(false, std::memory_order_relaxed);
    pids.push_back(process->get_pid());
  }
  next_deadline_ = convert_to_instant(wheel_.get_next_tick());
  return pids;
}

}  // namespace alate
