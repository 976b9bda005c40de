#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/attained_service.h"
#include "base/time.h"
#include "process/accounting/map_throttle.h"
#include "process/accounting/memory_share.h"

namespace alate {

class Process;

/// The CPU and memory that one client, one job, or one user's daemons use on this node.
/// Thread-safe. Workers add to the counters in batches, so they lag slightly.
class Account : public std::enable_shared_from_this<Account> {
 public:
  /// `is_sole_member` is false if other accounts may have the same `share`.
  explicit Account(MemorySharePtr share, bool is_sole_member = true,
                   std::shared_ptr<AttainedService::UserTotal> user_service =
                       std::make_shared<AttainedService::UserTotal>())
      : share_(std::move(share)),
        is_sole_member_(is_sole_member),
        service_(std::move(user_service)) {}

  AttainedService& get_service() { return service_; }
  ServiceRank get_rank() const { return service_.get_rank(); }
  Instant get_last_run_time() const { return last_run_time_.load(kOrder); }
  /// Call when the account has kept a worker from its safepoints. See Watchdog.
  void record_long_call(Instant now) { watched_until_.store(now + kWatchDuration, kOrder); }
  bool is_watched(Instant now) const { return now < watched_until_.load(kOrder); }
  Duration get_cpu_time() const { return Duration(cpu_time_.load(kOrder)); }
  uint64_t get_messages_sent() const { return messages_sent_.load(kOrder); }
  /// This account's part of MemoryShare::get_used_bytes.
  size_t get_memory_bytes() const {
    return is_sole_member_ ? share_->get_used_bytes()
                           : std::max<int64_t>(memory_bytes_.load(kOrder), 0);
  }

  MemoryShare& get_share() const { return *share_; }
  size_t get_memory_limit() const { return share_->get_limit(); }
  double get_memory_pressure() const { return share_->get_pressure(); }

  void charge_cpu(Duration elapsed, Instant now) {
    service_.add_time(elapsed);
    last_run_time_.store(now, kOrder);
    cpu_time_.fetch_add(elapsed.count(), kOrder);
  }
  void charge_memory(int64_t byte_count) {
    if (!is_sole_member_) memory_bytes_.fetch_add(byte_count, kOrder);
    share_->charge_memory(byte_count);
  }
  void count_messages(uint64_t count) { messages_sent_.fetch_add(count, kOrder); }

  std::shared_ptr<MapThrottle> obtain_map_throttle(uint32_t task_depth) {
    const std::lock_guard guard(throttle_mutex_);
    std::shared_ptr<MapThrottle> throttle = map_throttles_[task_depth].lock();
    if (!throttle) map_throttles_[task_depth] = throttle = std::make_shared<MapThrottle>();
    return throttle;
  }

  /// The record of the process that was last killed or inspected; possibly reused since.
  std::atomic<const Process*> interrupted_process = nullptr;
  /// How many of its owners have a process.
  std::atomic<size_t> live_owner_count = 0;

 private:
  static constexpr Duration kWatchDuration = std::chrono::seconds(10);
  static constexpr std::memory_order kOrder = std::memory_order_relaxed;

  const MemorySharePtr share_;
  const bool is_sole_member_;
  AttainedService service_;
  std::atomic<int64_t> cpu_time_ = 0;
  std::atomic<Instant> last_run_time_ = Instant();
  std::atomic<Instant> watched_until_ = Instant();
  std::atomic<int64_t> memory_bytes_ = 0;
  std::atomic<uint64_t> messages_sent_ = 0;
  std::mutex throttle_mutex_;
  std::map<uint32_t, std::weak_ptr<MapThrottle>> map_throttles_;
};

}  // namespace alate
