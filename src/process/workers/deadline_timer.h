#pragma once

#include "base/time.h"

namespace alate {

/// A kernel timer whose descriptor becomes readable at a deadline. Moving the deadline costs a
/// system call, but does not wake the thread that waits for it. Thread-safe.
class DeadlineTimer {
 public:
  /// Throws std::system_error.
  DeadlineTimer();
  DeadlineTimer(const DeadlineTimer&) = delete;
  DeadlineTimer& operator=(const DeadlineTimer&) = delete;
  ~DeadlineTimer();

  int get_descriptor() const { return descriptor_; }
  /// Instant::max() disarms the timer.
  void set_deadline(Instant deadline) const;
  /// Makes the descriptor unreadable until the next deadline.
  void clear_expiry() const;

 private:
  int descriptor_;
};

}  // namespace alate
