#pragma once

#include "heap/heap.h"

namespace alate {

/// Returns a value for refresh_mutation_fingerprint. It remains valid when the process migrates.
///
/// It takes time linear in the private part of `value`. So it moves a large part into a
/// copy-on-write segment, where a write changes every pointer, and may throw CollectionRequest.
Value compute_mutation_fingerprint(Heap& heap, Value value);

/// Returns the present fingerprint of `value` if nothing that it reaches has been modified since
/// `fingerprint` was computed, other than the state of node-bound values, and otherwise #f. A large
/// part that has left its copy-on-write segment counts as modified if it was too costly to hash.
Value refresh_mutation_fingerprint(Heap& heap, Value value, Value fingerprint);

/// Returns the objects that `fingerprint` counts by identity. One stands for its whole segment.
std::vector<Value> list_fingerprint_objects(Value fingerprint);

/// Returns the environments that `fingerprint` counts by identity, and such objects that may
/// reach a stub.
std::vector<Value> list_fingerprint_environments(Value fingerprint);

}  // namespace alate
