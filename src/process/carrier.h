#pragma once

#include "heap/heap.h"

// A *carrier* pairs a value with the encoded reads that it depends on; see node/carried_reads.h.

namespace alate {

/// `reads` is a bytevector.
Value make_carrier(Heap& heap, Value reads, Value value);
bool is_carrier(Value value);
Value get_carried_reads(Value carrier);
Value get_carried_value(Value carrier);

/// Returns `value` itself unless it is a carrier.
inline Value remove_carrier(Value value) {
  return is_carrier(value) ? get_carried_value(value) : value;
}

}  // namespace alate
