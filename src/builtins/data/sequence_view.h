#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "builtins/data/array_operations.h"

namespace alate {

enum class Container : uint8_t { kList, kVector, kF64Vector };

/// Resizing it does not initialize the elements, given boost::container::default_init.
template <typename Element>
using ScratchArray = boost::container::small_vector<Element, 64>;

/// A proper list, a vector or an f64vector.
struct SequenceView {
  static constexpr size_t kInvalidLength = SIZE_MAX;

  /// The view is invalid for any other `sequence`, and for one with over `max_length` elements.
  [[gnu::always_inline]] static SequenceView create(Value sequence, size_t max_length) {
    Container container = Container::kList;
    size_t length = 0;
    if (VectorRef::matches(sequence)) {
      container = Container::kVector;
      length = VectorRef(sequence).get_length();
    } else if (F64VectorRef::matches(sequence)) {
      container = Container::kF64Vector;
      length = F64VectorRef(sequence).get_length();
    } else {
      Value rest = sequence;
      for (; rest.is_pair() && length < max_length; rest = get_cdr(rest)) ++length;
      if (!rest.is_null()) length = kInvalidLength;
    }
    return {sequence, length <= max_length ? length : kInvalidLength, container};
  }

  bool is_valid() const { return length != kInvalidLength; }

  /// Calls `visit` on each element of a list or vector, until it returns false. Returns whether it
  /// never did.
  [[gnu::always_inline]] bool visit_elements(auto visit) const {
    if (container == Container::kVector) {
      for (const Value element : VectorRef(value).get_slots()) {
        if (!visit(element)) return false;
      }
      return true;
    }
    for (Value pair = value; pair.is_pair(); pair = get_cdr(pair)) {
      if (!visit(get_car(pair))) return false;
    }
    return true;
  }

  /// Stores the elements in `numbers`, and returns how many were fixnums. Returns nothing if one is
  /// neither a float nor a fixnum.
  [[gnu::always_inline]] std::optional<size_t> copy_numbers(double* numbers) const {
    if (container == Container::kF64Vector) {
      std::ranges::copy(F64VectorRef(value).get_elements(), numbers);
      return 0;
    }
    size_t fixnum_count = 0;
    const bool is_complete = visit_elements([&](Value element) {
      if (element.is_immediate_float()) [[likely]] {
        *numbers++ = element.get_immediate_float();
      } else if (element.is_fixnum()) {
        *numbers++ = static_cast<double>(element.get_fixnum());
        ++fixnum_count;
      } else if (is_float(element)) {
        *numbers++ = get_float(element);
      } else {
        return false;
      }
      return true;
    });
    return is_complete ? std::optional(fixnum_count) : std::nullopt;
  }

  Value value;
  size_t length;
  Container container;
};

/// Returns the list or vector of `get_element(0)` to `get_element(length - 1)`, which must not
/// throw.
Value tabulate_sequence(Heap& heap, Container container, size_t length, auto get_element) {
  if (container == Container::kList) return tabulate_list(heap, length, get_element);
  return build_array<VectorRef>(heap, length, [&](Value* elements) {
    for (size_t index = 0; index < length; ++index) elements[index] = get_element(index);
  });
}

/// Returns a sequence of the `length` floats at `numbers`, which are `stride` apart.
inline Value make_float_sequence(Heap& heap, Container container, const double* numbers,
                                 size_t length, size_t stride = 1) {
  if (container == Container::kF64Vector) {
    return build_array<F64VectorRef>(heap, length, [&](double* elements) {
      for (size_t index = 0; index < length; ++index) elements[index] = numbers[index * stride];
    });
  }
  // Boxing a float never throws.
  return tabulate_sequence(heap, container, length,
                           [&](size_t index) { return heap.make_float(numbers[index * stride]); });
}

}  // namespace alate
