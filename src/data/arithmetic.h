#pragma once

#include <cmath>
#include <compare>
#include <optional>

#include "heap/heap.h"
#include "value/error.h"

// The numeric tower. Numbers are canonical: a bignum does not fit a fixnum, and a ratio is in
// lowest terms with a denominator above 1. A function throws a type error for an operand of the
// wrong type, and a limit error for an exact result of more than kMaxIntegerBits.

namespace alate {

/// Bounds the time of one operation, which cannot be cancelled. About 5 million digits.
inline constexpr size_t kMaxIntegerBits = size_t{1} << 24;
/// A greatest common divisor, which every ratio needs, costs tens of multiplications.
inline constexpr size_t kMaxGcdBits = size_t{1} << 21;

inline bool is_bignum(Value value) { return has_type(value, ObjectType::kBignum); }
inline bool is_ratio(Value value) { return has_type(value, ObjectType::kRatio); }
inline bool is_exact_integer(Value value) { return value.is_fixnum() || is_bignum(value); }
inline bool is_exact_number(Value value) { return is_exact_integer(value) || is_ratio(value); }
inline bool is_number(Value value) { return is_exact_number(value) || is_float(value); }
inline void check_number(Value value) {
  if (!is_number(value)) throw_type_error("a number", value);
}

/// Also true for a float with no fraction.
bool is_integer(Value value);

Value make_integer(Heap& heap, int64_t number);
Value make_unsigned_integer(Heap& heap, uint64_t number);
/// Each returns nothing unless `value` is an exact integer in the range of the result.
std::optional<int64_t> convert_to_int64(Value value);
std::optional<uint64_t> convert_to_uint64(Value value);

/// `number` must be exact.
inline Value get_numerator(Value number) {
  return is_ratio(number) ? load_slot(number, 0) : number;
}
inline Value get_denominator(Value number) {
  return is_ratio(number) ? load_slot(number, 1) : Value::from_fixnum(1);
}

double convert_object_to_double(Value number);
/// Returns the nearest double.
inline double convert_to_double(Value number) {
  if (number.is_immediate_float()) return number.get_immediate_float();
  return number.is_fixnum() ? static_cast<double>(number.get_fixnum())
                            : convert_object_to_double(number);
}
/// As convert_to_double, but throws a type error unless the result is in [0, 1].
double convert_to_probability(Value number);

/// Whether `number` is exact, and overflows or underflows as a double.
inline bool exceeds_double_range(Value number) {
  return (is_bignum(number) || is_ratio(number)) &&
         !std::isnormal(convert_object_to_double(number));
}

/// Throws for an infinity or NaN.
Value convert_to_exact(Heap& heap, Value number);

/// The result is a float if either operand is.
Value add_numbers(Heap& heap, Value left, Value right);
Value subtract_numbers(Heap& heap, Value left, Value right);
Value multiply_numbers(Heap& heap, Value left, Value right);
/// Throws if `right` is the exact zero.
Value divide_numbers(Heap& heap, Value left, Value right);
Value negate_number(Heap& heap, Value number);
/// NaN if either operand is NaN, and `left` on a tie.
Value select_minimum(Heap& heap, Value left, Value right);
Value select_maximum(Heap& heap, Value left, Value right);

/// Compares without rounding, also between exact numbers and floats. NaN is unordered.
std::partial_ordering compare_numbers(Value left, Value right);
inline bool is_zero(Value number) { return std::is_eq(compare_numbers(number, Value{})); }
inline bool is_negative(Value number) { return std::is_lt(compare_numbers(number, Value{})); }
inline bool is_positive(Value number) { return std::is_gt(compare_numbers(number, Value{})); }

[[noreturn]] void throw_division_by_zero();

}  // namespace alate
