#pragma once

#include <functional>

#include "heap/heap.h"

namespace alate {

struct Substitution {
  /// Whether the slots of `object` are searched.
  std::function<bool(Value object)> is_searched;
  /// Returns the new value of `slot`, which is in `object`. A changed value is not searched.
  std::function<Value(Value object, const Value& slot)> substitute_slot;
};

/// Returns `root` with the substituted slots. Only the objects that reach one are copied, into
/// `heap`, so the result is `root` itself if there is none. `root` must be a pointer.
Value substitute_slots(Heap& heap, Value root, const Substitution& substitution);

}  // namespace alate
