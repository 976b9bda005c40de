#pragma once

#include "heap/heap.h"

namespace alate {

/// Returns a small value that is `equal?` to an earlier result for `value` only if nothing that
/// `value` reaches has been modified since, other than the state of node-bound values. It may also
/// differ without a modification, as after a migration.
///
/// It takes time linear in the private part of `value`. So it moves a large part into a
/// copy-on-write segment, where a write changes every pointer, and may throw CollectionRequest.
Value compute_mutation_fingerprint(Heap& heap, Value value);

}  // namespace alate
