#pragma once

#include "base/time.h"

namespace alate {

/// The node's network loop, which workers drive so that a message needs no thread switch.
///
/// One idle worker blocks in poll_events. Busy workers call it with a zero timeout between
/// processes, and a watchdog thread calls it when every worker is stalled. No process is running on
/// the calling thread, and the watchdog thread has no Machine.
class EventPoller {
 public:
  virtual ~EventPoller() = default;

  /// Handles ready events and due protocol timers, waiting at most `timeout` for the first, and
  /// flushes the output that they caused. Called by one thread at a time.
  virtual void poll_events(Duration timeout) = 0;

  /// Makes the current call of poll_events return, or else the next one. Called by any thread.
  virtual void interrupt_poll() = 0;

  /// Writes buffered output. Each worker calls it when it runs out of processes, possibly while
  /// another thread is blocked in poll_events. Must be cheap when nothing is buffered.
  virtual void flush_output() = 0;
  /// As flush_output, for a busy worker. It waits for no other thread, and may keep output for a
  /// batch.
  virtual void offer_output() {}
  /// Delivers the received messages that are left for the calling worker. Must be cheap if there
  /// are none.
  virtual void deliver_input() {}
  /// Whether messages arrive so fast that an idle worker should spin instead of sleeping.
  virtual bool is_input_imminent(Instant /*now*/) const { return false; }
};

}  // namespace alate
