#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "cluster/routing/route_table.h"

namespace alate {

/// One node's records of one group, by pid. The route's node is that node for a member, another
/// node for a member that recently migrated there, and kNoNode for one that recently left.
using GroupRecords = std::map<GlobalId, Route>;

/// One node's records of the groups of one shard, by group name.
using GroupTable = std::map<std::string, GroupRecords, std::less<>>;

/// Groups are cached by shard, so that the number of subscriptions does not grow with them.
using GroupShard = uint8_t;

uint64_t hash_group_name(std::string_view name);
GroupShard compute_group_shard(std::string_view name);

/// The result is empty if `table` has no group `name`.
const GroupRecords& find_group_records(const GroupTable& table, std::string_view name);
/// Stores `record` in the group `name`. A default-constructed route erases the record of its pid.
void store_group_record(GroupTable& table, std::string_view name, const Location& record);

void write_group_records(ByteWriter& writer, const GroupRecords& records);
GroupRecords read_group_records(ByteReader& reader);

}  // namespace alate
