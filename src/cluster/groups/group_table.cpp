#include "cluster/groups/group_table.h"

#include "base/mix_bits.h"
#include "cluster/wire_format.h"

namespace alate {

uint64_t hash_group_name(std::string_view name) {
  uint64_t hash = 0;
  for (const char byte : name) hash = mix_bits(hash + static_cast<uint8_t>(byte));
  return hash;
}

GroupShard compute_group_shard(std::string_view name) {
  constexpr uint64_t kShardCount = 32;
  return hash_group_name(name) % kShardCount;
}

const GroupRecords& find_group_records(const GroupTable& table, std::string_view name) {
  static const GroupRecords kNoRecords;
  const auto group = table.find(name);
  return group == table.end() ? kNoRecords : group->second;
}

void store_group_record(GroupTable& table, std::string_view name, const Location& record) {
  const auto group = table.try_emplace(std::string(name)).first;
  if (record.route.node == kNoNode && record.route.version == 0) {
    group->second.erase(record.pid);
  } else {
    group->second[record.pid] = record.route;
  }
  if (group->second.empty()) table.erase(group);
}

void write_group_records(ByteWriter& writer, const GroupRecords& records) {
  writer.write_varint(records.size());
  for (const auto& [pid, route] : records) writer.write_fixed(Location{pid, route});
}

GroupRecords read_group_records(ByteReader& reader) {
  GroupRecords records;
  for (const auto& [pid, route] : read_fixed_list<Location>(reader)) {
    records.emplace_hint(records.end(), pid, route);
  }
  return records;
}

}  // namespace alate
