#include "bytecode/stamp.h"

#include <cstring>

#include "base/bytes.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr char kKeyPrefix = '\xFF';

/// In the key, it follows kKeyPrefix and precedes the binding indexes and the name keys.
struct [[gnu::packed]] StampHeader {
  NodeId namespace_node;
  uint64_t namespace_serial;
  int64_t generation;
  uint32_t binding_count : 31;
  uint32_t is_outdated : 1 = 0;
};

constexpr size_t kArrayOffset = 1 + sizeof(StampHeader);

StampHeader read_header(Value stamp) {
  StampHeader header{};
  if (!stamp.is_false())
    std::memcpy(&header, Symbol::from_value(stamp).get_key().data() + 1, sizeof(header));
  return header;
}

ByteView get_array_bytes(Value stamp) {
  return stamp.is_false() ? ByteView() : Symbol::from_value(stamp).get_key().substr(kArrayOffset);
}

std::vector<uint32_t> read_numbers(ByteView bytes) {
  std::vector<uint32_t> numbers(bytes.size() / sizeof(uint32_t));
  bytes.copy(reinterpret_cast<char*>(numbers.data()), numbers.size() * sizeof(uint32_t));
  return numbers;
}

}  // namespace

StampRef StampRef::create(const Fields& fields) {
  const GlobalId namespace_id = get_global_id(fields.namespace_id);
  const StampHeader header{namespace_id.node, namespace_id.serial, fields.generation,
                           static_cast<uint32_t>(fields.binding_indexes.size())};
  Bytes key(1, kKeyPrefix);
  key += view_as_bytes(&header, 1);
  for (const auto* numbers : {&fields.binding_indexes, &fields.name_keys})
    key += view_as_bytes(numbers->data(), numbers->size());
  return StampRef(intern_symbol(key));
}

bool StampRef::is_valid_for(Value value, const Code& code) {
  if (value.is_false()) return true;
  if (!code.is_stamped() || !is_symbol(value)) return false;
  const ByteView key = Symbol::from_value(value).get_key();
  const size_t global_count = code.get_definition().global_names.size();
  if (key.size() < kArrayOffset + global_count * sizeof(uint32_t) || key.front() != kKeyPrefix)
    return false;
  const StampHeader header = read_header(value);
  return header.binding_count == global_count && header.generation >= 0 &&
         header.generation <= Value::kMaxFixnum;
}

StampRef StampRef::mark_outdated() const {
  StampHeader header = read_header(value_);
  header.is_outdated = 1;
  Bytes key(Symbol::from_value(value_).get_key());
  key.replace(1, sizeof(header), view_as_bytes(&header, 1));
  return StampRef(intern_symbol(key));
}

bool StampRef::is_outdated() const { return read_header(value_).is_outdated != 0; }

Value StampRef::get_namespace_id() const {
  if (value_.is_false()) return kFalse;
  const StampHeader header = read_header(value_);
  return make_ref({header.namespace_node, header.namespace_serial});
}

int64_t StampRef::get_generation() const { return read_header(value_).generation; }

uint32_t StampRef::get_binding_index(size_t global_index) const {
  uint32_t index = 0;
  std::memcpy(&index, get_array_bytes(value_).data() + global_index * sizeof(index), sizeof(index));
  return index;
}

std::vector<uint32_t> StampRef::list_binding_indexes() const {
  return read_numbers(
      get_array_bytes(value_).substr(0, read_header(value_).binding_count * sizeof(uint32_t)));
}

std::vector<uint32_t> StampRef::list_name_keys() const {
  return read_numbers(
      get_array_bytes(value_).substr(read_header(value_).binding_count * sizeof(uint32_t)));
}

}  // namespace alate
