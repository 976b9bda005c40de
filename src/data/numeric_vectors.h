#pragma once

#include <limits>

#include "data/arithmetic.h"
#include "value/error.h"

// The homogeneous numeric vectors of SRFI 4. A u8vector is a bytevector.

namespace alate {

using S8VectorRef = ArrayRef<ObjectType::kS8Vector, int8_t>;
using U16VectorRef = ArrayRef<ObjectType::kU16Vector, uint16_t>;
using S16VectorRef = ArrayRef<ObjectType::kS16Vector, int16_t>;
using U32VectorRef = ArrayRef<ObjectType::kU32Vector, uint32_t>;
using S32VectorRef = ArrayRef<ObjectType::kS32Vector, int32_t>;
using U64VectorRef = ArrayRef<ObjectType::kU64Vector, uint64_t>;
using S64VectorRef = ArrayRef<ObjectType::kS64Vector, int64_t>;
using F32VectorRef = ArrayRef<ObjectType::kF32Vector, float>;

/// X(tag, view), where the tag is as in `#u8(...)`.
#define ALATE_NUMERIC_VECTOR_TYPES(X) \
  X("u8", BytevectorRef)              \
  X("s8", S8VectorRef)                \
  X("u16", U16VectorRef)              \
  X("s16", S16VectorRef)              \
  X("u32", U32VectorRef)              \
  X("s32", S32VectorRef)              \
  X("u64", U64VectorRef)              \
  X("s64", S64VectorRef)              \
  X("f32", F32VectorRef)              \
  X("f64", F64VectorRef)

[[noreturn]] void throw_element_range_error(int64_t minimum, uint64_t maximum, Value actual);

/// Converts an element of a vector, string or numeric vector to a Value.
template <typename Element>
Value box_element(Heap& heap, Element element) {
  if constexpr (std::same_as<Element, Value>) {
    return element;
  } else if constexpr (std::same_as<Element, char32_t>) {
    return Value::from_character(element);
  } else if constexpr (std::floating_point<Element>) {
    return heap.make_float(element);
  } else if constexpr (std::same_as<Element, uint64_t>) {
    return make_unsigned_integer(heap, element);
  } else if constexpr (std::same_as<Element, int64_t>) {
    return make_integer(heap, element);
  } else {
    return Value::from_fixnum(element);
  }
}

/// The inverse of box_element. Throws a type error if `value` does not fit.
template <typename Element>
Element unbox_element(Value value) {
  using Limits = std::numeric_limits<Element>;
  if constexpr (std::same_as<Element, Value>) {
    return value;
  } else if constexpr (std::same_as<Element, char32_t>) {
    if (!value.is_character()) throw_type_error("a character", value);
    return value.get_character();
  } else if constexpr (std::floating_point<Element>) {
    return static_cast<Element>(convert_to_double(value));
  } else if constexpr (std::same_as<Element, uint64_t>) {
    if (const auto integer = convert_to_uint64(value)) return *integer;
    throw_element_range_error(0, Limits::max(), value);
  } else {
    const auto integer = value.is_fixnum() ? value.get_fixnum() : convert_to_int64(value);
    if (integer && std::in_range<Element>(*integer)) return static_cast<Element>(*integer);
    throw_element_range_error(Limits::min(), Limits::max(), value);
  }
}

/// Returns the numeric vector `#tag(elements...)`, or nothing for an unknown `tag`. Throws a type
/// error if an element does not fit.
std::optional<Value> make_numeric_vector(Heap& heap, std::string_view tag,
                                         std::span<const Value> elements);

}  // namespace alate
