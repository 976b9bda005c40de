#include "cluster/storage/recovery/name_version.h"

#include <algorithm>

namespace alate {

NameVersion NameVersion::make_successor(uint64_t cluster_id) const {
  NameVersion successor = *this;
  ++successor.change_counts[cluster_id];
  return successor;
}

bool NameVersion::includes_version(const NameVersion& other) const {
  return inherited_time >= other.inherited_time &&
         std::ranges::all_of(other.change_counts, [this](const auto& other_entry) {
           const auto entry = change_counts.find(other_entry.first);
           return entry != change_counts.end() && entry->second >= other_entry.second;
         });
}

void NameVersion::write(ByteWriter& writer, bool is_last) const {
  if (!is_last || *this != NameVersion()) writer.write_varint(inherited_time);
  if (is_last && change_counts.empty()) return;
  writer.write_varint(change_counts.size());
  for (const auto& [cluster_id, change_count] : change_counts) {
    writer.write_fixed(cluster_id);
    writer.write_varint(change_count);
  }
}

NameVersion NameVersion::read(ByteReader& reader) {
  NameVersion version;
  if (!reader.is_at_end()) version.inherited_time = reader.read_varint();
  for (size_t count = reader.is_at_end() ? 0 : reader.read_count(); count > 0; --count) {
    const auto cluster_id = reader.read_fixed<uint64_t>();
    version.change_counts[cluster_id] = reader.read_varint();
  }
  return version;
}

}  // namespace alate
