#pragma once

#include <atomic>
#include <span>

#include "bytecode/closure.h"
#include "codec/wire/code_blob.h"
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

/// The shared object that a send substitutes for the private closure or environment `object`, or
/// #f.
inline Value find_snapshot(Value object, Value epoch) {
  Value environment = object;
  if (object.is_closure()) {
    const ClosureRef closure(object);
    if (closure.get_free_count() != 0) return kFalse;
    environment = closure.get_environment();
    if (environment.is_false()) return get_shared_closure(closure.get_code());
  }
  const Value entry = load_slot(environment, EnvironmentRef::kSnapshotSlot);
  if (!entry.is_pair() || get_car(entry) != epoch) return kFalse;
  const Value snapshot = get_cdr(entry);
  return snapshot.is_closure() && !object.is_closure() ? ClosureRef(snapshot).get_environment()
                                                       : snapshot;
}

/// Brings the entries of the private `environments`, and of those that they name, up to `epoch`.
void refresh_snapshots(Heap& heap, std::span<const Value> environments, Value epoch);

}  // namespace alate
