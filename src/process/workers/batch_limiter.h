#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/time.h"

namespace alate {

/// Keeps batch work off some of a node's workers while other accounts run interactive tasks. The
/// network and those tasks then find a free core; see journal/job-latency.md. Thread-safe.
///
/// The workers that began batch work most recently may continue. Another may begin once one of
/// those has had a whole turn, so every run queue makes progress.
class BatchLimiter {
 public:
  static constexpr std::chrono::milliseconds kReservationDuration{500};
  static constexpr std::chrono::milliseconds kTurnDuration{40};

  explicit BatchLimiter(size_t worker_count)
      : start_times_(worker_count),
        max_batch_worker_count_(worker_count - count_reserved_workers(worker_count)) {}

  /// `account` is only compared.
  void record_interactive_task(const void* account, Instant now) {
    if (interactive_account_ == account && now + kReservationDuration / 2 < reservation_end_.load())
      return;
    interactive_account_ = account;
    reservation_end_ = now + kReservationDuration;
  }

  /// Whether worker `index` may begin or continue batch work of `account`.
  bool admit_worker(size_t index, const void* account, Instant now) {
    const Instant start_time = start_times_[index];
    const bool is_running = start_time != Instant();
    if (now < reservation_end_.load() && account != interactive_account_ &&
        count_later_starts(is_running ? start_time : now - kTurnDuration) >=
            max_batch_worker_count_) {
      release_worker(index);
      return false;
    }
    if (!is_running) start_times_[index] = now;
    return true;
  }

  void release_worker(size_t index) {
    if (start_times_[index].load() != Instant()) start_times_[index] = Instant();
  }

 private:
  static size_t count_reserved_workers(size_t worker_count) {
    return std::min(std::max<size_t>(worker_count / 8, 2), worker_count / 2);
  }
  size_t count_later_starts(Instant time) const {
    return std::ranges::count_if(start_times_,
                                 [&](Instant start_time) { return start_time > time; });
  }

  std::vector<std::atomic<Instant>> start_times_;  // Zero for a worker without batch work.
  const size_t max_batch_worker_count_;
  std::atomic<const void*> interactive_account_ = nullptr;
  std::atomic<Instant> reservation_end_ = Instant();
};

}  // namespace alate
