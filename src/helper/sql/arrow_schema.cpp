#include "helper/sql/arrow_schema.h"

namespace alate {
namespace {

// The field indexes and enumerators of Arrow's Message.fbs and Schema.fbs.
constexpr size_t kMessageHeader = 2;
constexpr size_t kSchemaFields = 1;
constexpr size_t kFieldName = 0;
constexpr size_t kFieldTypeTag = 2;
constexpr size_t kFieldType = 3;
constexpr size_t kFieldMetadata = 6;
constexpr size_t kMetadataKey = 0;
constexpr size_t kMetadataValue = 1;
constexpr size_t kDurationUnit = 0;
constexpr uint8_t kDurationTag = 18;
constexpr uint16_t kMillisecondUnit = 1;
constexpr uint16_t kNanosecondUnit = 3;
constexpr uint32_t kContinuationMarker = 0xFFFFFFFF;

/// A position in a FlatBuffer. Every read is checked against the buffer's bounds.
struct FlatBufferCursor {
  ByteReader make_reader() const {
    ByteReader reader(buffer);
    reader.read_raw(offset);
    return reader;
  }
  template <typename T>
  T read_scalar() const {
    return make_reader().read_fixed<T>();
  }
  FlatBufferCursor add_offset(int64_t byte_count) const { return {buffer, offset + byte_count}; }
  FlatBufferCursor follow_reference() const { return add_offset(read_scalar<uint32_t>()); }

  /// For a table: the offset of the field at `index`, or 0 if the field has its default.
  uint16_t find_field_offset(size_t index) const {
    const FlatBufferCursor vtable = add_offset(-int64_t{read_scalar<int32_t>()});
    const auto entry_offset = static_cast<int64_t>(sizeof(uint16_t) * (2 + index));
    if (entry_offset >= vtable.read_scalar<uint16_t>()) return 0;
    return vtable.add_offset(entry_offset).read_scalar<uint16_t>();
  }
  template <typename T>
  T read_field(size_t index, T default_value) const {
    const uint16_t field_offset = find_field_offset(index);
    return field_offset == 0 ? default_value : add_offset(field_offset).read_scalar<T>();
  }
  FlatBufferCursor follow_field(size_t index) const {
    const uint16_t field_offset = find_field_offset(index);
    if (field_offset == 0) throw_decode_error("a required field is absent");
    return add_offset(field_offset).follow_reference();
  }
  ByteView read_string_field(size_t index) const {
    if (find_field_offset(index) == 0) return {};
    ByteReader reader = follow_field(index).make_reader();
    return reader.read_raw(reader.read_fixed<uint32_t>());
  }
  /// Calls `visit(table)` for each element of the vector of tables in the field at `index`.
  void visit_vector_field(size_t index, auto&& visit) const {
    FlatBufferCursor element = follow_field(index);
    for (auto count = element.read_scalar<uint32_t>(); count > 0; --count) {
      element = element.add_offset(sizeof(uint32_t));
      visit(element.follow_reference());
    }
  }

  ByteView buffer;
  size_t offset = 0;
};

ArrowField read_arrow_field(const FlatBufferCursor& field) {
  ArrowField result;
  if (field.read_field<uint8_t>(kFieldTypeTag, 0) == kDurationTag) {
    const uint16_t unit =
        field.follow_field(kFieldType).read_field(kDurationUnit, kMillisecondUnit);
    if (unit > kNanosecondUnit) throw_decode_error("a duration has an unknown unit");
    result.duration_scale = 3 * unit;
  }
  if (field.find_field_offset(kFieldMetadata) == 0) return result;
  field.visit_vector_field(kFieldMetadata, [&](const FlatBufferCursor& entry) {
    if (entry.read_string_field(kMetadataKey) == "ARROW:extension:name")
      result.extension_name = entry.read_string_field(kMetadataValue);
  });
  return result;
}

}  // namespace

std::map<std::string, ArrowField> list_arrow_fields(ByteView message) {
  ByteReader reader(message);
  auto size = reader.read_fixed<uint32_t>();
  if (size == kContinuationMarker) size = reader.read_fixed<uint32_t>();
  const FlatBufferCursor root = FlatBufferCursor{reader.read_raw(size)}.follow_reference();
  std::map<std::string, ArrowField> fields;
  root.follow_field(kMessageHeader).visit_vector_field(kSchemaFields, [&](const auto& field) {
    fields.emplace(field.read_string_field(kFieldName), read_arrow_field(field));
  });
  return fields;
}

}  // namespace alate
