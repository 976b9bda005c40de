#pragma once

#include "process/runtime.h"

// A long mailbox slows its senders while the receiver is working it off. If it fills the receiver's
// share of memory anyway, the sender is stopped, so that the receiver is not killed for it.

namespace alate {

/// A smaller mailbox needs no flow control.
inline constexpr size_t kMinBacklogBytes = 64 << 10;

/// Called under the lock of `receiver`, after it got a message of `message_bytes` from `sender`.
/// Returns the kThrottle or kStopFlood that is due to `sender`, if any.
std::optional<SignalKind> check_backlog(Process& receiver, Value sender, size_t message_bytes);

/// Applies one of those signals to the locked process `sender`.
void apply_flow_signal(Runtime& runtime, Process& sender, SignalKind kind);

/// For a running process with Process::is_throttled. Returns whether it must suspend before it
/// sends.
bool wait_for_throttle(Worker& worker);

}  // namespace alate
