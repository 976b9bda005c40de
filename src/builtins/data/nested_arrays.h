#pragma once

#include "builtins/data/array_operations.h"

// Helpers for vectors whose elements are numeric vectors.

namespace alate {

/// Returns the vector of `make_element(0)` to `make_element(length - 1)`, which may allocate.
VectorRef tabulate_vector(Heap& heap, size_t length, auto&& make_element) {
  const auto vector = make_filled_array<VectorRef>(heap, length, kFalse);
  for (size_t index = 0; index < length; ++index)
    heap.store_slot(vector, index, make_element(index));
  return vector;
}

/// Calls `test.operator()<Array>()` for each numeric vector type, until it returns true.
bool find_numeric_vector_type(auto&& test) {
#define ALATE_TEST_TYPE(tag, Array) \
  if (test.template operator()<Array>()) return true;
  ALATE_NUMERIC_VECTOR_TYPES(ALATE_TEST_TYPE)
#undef ALATE_TEST_TYPE
  return false;
}

/// Calls `visit` with the span of the elements of `value`. Returns false for any other value than a
/// numeric vector.
bool visit_numeric_vector(Value value, auto&& visit) {
  return find_numeric_vector_type([&]<typename Array>() {
    if (Array::matches(value)) visit(Array(value).get_elements());
    return Array::matches(value);
  });
}

}  // namespace alate
