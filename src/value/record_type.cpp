#include "value/record_type.h"

#include <fmt/format.h>

#include "value/intern_table.h"

namespace alate {
namespace {

InternTable<ByteView, RecordType>& get_table() {
  static auto* table = new InternTable<ByteView, RecordType>;
  return *table;
}

}  // namespace

RecordType& RecordType::intern(std::string_view scope, std::string_view name,
                               std::span<const std::string> field_names) {
  Bytes key;
  ByteWriter writer(key);
  writer.write_bytes(scope);
  writer.write_bytes(name);
  for (const std::string& field_name : field_names) writer.write_bytes(field_name);
  return intern_key(key);
}

RecordType& RecordType::intern_key(ByteView key) {
  return get_table().intern(key, [&] {
    ByteReader reader(key);
    reader.read_bytes();  // The scope matters only as part of the key.
    const ByteView name = reader.read_bytes();
    std::vector<std::string> field_names;
    while (!reader.is_at_end()) field_names.emplace_back(reader.read_bytes());
    count_external_allocation(2 * key.size());
    return new RecordType(key, name, std::move(field_names));
  });
}

std::string RecordType::qualify_scope(std::string_view library, std::string_view qualifier) {
  return fmt::format("{} for{}", library, qualifier);
}

bool RecordType::is_qualified_form_of(const RecordType& other) const {
  return name_ == other.name_ && field_names_ == other.field_names_ &&
         ByteReader(key_).read_bytes().starts_with(
             qualify_scope(ByteReader(other.key_).read_bytes(), ""));
}

RecordType::~RecordType() { get_table().remove(*this); }

std::string RecordType::describe() const {
  return fmt::format("record-type {} ({})", name_, fmt::join(field_names_, " "));
}

}  // namespace alate
