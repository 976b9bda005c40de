// A large task holds over 256 KiB. The throttle applies while large tasks keep every worker busy
// and have taken a fifth of the share that was free, or have taken half of it. A large task waits
// only while every worker is busy.

#include "process/accounting/map_throttle.h"

#include <bit>

#include "process/workers/worker.h"

namespace alate {
namespace {

constexpr size_t kMinLargeTaskBytes = 256 << 10;
/// Below this, no tasks hold a quarter of the free memory.
constexpr double kMinPressure = 0.2;
constexpr std::chrono::seconds kMaxWait{10};
/// More than one, so that the waiters soon all run once the large tasks have ended.
constexpr size_t kWakeCount = 2;

/// Usually takes no lock, because a worker runs many tasks of one map in a row. A throttle's
/// members keep its account alive, so the address cannot have been reused.
std::shared_ptr<MapThrottle> obtain_throttle(const Owner& owner) {
  thread_local std::pair<const Account*, uint32_t> last_key;
  thread_local std::weak_ptr<MapThrottle> last_throttle;
  const std::pair<const Account*, uint32_t> key(&owner.get_account(), owner.get_id().task_depth);
  std::shared_ptr<MapThrottle> throttle =
      std::exchange(last_key, key) == key ? last_throttle.lock() : nullptr;
  if (!throttle) last_throttle = throttle = owner.get_account().obtain_map_throttle(key.second);
  return throttle;
}

}  // namespace

bool MapThrottle::Member::wait_for_memory(Worker& worker) {
  is_waiting_ = false;
  Process& process = worker.get_process();
  const MemoryShare& share = process.get_account().get_share();
  if (share.get_expected_pressure() < kMinPressure || is_in_critical_section()) return false;
  // The sender may be a larger task that awaits a reply.
  if (large_bytes_ != 0 && (process.has_incoming_messages() || process.mailbox.has_taken()))
    return false;
  MapThrottle& throttle = *throttle_;
  const size_t used_bytes = share.get_used_bytes() + share.unconfirmed_bytes;
  const size_t free_bytes = share.get_limit() - std::min(share.get_limit(), used_bytes);
  const size_t worker_count = worker.get_runtime().pool.get_slots().size();
  const Instant now = Clock::now();

  const std::lock_guard guard(throttle.mutex_);
  const size_t size_class = std::bit_width(large_bytes_);
  const Totals larger = throttle.sum_totals(size_class + 1);
  const bool has_other_work =
      larger.runnable_count >= worker_count && larger.byte_count > free_bytes / 4;
  // This wait may leave workers idle, so it applies only to small tasks.
  const bool is_memory_short =
      large_bytes_ == 0 && larger.task_count >= 2 * worker_count && larger.byte_count > free_bytes;
  if ((!has_other_work && !is_memory_short) || now >= throttle.deadline_) return false;
  throttle.deadline_ = std::min(throttle.deadline_, now + kMaxWait);
  update_totals(large_bytes_, /*is_runnable=*/false);
  throttle.waiting_pids_.emplace(size_class, get_current_pid());
  throttle.has_waiters_ = is_waiting_ = true;
  worker.wake_at(throttle.deadline_);
  return true;
}

void MapThrottle::Member::record_state(size_t byte_count, bool is_runnable) {
  if (is_waiting_) return;
  MapThrottle& throttle = *throttle_;
  const size_t large_bytes = byte_count >= kMinLargeTaskBytes ? byte_count : 0;
  if (large_bytes != 0 || large_bytes_ != 0) {
    const std::lock_guard guard(throttle.mutex_);
    if (large_bytes == 0) throttle.deadline_ = Instant::max();
    update_totals(large_bytes, is_runnable);
  }
  if (!is_large_and_runnable_ && throttle.has_waiters_) throttle.wake_waiters();
}

void MapThrottle::Member::record_exit() {
  is_waiting_ = false;
  record_state(0, false);
}

void MapThrottle::Member::update_totals(size_t large_bytes, bool is_runnable) {
  if (large_bytes_ != 0) {
    Totals& totals = throttle_->totals_by_size_class_[std::bit_width(large_bytes_)];
    --totals.task_count;
    totals.runnable_count -= size_t{is_large_and_runnable_};
    totals.byte_count -= large_bytes_;
  }
  large_bytes_ = large_bytes;
  is_large_and_runnable_ = large_bytes != 0 && is_runnable;
  if (large_bytes == 0) return;
  Totals& totals = throttle_->totals_by_size_class_[std::bit_width(large_bytes)];
  ++totals.task_count;
  totals.runnable_count += size_t{is_runnable};
  totals.byte_count += large_bytes;
}

MapThrottle::Totals MapThrottle::sum_totals(size_t min_size_class) const {
  Totals sum;
  for (const auto& [size_class, totals] : totals_by_size_class_) {
    if (size_class < min_size_class) continue;
    sum.task_count += totals.task_count;
    sum.runnable_count += totals.runnable_count;
    sum.byte_count += totals.byte_count;
  }
  return sum;
}

void MapThrottle::wake_waiters() {
  for (size_t count = 0; count < kWakeCount;) {
    std::unique_lock guard(mutex_);
    has_waiters_ = !waiting_pids_.empty();
    if (waiting_pids_.empty()) return;
    const Value pid = waiting_pids_.extract(waiting_pids_.begin()).mapped();
    guard.unlock();
    if (get_scheduler().has_process(pid)) ++count;
    get_scheduler().wake_process(pid);
  }
}

MapThrottle::Member& join_map_throttle(Worker& worker) {
  Owner& owner = *worker.get_process().owner;
  if (!owner.throttle_member) {
    owner.throttle_member.emplace(obtain_throttle(owner));
    add_exit_handler(
        [retained = owner.shared_from_this()] { retained->throttle_member->record_exit(); });
  }
  return *owner.throttle_member;
}

MapThrottle::Member* find_throttle_member(const Process& process) {
  // Of the processes of a task, only the first has an attachment.
  const ProcessExtension* extension = process.find_extension();
  if (extension == nullptr || !extension->attachment) return nullptr;
  auto& member = process.owner->throttle_member;
  return member ? &*member : nullptr;
}

}  // namespace alate
