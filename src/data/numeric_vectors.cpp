#include "data/numeric_vectors.h"

#include <string>

namespace alate {
namespace {

template <typename Array>
Value make_array(Heap& heap, std::span<const Value> elements) {
  const auto array = heap.allocate_array<Array>(elements.size());
  std::ranges::transform(elements, Heap::get_writable_elements(array).begin(),
                         unbox_element<typename Array::Element>);
  return array;
}

}  // namespace

void throw_element_range_error(int64_t minimum, uint64_t maximum, Value actual) {
  throw_type_error(
      "an exact integer from " + std::to_string(minimum) + " to " + std::to_string(maximum),
      actual);
}

std::optional<Value> make_numeric_vector(Heap& heap, std::string_view tag,
                                         std::span<const Value> elements) {
#define ALATE_CONSTRUCTOR(name, Array) {name, make_array<Array>},
  constexpr std::pair<std::string_view, Value (*)(Heap&, std::span<const Value>)> kConstructors[] =
      {ALATE_NUMERIC_VECTOR_TYPES(ALATE_CONSTRUCTOR)};
#undef ALATE_CONSTRUCTOR
  for (const auto& [name, construct] : kConstructors) {
    if (name == tag) return construct(heap, elements);
  }
  return std::nullopt;
}

}  // namespace alate
