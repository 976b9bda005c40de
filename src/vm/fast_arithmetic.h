#pragma once

#include "heap/heap.h"

// The fixnum and float cases of the arithmetic instructions. Each function returns kSignal for any
// other case, which the built-in procedure then handles.

namespace alate {

/// Converts both operands to doubles if one is a float and the other is a float or a nonzero fixnum
/// that a double represents exactly. An exact zero has rules of its own.
[[gnu::always_inline]] inline bool convert_to_doubles(Value left, Value right, double& left_number,
                                                      double& right_number) {
  const auto is_convertible = [](Value value) {
    constexpr uint64_t kBound = uint64_t{1} << 54;
    return value.is_fixnum() && value != Value{} && value.get_bits() + kBound <= 2 * kBound;
  };
  left_number = left.get_immediate_float();
  right_number = right.get_immediate_float();
  if (left.is_immediate_float()) [[likely]] {
    if (right.is_immediate_float()) [[likely]]
      return true;
    right_number = static_cast<double>(right.get_fixnum());
    return is_convertible(right);
  }
  left_number = static_cast<double>(left.get_fixnum());
  return right.is_immediate_float() && is_convertible(left);
}

template <typename Operation>
[[gnu::always_inline]] inline Value combine_floats(Heap& heap, Value left, Value right,
                                                   Operation operation) {
  double left_number;
  double right_number;
  if (!convert_to_doubles(left, right, left_number, right_number)) [[unlikely]]
    return kSignal;
  return heap.make_float(operation(left_number, right_number));
}

inline int64_t get_signed_bits(Value value) { return static_cast<int64_t>(value.get_bits()); }

[[gnu::always_inline]] inline Value try_add(Heap& heap, Value left, Value right) {
  if (!are_fixnums(left, right)) return combine_floats(heap, left, right, std::plus());
  int64_t bits;
  if (__builtin_add_overflow(get_signed_bits(left), get_signed_bits(right), &bits)) return kSignal;
  return Value::from_bits(bits);
}

[[gnu::always_inline]] inline Value try_subtract(Heap& heap, Value left, Value right) {
  if (!are_fixnums(left, right)) return combine_floats(heap, left, right, std::minus());
  int64_t bits;
  if (__builtin_sub_overflow(get_signed_bits(left), get_signed_bits(right), &bits)) return kSignal;
  return Value::from_bits(bits);
}

[[gnu::always_inline]] inline Value try_multiply(Heap& heap, Value left, Value right) {
  if (!are_fixnums(left, right)) return combine_floats(heap, left, right, std::multiplies());
  int64_t bits;
  if (__builtin_mul_overflow(get_signed_bits(left), right.get_fixnum(), &bits)) return kSignal;
  return Value::from_bits(bits);
}

template <typename Operation>
[[gnu::always_inline]] inline Value try_divide_fixnums(Value left, Value right,
                                                       Operation operation) {
  if (!are_fixnums(left, right) || right.get_fixnum() <= 0) [[unlikely]]
    return kSignal;
  return Value::from_fixnum(operation(left.get_fixnum(), right.get_fixnum()));
}

inline int64_t compute_modulo(int64_t dividend, int64_t positive_divisor) {
  const int64_t remainder = dividend % positive_divisor;
  return remainder < 0 ? remainder + positive_divisor : remainder;
}

template <typename Comparison>
[[gnu::always_inline]] inline Value try_compare(Value left, Value right, Comparison compare) {
  if (are_fixnums(left, right)) {
    return Value::from_boolean(compare(get_signed_bits(left), get_signed_bits(right)));
  }
  double left_number;
  double right_number;
  if (!convert_to_doubles(left, right, left_number, right_number)) [[unlikely]]
    return kSignal;
  return Value::from_boolean(compare(left_number, right_number));
}

}  // namespace alate
