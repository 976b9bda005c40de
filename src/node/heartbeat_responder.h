#pragma once

#include <future>
#include <thread>

#include "net/transport.h"

namespace alate {

/// A thread that answers heartbeats with stall notices while the node does not poll its transport,
/// so that peers do not report a slow node as down. See journal/stalls-after-a-pause.md.
///
/// Invariants:
/// 1. It takes no lock but those of the transport, and does no work for the protocols.
/// 2. It stops answering after `max_stall_duration` without a poll, so a deadlock is reported.
class HeartbeatResponder {
 public:
  /// `transport` must outlive the responder.
  explicit HeartbeatResponder(Transport& transport,
                              Duration max_stall_duration = std::chrono::seconds(30));
  ~HeartbeatResponder() { stop_request_.set_value(); }

 private:
  void run_until_stopped(const std::future<void>& stop_signal);
  void answer_frame(const ReceivedFrame& frame);

  Transport& transport_;
  const Duration max_stall_duration_;
  Duration stall_duration_{};
  std::promise<void> stop_request_;
  std::jthread thread_;
};

}  // namespace alate
