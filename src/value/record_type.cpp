#include "value/record_type.h"

#include <fmt/format.h>

#include "value/intern_table.h"

namespace alate {
namespace {

InternTable<ByteView, RecordType>& get_table() {
  static auto* table = new InternTable<ByteView, RecordType>;
  return *table;
}

/// The inverse of RecordType::qualify_scope. A library's name is empty or in parentheses.
std::optional<ByteView> remove_qualifier(ByteView scope) {
  const ByteView library = scope.substr(0, scope.starts_with('(') ? scope.find(") for") + 1 : 0);
  if (!scope.starts_with(RecordType::qualify_scope(library, ""))) return std::nullopt;
  return library;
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
  ByteReader reader(key);
  Value unqualified_type = kFalse;
  if (const std::optional<ByteView> library = remove_qualifier(reader.read_bytes())) {
    Bytes unqualified_key;
    ByteWriter(unqualified_key).write_bytes(*library);
    RecordType& type = intern_key(unqualified_key.append(reader.get_remaining()));
    type.has_qualified_form_ = true;
    unqualified_type = type.get_value();
  }
  return get_table().intern(key, [&] {
    const ByteView name = reader.read_bytes();
    std::vector<std::string> field_names;
    while (!reader.is_at_end()) field_names.emplace_back(reader.read_bytes());
    count_external_allocation(2 * key.size());
    return new RecordType(key, name, std::move(field_names), unqualified_type);
  });
}

std::string RecordType::qualify_scope(std::string_view library, std::string_view qualifier) {
  return fmt::format("{} for{}", library, qualifier);
}

RecordType::~RecordType() { get_table().remove(*this); }

std::string RecordType::describe() const {
  return fmt::format("record-type {} ({})", name_, fmt::join(field_names_, " "));
}

}  // namespace alate
