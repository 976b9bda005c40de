#pragma once

#include <vector>

#include "process/process.h"

namespace alate {

/// The one wake-up timer of each process. Thread-safe.
///
/// A timer is not cancelled when its wait ends: it stays armed, and its expiry re-executes
/// whichever builtin is then suspended, which arms it again if it has a deadline. A loop around
/// `(recv ... (after ...))` therefore takes this lock once per timeout, not once per message.
class TimerService {
 public:
  /// Ensures a wake-up by `deadline`. Returns whether get_next_deadline became earlier.
  /// This and cancel_timer need the claim on `process`.
  bool arm_timer(Process& process, Instant deadline);
  void cancel_timer(Process& process);
  /// Whether arm_timer would have no effect. Needs the claim.
  static bool is_armed_by(const Process& process, Instant deadline);

  /// Disarms a bounded number of expired timers, and returns the pids to wake.
  std::vector<Value> take_expired(Instant now);
  /// No later than the earliest expiry.
  Instant get_next_deadline() const { return next_deadline_.load(); }

 private:
  std::atomic<Instant> next_deadline_ = Instant::max();
  alignas(64) SpinLock lock_;
  TimerWheel wheel_;
};

}  // namespace alate
