#pragma once

#include "builtins/data/array_operations.h"
#include "data/numeric_vector_types.h"

// Helpers for vectors whose elements are numeric vectors.

namespace alate {

/// Returns the vector of `make_element(0)` to `make_element(length - 1)`, which may allocate.
VectorRef tabulate_vector(Heap& heap, size_t length, auto&& make_element) {
  const auto vector = make_filled_array<VectorRef>(heap, length, kFalse);
  for (size_t index = 0; index < length; ++index)
    heap.store_slot(vector, index, make_element(index));
  return vector;
}

}  // namespace alate
