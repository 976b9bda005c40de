#include "cluster/directory/directory_record.h"

#include <utility>

#include "cluster/safeguards.h"
#include "cluster/wire_format.h"

namespace alate {

void NameBinding::merge(const NameBinding& other) {
  using enum BindingState;
  if (other.state == kUnbound || state == kConflicting) return;
  if (other.state == kReserved && state != kUnbound) return;
  if (state >= kStored && (hash != other.hash || other.state == kConflicting)) {
    state = kConflicting;
  } else if (std::pair(generation, state) < std::pair(other.generation, other.state)) {
    *this = other;
  }
}

void NameBinding::write(ByteWriter& writer) const {
  writer.write_fixed(state);
  if (state == BindingState::kUnbound) return;
  writer.write_fixed(hash);
  writer.write_bytes(user);
  writer.write_varint(generation);
}

NameBinding NameBinding::read(ByteReader& reader) {
  const BindingState state = read_enum(reader, BindingState::kConflicting);
  if (state == BindingState::kUnbound) return {};
  return {state, reader.read_fixed<ContentHash>(), std::string(reader.read_bytes()),
          reader.read_varint()};
}

void DirectoryRecord::write(ByteWriter& writer) const {
  binding.write(writer);
  writer.write_varint(entries.size());
  for (const auto& [node, entry] : entries) {
    writer.write_fixed(node);
    writer.write_bytes(entry);
  }
}

DirectoryRecord DirectoryRecord::read(ByteReader& reader) {
  DirectoryRecord record{.binding = NameBinding::read(reader)};
  for (size_t count = reader.read_count(); count > 0; --count) {
    const auto node = reader.read_fixed<NodeId>();
    record.entries[node] = reader.read_bytes();
  }
  return record;
}

}  // namespace alate
