#pragma once

#include "process/runtime.h"

// The target's end of a `link` or `monitor` is charged to the watcher's share on the target's node.
//
// Invariants:
// 1. Such ends take at most half of a share. A further one is refused, and so exists at neither
//    end. If the target is in another share, the `exit` message of a link counts like the link,
//    until the target has examined it.
// 2. After a refusal, the watcher exits or gets a limit error. One error covers every link and
//    monitor that the watcher has made before it is raised, and none that it makes afterwards.

namespace alate {

/// Applies the kLink or kMonitor `signal` to the locked `target`, or else returns the refusal.
std::optional<Signal> admit_watch(Process& target, const Signal& signal);

inline bool is_watch_refusal(const Signal& signal) {
  return signal.failure == SignalFailure::kMemoryLimit &&
         (signal.kind == SignalKind::kUnlink || signal.kind == SignalKind::kDown);
}

/// Called under the lock of `watcher`. Returns false if `refusal` names none of its watches.
bool apply_watch_refusal(Runtime& runtime, Process& watcher, const Signal& refusal);

/// The watches of the locked `target` that have a payer, for its migration.
Bytes encode_paid_watches(const Process& target);
/// Appends those watches and their keys to `watches`. Returns their payers, which the caller must
/// keep until it has added them. Throws DecodeError.
std::vector<MemorySharePtr> decode_paid_watches(ByteView bytes,
                                                std::vector<std::pair<Value, Watch>>& watches);

/// Refuses the watches that do not fit on the node to which the claimed `target` has migrated.
void refuse_excess_watches(Runtime& runtime, Process& target);

/// Removes, in the background, the monitors for which `client` pays. Its processes have been
/// killed, but those on a node that has crashed withdraw nothing.
void remove_client_monitors(Runtime& runtime, NodeId client);

}  // namespace alate
