#pragma once

#include "heap/heap.h"

namespace alate {

/// `left` and `right` must be objects.
bool are_objects_eqv(Value left, Value right);

inline bool is_eqv(Value left, Value right) {
  return left == right || (left.is_object() && right.is_object() && are_objects_eqv(left, right));
}

/// `equal?`: compares the possibly infinite unfoldings of two graphs, without recursion and in
/// nearly linear time. Records, hash tables (in any order) and closures are compared structurally,
/// and node-bound values by identity.
bool is_equal(Value left, Value right);

/// Also charges fuel for the work.
bool is_equal(Heap& heap, Value left, Value right);

/// Maps the elements of a float vector that are `eqv?` to equal bits.
inline constexpr auto kGetCanonicalBits = [](double number) {
  return std::bit_cast<uint64_t>(canonicalize_nan(number));
};

/// Returns the result of `visit` on `object` as an f32vector or f64vector, or else `fallback`.
template <typename Result>
Result visit_float_vector(Value object, Result fallback, const auto& visit) {
  using F32Elements = ArrayRef<ObjectType::kF32Vector, float>;
  if (F64VectorRef::matches(object)) return visit(F64VectorRef(object));
  return F32Elements::matches(object) ? visit(F32Elements(object)) : fallback;
}

/// True for the objects on which `equal?` is `eq?`: symbols, record types and node-bound values.
inline bool is_compared_by_identity(Header header) {
  const ObjectType type = header.get_type();
  return header.is_node_object() || is_private_bound_type(type) || type == ObjectType::kEphemeron;
}

}  // namespace alate
