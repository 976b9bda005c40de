#pragma once

#include <functional>
#include <vector>

#include "process/scheduler.h"

/// The scheduler's half of migration. Every function is thread-safe.
///
/// Source: pause_process, snapshot_process, then remove_migrated_process (commit) or resume_process
/// (abort). Destination: restore_process on commit, then resume_process.
namespace alate {

class MemoryShare;

enum class PauseStatus : uint8_t {
  kPaused,
  kNoProcess,
  kAlreadyPaused,
  kNotMigratable,  ///< See Process::can_migrate.
};

/// Stops running the process once it has no request that must finish on this node. It still accepts
/// signals; a kill takes effect after it resumes. `on_done` runs on this thread or on a worker.
/// A process that migrates itself must wait for a request from begin_signal_request.
void pause_process(Value pid, std::function<void(PauseStatus)> on_done);

/// While `is_deferred`, a pause of the running process waits, because it is between builtin calls
/// that share state on this node.
void set_migration_deferred(bool is_deferred);

struct ProcessSnapshot {
  OwnerId owner;
  /// The stack, examined messages, timers, links and monitors as one graph in the running heap,
  /// for the codec's migration mode.
  Value state;
  /// The part of `state` that restore_process reads, which is usually small.
  Value summary;
  /// The unexamined parts of the mailbox, oldest first.
  std::vector<const Message*> taken_messages;
  std::vector<const Message*> incoming_messages;
  const Message* answer = nullptr;  ///< Of its request.
  const Message* exit_reason = nullptr;
  /// See encode_paid_watches. They are not in `state`, which counts toward its owner's share.
  Bytes paid_watches;
  size_t memory_size = 0;   ///< Its private memory, with garbage.
  size_t overlay_size = 0;  ///< The size of the segment that its SegmentOverlay covers.
};

/// Decoded copies of the parts of a ProcessSnapshot.
struct RestoredState {
  MessagePtr state;
  MessagePtr summary;  ///< If null, `state` is not deferred and is read instead.
  std::vector<MessagePtr> taken_messages;
  std::vector<MessagePtr> incoming_messages;
  MessagePtr answer;
  MessagePtr exit_reason;
  ByteView paid_watches;
};

/// Calls `on_snapshot` on a worker with the state of a paused or snapshotted process, which is
/// valid only during that call. From just before it, deliver_signal returns kRetry for the process
/// and local senders go through the transport.
void snapshot_process(Value pid, std::function<void(const ProcessSnapshot&)> on_snapshot);

/// Lets a paused, snapshotted or restored process run and accept signals.
void resume_process(Value pid);

/// Discards a snapshotted process without signals. Its registered names stay.
void remove_migrated_process(Value pid);
/// Removes the names of a process that migrated away and has since exited.
void unregister_names(Value pid);

/// Whether `byte_count` can move into `share` without getting one of its processes killed.
bool has_room_for_arrival(const MemoryShare& share, size_t byte_count);

/// Creates a paused process, which accepts signals at once. Throws DecodeError if `restored` is
/// malformed.
void restore_process(Value pid, const OwnerId& owner, RestoredState restored);

/// For the worker that first attaches a restored process.
void import_snapshot(Value state);

/// The links and monitors of a process, as the signals that would create them: kLink, kMonitor or
/// kCall with `sender` = `pid` for its own, and kMonitor with `target` = `pid` for its watchers.
/// The `target` of a node monitor is the node's name.
std::vector<Signal> list_watches(Value pid);
/// Whether `pid` has a link to the pid `key`, or a monitor or request with the ref `key`.
bool has_watch(Value pid, Value key);

/// While false, local senders to `pid` go through RemoteTransport::send_signal, so that they cannot
/// overtake their earlier signals on the old route. It is false after restore_process.
void set_direct_delivery(Value pid, bool is_enabled);

}  // namespace alate
