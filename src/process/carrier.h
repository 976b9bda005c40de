#pragma once

#include "heap/heap.h"

// A *carrier* pairs a value with the encoded reads that it depends on (node/race_checks), and
// with the sender's views (builtins/sharing/view_transfer.h).

namespace alate {

/// `reads` is a bytevector.
Value make_carrier(Heap& heap, Value reads, Value value);
bool is_carrier(Value value);
Value get_carried_reads(Value carrier);
Value get_carried_value(Value carrier);

/// Returns a carrier with the list `views`, and with the value and any reads of `message`.
Value add_carried_views(Heap& heap, Value message, Value views);
Value get_carried_views(Value carrier);

/// Returns `value` itself unless it is a carrier.
inline Value remove_carrier(Value value) {
  return is_carrier(value) ? get_carried_value(value) : value;
}

}  // namespace alate
