#pragma once

#include "data/arithmetic.h"

// Rounding, integer division and bitwise operations. Errors are as in data/arithmetic.h.

namespace alate {

enum class Rounding : uint8_t { kFloor, kCeiling, kTruncate, kNearestEven };

/// Preserves exactness.
Value round_number(Heap& heap, Value number, Rounding rounding);

/// These also accept floats with no fraction, and then return a float.
bool is_odd(Value integer);
Value compute_truncated_quotient(Heap& heap, Value dividend, Value divisor);
Value compute_truncated_remainder(Heap& heap, Value dividend, Value divisor);
Value compute_floored_quotient(Heap& heap, Value dividend, Value divisor);
Value compute_floored_remainder(Heap& heap, Value dividend, Value divisor);
Value compute_gcd(Heap& heap, Value left, Value right);
Value compute_lcm(Heap& heap, Value left, Value right);

/// These treat exact integers as two's complement numbers of unlimited width.
Value compute_bitwise_and(Heap& heap, Value left, Value right);
Value compute_bitwise_or(Heap& heap, Value left, Value right);
Value compute_bitwise_xor(Heap& heap, Value left, Value right);
Value complement_bits(Heap& heap, Value integer);
/// Shifts left for a positive `count`.
Value shift_bits(Heap& heap, Value integer, int64_t count);
/// For a negative `integer`, both measure its complement.
size_t count_one_bits(Heap& heap, Value integer);
size_t count_significant_bits(Heap& heap, Value integer);

}  // namespace alate
