#pragma once

#include <atomic>
#include <csignal>

namespace alate {

/// While one exists, SIGINT is recorded and interrupts a blocking read, and does not end the OS
/// process. Instances may nest.
class InterruptHandler {
 public:
  InterruptHandler() {
    is_pending_ = false;
    struct sigaction action = {};
    action.sa_handler = [](int) { is_pending_ = true; };
    sigaction(SIGINT, &action, &previous_action_);
  }
  InterruptHandler(const InterruptHandler&) = delete;
  InterruptHandler& operator=(const InterruptHandler&) = delete;
  ~InterruptHandler() { sigaction(SIGINT, &previous_action_, nullptr); }

  /// Returns whether SIGINT has arrived since the last call.
  bool take_interrupt() const { return is_pending_.exchange(false); }

 private:
  static inline std::atomic<bool> is_pending_ = false;

  struct sigaction previous_action_ = {};
};

}  // namespace alate
