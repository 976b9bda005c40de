#include "cluster/groups/group_records.h"

#include <gtest/gtest.h>

#include <random>

namespace alate {
namespace {

TEST(GroupRecords, HostRecordRoundTripsAndSurvivesMutation) {
  const Bytes encoding = HostRecord{1, 2, 3, true, "n0", "m0"}.encode();
  EXPECT_EQ(HostRecord::decode(encoding).value().encode(), encoding);
  std::mt19937_64 random(encoding.size());
  for (int round = 0; round < 5000; ++round) {
    Bytes bytes = encoding;
    for (uint64_t count = random() % 4; count > 0; --count)
      bytes[random() % bytes.size()] = static_cast<char>(random());
    bytes.resize(random() % (bytes.size() + 4));
    const std::optional<HostRecord> record = HostRecord::decode(bytes);
    if (!record) continue;
    EXPECT_EQ(HostRecord::decode(record->encode()).value().encode(), record->encode());
  }
}

TEST(GroupRecords, KeysYieldTheirNodeAndGroup) {
  const GroupId group = compute_group_id("workers");
  constexpr NodeId kNode = 0xfedc'ba98'0000'0001;
  CatalogTransaction transaction;
  append_group_writes(transaction, group, kNode, "n0");
  EXPECT_EQ(parse_node_id(transaction.writes.at(0).key), kNode);
  EXPECT_EQ(parse_group_id(transaction.writes.at(1).key), group);
  EXPECT_EQ(parse_node_id(make_host_key(7, kNode)), kNode);
}

}  // namespace
}  // namespace alate
