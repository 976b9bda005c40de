#pragma once

#include "heap/heap.h"

namespace alate {

/// Returns a value that is `equal?` to an earlier result for `value` only if nothing that `value`
/// reaches has been modified since, other than the state of node-bound values. It does not depend
/// on the node, but changes when a part moves into a segment.
///
/// It takes time linear in the private part of `value`. So it moves a large part into a
/// copy-on-write segment, where a write changes every pointer, and may throw CollectionRequest.
Value compute_mutation_fingerprint(Heap& heap, Value value);

/// Whether `fingerprint` differs from the present one of `value` only because private parts have
/// moved into segments, as when a cell is shared. Takes time linear in those parts.
bool matches_moved_value(Heap& heap, Value value, Value fingerprint);

}  // namespace alate
