#pragma once

#include "process/runtime.h"

// A long mailbox slows its senders while the receiver is draining it. If it fills the receiver's
// share of memory anyway, it is *full*.
//
// Invariants:
// 1. No message is discarded.
// 2. A sender that enlarges a full mailbox is told so, and its node then holds back the further
//    messages of its payer; see FullMailboxTable.
// 3. A full mailbox raises its share's limit, so what was in transit does not end the receiver.

namespace alate {

/// A smaller mailbox needs no flow control.
inline constexpr size_t kMinBacklogBytes = 64 << 10;

/// An exit reason of at most this size is never replaced by `memory-limit`.
inline constexpr size_t kMaxSmallReasonBytes = 1 << 10;

/// check_backlog for a long mailbox.
std::optional<SignalKind> sample_backlog(Process& receiver, Value sender, size_t message_bytes);

/// Called under the lock of `receiver`, after `sender` has added to the `previous_bytes` of its
/// incoming messages. Returns the flow control signal that is due to `sender`, if any.
inline std::optional<SignalKind> check_backlog(Process& receiver, Value sender,
                                               size_t previous_bytes) {
  const Mailbox& mailbox = receiver.mailbox;
  if (previous_bytes + mailbox.get_examined_bytes() <= kMinBacklogBytes &&
      !receiver.flags.has_shared_backlog)
    return std::nullopt;
  return sample_backlog(receiver, sender, mailbox.get_incoming_bytes() - previous_bytes);
}

/// Called under the lock of `receiver`. Returns the answer to kQueryMailbox.
SignalKind query_mailbox(Runtime& runtime, Process& receiver);

/// Called under the lock of `receiver`, before a message with Signal::has_blobs is added.
void track_shared_backlog(Process& receiver);

/// Called under the lock of `receiver`, with the node collector's measurement.
void update_shared_backlog(Process& receiver, std::unique_ptr<SharedBacklog> backlog);

/// Applies kMailboxReady, kMailboxFull or kMailboxFlooded, whose target may have exited.
void apply_mailbox_state(Runtime& runtime, const Signal& signal);

/// Called under the lock of `receiver`. Returns false if `reason` is large, and the mailbox is
/// about to exhaust the share of `receiver`. If `payer` is not null, its share decides instead.
bool has_room_for_exit_reason(const Process& receiver, const Message& reason,
                              const MemoryShare* payer);

/// Applies kThrottle, kStopFlood or kMailboxFlooded to the locked process `sender`.
void apply_flow_signal(Runtime& runtime, Process& sender, const Signal& signal);

/// For a running process with Process::is_throttled. Returns whether it must suspend before it
/// sends.
bool wait_for_throttle(Worker& worker);

/// For a `message` whose target the FullMailboxTable may contain. Returns whether the running
/// process must suspend before it sends.
bool wait_for_mailbox(Worker& worker, const Signal& message);

}  // namespace alate
