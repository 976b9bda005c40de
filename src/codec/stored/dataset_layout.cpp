#include "codec/stored/dataset_layout.h"

#include <algorithm>
#include <cmath>

#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "codec/stored/stored_format.h"
#include "codec/wire/wire.h"
#include "value/error.h"

namespace alate {
namespace {

template <typename Array>
bool contains_noncanonical_nan(Value object) {
  using Element = typename Array::Element;
  using Bits = std::conditional_t<sizeof(Element) == sizeof(uint64_t), uint64_t, uint32_t>;
  return std::ranges::any_of(Array(object).get_elements(), [](Element number) {
    return std::bit_cast<Bits>(number) != std::bit_cast<Bits>(canonicalize_nan(number));
  });
}

/// Whether decoding the stored form of `object` gives the same words.
bool is_stored_verbatim(Value object) {
  if (object.is_pair()) return true;
  switch (const Header header = get_header(object); header.get_type()) {
    case ObjectType::kVector:
    case ObjectType::kRecord:
    case ObjectType::kRatio:
      return true;
    case ObjectType::kF32Vector:
      return !contains_noncanonical_nan<ArrayRef<ObjectType::kF32Vector, float>>(object);
    case ObjectType::kF64Vector:
      return !contains_noncanonical_nan<F64VectorRef>(object);
    case ObjectType::kRng:
      return false;
    default:
      return !header.has_slots();
  }
}

bool has_stored_layout(const SegmentInstance& segment) {
  const std::span<const Value> words = segment.get_words();
  for (size_t index = 0; index < words.size(); index += get_object_word_count(words[index])) {
    if (!is_stored_verbatim(Value::from_address(&words[index], get_pointer_tag(words[index]))))
      return false;
  }
  return true;
}

}  // namespace

Value freeze_in_stored_layout(Heap& heap, Value value, std::string_view name) {
  constexpr SegmentKind kKind = SegmentKind::kDataset;
  const Value frozen = freeze_value(heap, value, kKind, format_dataset_subject(name));
  const SegmentInstance* segment = SegmentInstance::find_containing(frozen);
  if (segment == nullptr || has_stored_layout(*segment)) return frozen;
  try {
    const Bytes bytes = encode_stored_value(encode_frozen(frozen));
    return decode_for_storage(decode_stored_value(bytes, kKind, name), kKind);
  } catch (const DecodeError& error) {
    throw SchemeError(ErrorKind::kDataset,
                      format_dataset_subject(name) + " cannot be stored: " + error.what());
  }
}

}  // namespace alate
