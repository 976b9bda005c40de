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

/// True for the objects on which `equal?` is `eq?`: symbols, record types and node-bound values.
inline bool is_compared_by_identity(Header header) {
  const ObjectType type = header.get_type();
  return header.is_node_object() || is_private_bound_type(type) || type == ObjectType::kEphemeron;
}

}  // namespace alate
