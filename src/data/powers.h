#pragma once

#include <utility>

#include "data/arithmetic.h"

// Powers, roots and logarithms. There are no complex numbers: a float outside a function's real
// domain gives NaN. Errors are as in data/arithmetic.h.

namespace alate {

/// Exact if `base` is exact and `exponent` is an exact integer.
Value compute_power(Heap& heap, Value base, Value exponent);

/// Exact if `number` is the square of an exact number. Throws for a negative exact number.
Value compute_square_root(Heap& heap, Value number);

/// Returns the root, rounded down, and the remainder of a non-negative exact integer.
std::pair<Value, Value> compute_integer_square_root(Heap& heap, Value integer);

/// The natural logarithm, also of exact numbers beyond the range of a double.
double compute_logarithm(Value number);

/// The angle of the point (`x`, `y`), also for exact numbers outside the range of a double.
double compute_angle(Heap& heap, Value y, Value x);

}  // namespace alate
