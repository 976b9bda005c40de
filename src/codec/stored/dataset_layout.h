#pragma once

#include <string_view>

#include "heap/heap.h"

// The hash of a segment is its identity in the cluster, so a dataset must have the same segment
// after a put as after a load from its file.

namespace alate {

/// Returns a read-only copy of `value` in the segment that decode_stored_value would create for the
/// dataset `name`. Throws as freeze_value does.
Value freeze_in_stored_layout(Heap& heap, Value value, std::string_view name);

}  // namespace alate
