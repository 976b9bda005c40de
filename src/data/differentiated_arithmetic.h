#pragma once

#include "data/arithmetic.h"
#include "heap/differentiated.h"

// The derivative rules of data/arithmetic.h, which applies them itself.

namespace alate {

/// Returns the value of a differentiated float, and any other `value` unchanged.
inline Value remove_derivative(Heap& heap, Value value) {
  return is_differentiated_float(value)
             ? heap.make_float(get_differentiated_float(value).number.value)
             : value;
}

/// Throws a type error unless `number` is a number or a differentiated float.
inline TapeNumber convert_to_tape_number(Value number) {
  return is_differentiated_float(number) ? get_differentiated_float(number).number
                                         : TapeNumber{convert_to_double(number)};
}

inline bool needs_derivative(const Heap& heap, Value left, Value right) {
  return heap.registers.tape != nullptr &&
         (is_differentiated_float(left) || is_differentiated_float(right));
}

/// As check_number, but also accepts a differentiated float.
inline void check_operand(Value value) {
  if (!is_differentiated_float(value)) check_number(value);
}

// Each requires needs_derivative.
Value add_differentiated(Heap& heap, Value left, Value right);
Value subtract_differentiated(Heap& heap, Value left, Value right);
Value multiply_differentiated(Heap& heap, Value left, Value right);
Value divide_differentiated(Heap& heap, Value left, Value right);
Value negate_differentiated(Heap& heap, Value number);
/// `select` is select_minimum or select_maximum.
Value select_differentiated(Heap& heap, Value (*select)(Heap&, Value, Value), Value left,
                            Value right);

/// Whether `root` is differentiated, or reaches such a value through pairs, vectors and records.
bool contains_differentiated(Value root);

[[noreturn]] void throw_differentiated_comparison_error();
[[noreturn]] void throw_differentiated_hash_error();

}  // namespace alate
