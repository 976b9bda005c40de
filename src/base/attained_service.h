#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <memory>

#include "base/time.h"

// The scheduling policy. See journal/scheduling-policy.md.
//
// 1. An account's *service* is the CPU time that it has received, which decays with
//    kServiceHalfLife. A user's service is the sum over its accounts.
// 2. A worker runs the user with the least service, and of that user the account with the least.
// 3. Service is cluster-wide: a relay raises it to the sum that the executors of a map report, and
//    each frame of tasks raises it to that on the server that sends the frame.
// 4. An account that runs out of work without having started a task is refunded; see RefundBudget.

namespace alate {

inline constexpr Seconds kServiceHalfLife{1};
/// An account with more service on one node or in the cluster is *batch work*.
inline constexpr std::chrono::milliseconds kMaxInteractiveLocalService{400};
inline constexpr std::chrono::milliseconds kMaxInteractiveService{1500};

/// An account's position in the order of scheduling. The default follows every account.
struct ServiceRank {
  /// Whether this has received more than `margin` less.
  bool precedes(const ServiceRank& other, Duration margin = {}) const {
    return user == other.user ? account_service < other.account_service - margin
                              : user_service < other.user_service - margin;
  }
  bool has_account() const { return user != nullptr; }

  const void* user = nullptr;  ///< Only for comparison.
  Duration user_service = Duration::max();
  Duration account_service = Duration::max();
  const void* account = nullptr;  ///< Only for comparison.
  bool is_interactive = false;
};

/// The service of one account, as far as this node knows it. Thread-safe.
class AttainedService {
 public:
  /// The sum over the accounts of one user, in units of Duration.
  using UserTotal = std::atomic<int64_t>;

  explicit AttainedService(std::shared_ptr<UserTotal> user_total)
      : user_total_(std::move(user_total)) {}
  ~AttainedService() { change_time(-get_time()); }

  Duration get_time() const { return Duration(time_.load(kOrder)); }
  /// The part of get_time() that the account has received on this node.
  Duration get_local_time() const { return Duration(local_time_.load(kOrder)); }
  bool is_interactive() const {
    return get_local_time() <= kMaxInteractiveLocalService && get_time() <= kMaxInteractiveService;
  }
  ServiceRank get_rank() const {
    return {user_total_.get(), Duration(user_total_->load(kOrder)), get_time(), this,
            is_interactive()};
  }

  void add_time(Duration time) {
    local_time_.fetch_add(time.count(), kOrder);
    change_time(time);
  }
  /// Subtracts as much of `time` as the account has received, and returns that.
  Duration refund_time(Duration time) {
    time = std::min(time, get_time());
    local_time_.fetch_sub(std::min(time, get_local_time()).count(), kOrder);
    change_time(-time);
    return time;
  }
  void inherit_time(Duration time) { change_time(std::max(time - get_time(), Duration::zero())); }
  void decay_time(double retained_fraction) {
    local_time_.fetch_add(std::llround(get_local_time().count() * (retained_fraction - 1)), kOrder);
    change_time(std::chrono::duration_cast<Duration>(get_time() * (retained_fraction - 1)));
  }

 private:
  static constexpr std::memory_order kOrder = std::memory_order_relaxed;

  void change_time(Duration change) {
    time_.fetch_add(change.count(), kOrder);
    user_total_->fetch_add(change.count(), kOrder);
  }

  const std::shared_ptr<UserTotal> user_total_;
  std::atomic<int64_t> local_time_ = 0;
  std::atomic<int64_t> time_ = 0;
};

/// One worker's refunds. A feed or a server keeps up with its messages, so each is a new request
/// that has received no service. Refunds take at most half of the worker's time, so that an account
/// cannot monopolize the worker by blocking briefly. Not thread-safe.
class RefundBudget {
 public:
  /// Call when the worker has run out of an account's processes after running them for `cpu_time`.
  /// The refund is twice that, which also cancels the runs that another account has interrupted.
  void refund_run(AttainedService& service, Duration cpu_time, Instant now) {
    balance_ = std::min(balance_ + (now - last_refund_) / 2, kMaxBalance);
    last_refund_ = now;
    balance_ -= service.refund_time(std::min(2 * cpu_time, balance_));
  }

 private:
  static constexpr Duration kMaxBalance = std::chrono::milliseconds(20);

  Duration balance_{};
  Instant last_refund_;
};

}  // namespace alate
