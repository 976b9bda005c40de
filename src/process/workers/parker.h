#pragma once

#include <condition_variable>
#include <mutex>

#include "process/workers/event_poller.h"

namespace alate {

/// Blocks one thread until it is interrupted or a timeout passes. An idle worker that does not poll
/// the network waits in one.
class Parker final : public EventPoller {
 public:
  void poll_events(Duration timeout) override;
  void interrupt_poll() override;
  void flush_output() override {}

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_interrupted_ = false;
};

}  // namespace alate
