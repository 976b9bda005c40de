#pragma once

#include <cstring>

#include "data/errors.h"
#include "data/lists.h"
#include "data/numeric_vectors.h"
#include "vm/invoke_builtin.h"

// The built-in procedures that vectors, strings and numeric vectors have in common. `Array` is
// VectorRef or an ArrayRef.

namespace alate {

using OptionalIndex = std::optional<size_t>;

inline std::span<const Value> get_array_elements(VectorRef vector) { return vector.get_slots(); }
template <ObjectType kType, typename T>
std::span<const T> get_array_elements(ArrayRef<kType, T> array) {
  return array.get_elements();
}

template <typename Array>
using ElementOf = typename decltype(get_array_elements(std::declval<Array>()))::value_type;

/// The elements in [`start`, `end`), which default to the whole array.
template <typename Array>
std::span<const ElementOf<Array>> select_range(Array array, OptionalIndex start,
                                               OptionalIndex end) {
  const size_t length = array.get_length();
  const size_t first = start.value_or(0);
  const size_t last = end.value_or(length);
  if (first > last || last > length) {
    throw_error("range [{}, {}) is not within [0, {}]", size_t{first}, size_t{last},
                size_t{length});
  }
  return get_array_elements(array).subspan(first, last - first);
}

/// Allocates an array and calls `initialize` with a pointer to its `length` elements.
template <typename Array>
Array build_array(Heap& heap, size_t length, auto&& initialize) {
  constexpr size_t kUnit = std::same_as<Array, VectorRef> ? 1 : sizeof(ElementOf<Array>);
  // A vectorized inner loop starts at element 1, and is a quarter faster if all of its arrays have
  // a cache line boundary there. The collector never reads the skipped words.
  constexpr size_t kMinAlignedLength = 96;
  if (sizeof(ElementOf<Array>) == sizeof(Value) && length >= kMinAlignedLength) {
    const auto second_element = reinterpret_cast<uintptr_t>(heap.registers.top + 2);
    heap.allocate_words(-second_element % 64 / sizeof(Value));
  }
  const Value array =
      heap.allocate_object(Array::kType, std::min(length, Header::kMaxLength) * kUnit);
  heap.charge_fuel(length / 4);
  initialize(reinterpret_cast<ElementOf<Array>*>(array.get_address() + 1));
  return Array(array);
}

/// Unlike std::fill_n, this is vectorized at -O2.
template <typename Element>
void fill_elements(Element* elements, size_t count, Element fill) {
  constexpr size_t kGroupSize = 64 / sizeof(Element);
  for (; count >= kGroupSize; count -= kGroupSize, elements += kGroupSize) {
#pragma GCC unroll 64
    for (size_t index = 0; index < kGroupSize; ++index) elements[index] = fill;
  }
  std::fill_n(elements, count, fill);
}

template <typename Array>
Array make_filled_array(Heap& heap, size_t length, std::optional<Value> fill) {
  using Element = ElementOf<Array>;
  constexpr Value kDefault = std::same_as<Array, StringRef> ? Value::from_character(' ') : Value{};
  const Element element = unbox_element<Element>(fill.value_or(kDefault));
  return build_array<Array>(heap, length,
                            [&](Element* data) { fill_elements(data, length, element); });
}

template <typename Array>
Array make_array_of_arguments(Heap& heap, RestArguments elements) {
  return build_array<Array>(heap, elements.size(), [&](ElementOf<Array>* data) {
    for (const Value element : elements) *data++ = unbox_element<ElementOf<Array>>(element);
  });
}

template <typename Array>
size_t get_array_length(Array array) {
  return array.get_length();
}

inline void check_index(int64_t index, size_t length) {
  if (static_cast<size_t>(index) >= length) throw_index_error(index, length);
}

template <typename Array>
Value load_array_element(Heap& heap, Array array, int64_t index) {
  check_index(index, array.get_length());
  return box_element(heap, get_array_elements(array)[index]);
}

template <typename Array>
void store_array_element(Heap& heap, Array array, int64_t index, Value element) {
  check_index(index, array.get_length());
  if constexpr (std::same_as<Array, VectorRef>) {
    heap.store_slot(array, index, element);
  } else {
    heap.store_element(array, index, unbox_element<ElementOf<Array>>(element));
  }
}

template <typename Array>
void fill_array(Heap& heap, Array array, Value fill, OptionalIndex start, OptionalIndex end) {
  const size_t count = select_range(array, start, end).size();
  const size_t offset = start.value_or(0);
  if (count == 0) return;
  heap.charge_fuel(count / 4);
  if constexpr (std::same_as<Array, VectorRef>) {
    for (size_t index = 0; index < count; ++index) heap.store_slot(array, offset + index, fill);
  } else {
    fill_elements(&Heap::get_writable_elements(array)[offset], count,
                  unbox_element<ElementOf<Array>>(fill));
  }
}

template <typename Array>
Array copy_array(Heap& heap, Array array, OptionalIndex start, OptionalIndex end) {
  const auto range = select_range(array, start, end);
  return build_array<Array>(heap, range.size(),
                            [&](auto* data) { std::copy_n(range.data(), range.size(), data); });
}

/// The source and target ranges may overlap.
template <typename Array>
void copy_into_array(Heap& heap, Array target, size_t offset, Array source, OptionalIndex start,
                     OptionalIndex end) {
  const auto range = select_range(source, start, end);
  if (select_range(target, offset, offset + range.size()).empty()) return;
  heap.charge_fuel(range.size() / 4);
  if constexpr (std::same_as<Array, VectorRef>) {
    const bool copies_backward = offset > start.value_or(0);
    for (size_t step = 0; step < range.size(); ++step) {
      const size_t index = copies_backward ? range.size() - 1 - step : step;
      heap.store_slot(target, offset + index, range[index]);
    }
  } else {
    std::memmove(&Heap::get_writable_elements(target)[offset], range.data(), range.size_bytes());
  }
}

template <typename Array>
Array append_arrays(Heap& heap, RestArguments arrays) {
  size_t length = 0;
  for (const Value array : arrays) length += convert_argument<Array>(array).get_length();
  return build_array<Array>(heap, length, [&](auto* data) {
    for (const Value array : arrays) {
      const auto elements = get_array_elements(Array(array));
      data = std::copy_n(elements.data(), elements.size(), data);
    }
  });
}

template <typename Array>
Array concatenate_arrays(Heap& heap, Value arrays) {
  return append_arrays<Array>(heap, get_list_elements(arrays));
}

template <typename Array>
Value convert_array_to_list(Heap& heap, Array array, OptionalIndex start, OptionalIndex end) {
  const auto range = select_range(array, start, end);
  return tabulate_list(heap, range.size(),
                       [&](size_t index) { return box_element(heap, range[index]); });
}

template <typename Array>
Array convert_list_to_array(Heap& heap, Value list) {
  return build_array<Array>(heap, measure_list(heap, list), [&](ElementOf<Array>* data) {
    for (Value pair = list; pair.is_pair(); pair = get_cdr(pair)) {
      *data++ = unbox_element<ElementOf<Array>>(get_car(pair));
    }
  });
}

template <typename Source, typename Target>
Target convert_array(Heap& heap, Source source, OptionalIndex start, OptionalIndex end) {
  const auto range = select_range(source, start, end);
  return build_array<Target>(heap, range.size(), [&](ElementOf<Target>* data) {
    for (const auto element : range) {
      *data++ = unbox_element<ElementOf<Target>>(box_element(heap, element));
    }
  });
}

}  // namespace alate
