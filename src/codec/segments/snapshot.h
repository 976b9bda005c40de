#pragma once

#include <atomic>
#include <span>

#include "bytecode/closure.h"
#include "heap/heap.h"

// An environment that reaches no mutable or node-bound data is sent as a pointer to a cached frozen
// copy, its snapshot. The snapshot slot of a private environment holds one of:
//
//   #f                  It has never been sent.
//   epoch               It must be copied.
//   (epoch . snapshot)  For code with no free variables, `snapshot` is a closure over the frozen
//                       environment, which stands for every closure of this environment.
//
// An entry is valid only while its epoch is current.

namespace alate {

inline std::atomic<int64_t> snapshot_epoch = 0;

inline Value get_snapshot_epoch() {
  return Value::from_fixnum(snapshot_epoch.load(std::memory_order_relaxed));
}

/// Call whenever a slot of `environment` is replaced after it may have been sent.
inline void invalidate_snapshots(EnvironmentRef environment) {
  if (!environment.load_slot(EnvironmentRef::kSnapshotSlot).is_false()) ++snapshot_epoch;
}

/// Brings the entries of the private `environments`, and of those that they name, up to `epoch`.
void refresh_snapshots(Heap& heap, std::span<const Value> environments, Value epoch);

}  // namespace alate
