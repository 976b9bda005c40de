#pragma once

#include "data/numeric_vectors.h"

// Dispatch over the types of numeric vectors.

namespace alate {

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

inline bool is_numeric_vector(Value value) {
  return visit_numeric_vector(value, [](auto) {});
}

}  // namespace alate
