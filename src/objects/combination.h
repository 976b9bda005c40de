#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "heap/heap.h"

namespace alate {

/// The `(op ... cell ...)` of an atomic assignment, without the other operands.
struct Combination {
  enum class Operator : uint8_t { kAdd, kSubtract, kMultiply, kMin, kMax, kCons };

  /// The operator for the built-in procedure `name`, if it has one.
  static std::optional<Operator> find_operator(std::string_view name);

  Value encode() const { return Value::from_fixnum(position << 8 | static_cast<size_t>(op)); }
  /// `encoded` may also be in a pair with the version that the cell must have. If the cell has
  /// another, OperationKind::kCombine returns #f.
  static Combination decode(Value encoded) {
    if (encoded.is_pair()) encoded = get_car(encoded);
    return {static_cast<Operator>(encoded.get_fixnum()),
            static_cast<size_t>(encoded.get_fixnum() >> 8)};
  }

  /// Applies the operator to `operands` with `content` inserted at `position`. Throws SchemeError.
  Value evaluate(Heap& heap, Value content, std::span<const Value> operands) const;

  Operator op;
  size_t position;
};

}  // namespace alate
