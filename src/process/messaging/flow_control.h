#pragma once

#include "process/runtime.h"

// A long mailbox slows its senders while the receiver is draining it. If it fills the receiver's
// share of memory anyway, the sender is stopped, so that the receiver is not killed for it.

namespace alate {

/// A smaller mailbox needs no flow control.
inline constexpr size_t kMinBacklogBytes = 64 << 10;

/// check_backlog for a long mailbox.
std::optional<SignalKind> sample_backlog(Process& receiver, Value sender, size_t message_bytes);

/// Called under the lock of `receiver`, after `sender` has added to the `previous_bytes` of its
/// incoming messages. Returns the kThrottle or kStopFlood that is due to `sender`, if any.
inline std::optional<SignalKind> check_backlog(Process& receiver, Value sender,
                                               size_t previous_bytes) {
  const Mailbox& mailbox = receiver.mailbox;
  if (previous_bytes + mailbox.get_examined_bytes() <= kMinBacklogBytes) return std::nullopt;
  return sample_backlog(receiver, sender, mailbox.get_incoming_bytes() - previous_bytes);
}

/// Called under the lock of `target` for a new link or monitor. Returns whether its links and
/// monitors take half of its share, so that kStopFlood is due to the sender.
bool check_watch_flood(Runtime& runtime, Process& target);

/// Applies one of those signals to the locked process `sender`.
void apply_flow_signal(Runtime& runtime, Process& sender, const Signal& signal);

/// For a running process with Process::is_throttled. Returns whether it must suspend before it
/// sends.
bool wait_for_throttle(Worker& worker);

}  // namespace alate
