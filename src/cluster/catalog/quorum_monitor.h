#pragma once

#include <memory>

#include "base/first_call.h"
#include "cluster/catalog/catalog.h"
#include "cluster/channel/endpoint.h"
#include "cluster/failure.h"

namespace alate {

/// Bounds the time that an operation of several steps takes to fail without a quorum. The timeouts
/// of its steps would add up, and a fixed deadline would also end a long upload.
///
/// 1. A guarded operation ends within kTimeout of its start, or of this node's loss of the quorum
///    if that is later. A stall of this node restarts that period.
/// 2. It is never ended while the catalog answers this node.
class QuorumMonitor {
 public:
  /// Longer than kCatalogTimeout, because the failure of a step tells more about the outcome.
  static constexpr Duration kTimeout = kCatalogTimeout + std::chrono::milliseconds(400);

  QuorumMonitor(Endpoint& endpoint, Catalog& catalog) : endpoint_(endpoint), catalog_(catalog) {}

  /// Returns the callback for the operation's result. If the timeout comes first, `on_done` gets a
  /// Failure of `kind` instead. `action` completes "cannot ...".
  template <typename Result>
  std::function<void(Result)> guard_operation(FailureKind kind, std::string action,
                                              std::function<void(Result)> on_done) {
    const auto timer = std::make_shared<TimerId>();
    auto finish =
        accept_first_call<Result>([this, timer, on_done = std::move(on_done)](Result result) {
          endpoint_.cancel_timer(*timer);
          on_done(std::move(result));
        });
    schedule_check(timer, endpoint_.get_now(), [this, kind, action = std::move(action), finish] {
      finish(Failure{kind, "cannot " + action + ": the catalog has no quorum or is unreachable" +
                               catalog_.describe_outage()});
    });
    return finish;
  }

  /// For a guarded operation: whether the catalog has been silent for much of kTimeout.
  bool is_quorum_overdue(Instant start_time) const;
  /// For a guarded operation: whether to repeat an idempotent commit that began at `start_time`
  /// and whose outcome is unknown, as after the failure of this node's catalog host.
  bool should_repeat_commit(Instant start_time, size_t attempt_count) const {
    constexpr size_t kMaxAttemptCount = 3;
    return attempt_count < kMaxAttemptCount && !is_quorum_overdue(start_time);
  }

 private:
  void schedule_check(const std::shared_ptr<TimerId>& timer, Instant start_time,
                      std::function<void()> on_timeout);
  void probe_quorum();

  Endpoint& endpoint_;
  Catalog& catalog_;
  Instant next_probe_time_;
  Instant confirmation_time_;  // When the latest successful probe was sent.
};

}  // namespace alate
