#include "cluster/tasks/attempt_map.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "cluster/frame_codec.h"

namespace alate {
namespace {

constexpr NodeId kCaller = 7;

std::set<uint64_t> list_serials(const AttemptSet& ids) {
  std::set<uint64_t> serials;
  ids.visit_ids([&](const AttemptId& id) {
    EXPECT_TRUE(serials.empty() || *serials.rbegin() < id.task.serial);
    serials.insert(id.task.serial);
  });
  EXPECT_EQ(serials.size(), ids.get_size());
  return serials;
}

AttemptSet draw_set(std::mt19937_64& random, uint32_t number) {
  AttemptSet ids(kCaller, number);
  for (size_t run_count = 1 + random() % 8; run_count > 0; --run_count) {
    const uint64_t first = random() % 1000;
    const uint64_t stride = 1 + random() % 3;
    for (uint64_t count = 1 + random() % 40; count > 0; --count)
      ids.add_serial(first + stride * count);
  }
  return ids;
}

TEST(AttemptSet, MatchesASetOfSerials) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    AttemptSet ids = draw_set(random, 1);
    std::set<uint64_t> expected = list_serials(ids);
    const AttemptSet added = draw_set(random, 1);
    const AttemptSet removed = draw_set(random, 1);
    ids.add_attempts(added);
    expected.merge(list_serials(added));
    EXPECT_EQ(list_serials(decode_frame<AttemptSet>(encode_frame(ids))), expected);
    ids.remove_attempts(removed);
    for (const uint64_t serial : list_serials(removed)) expected.erase(serial);
    EXPECT_EQ(list_serials(ids), expected);
    const uint64_t serial = random() % 1000;
    EXPECT_EQ(ids.has_serial(serial), expected.contains(serial));
  }
}

TEST(AttemptSet, RejectsAnEmptySetOrBlockAndAnIndexThatOverflows) {
  const auto encode_set = [](const std::vector<std::pair<Varint, uint64_t>>& blocks) {
    return encode_frame(kCaller) + encode_frame(Varint(1)) + encode_frame(blocks);
  };
  EXPECT_EQ(decode_frame<AttemptSet>(encode_set({{1, 2}})).get_first_id().task.serial, 65);
  EXPECT_THROW(decode_frame<AttemptSet>(encode_set({})), DecodeError);
  EXPECT_THROW(decode_frame<AttemptSet>(encode_set({{1, 0}})), DecodeError);
  EXPECT_THROW(decode_frame<AttemptSet>(encode_set({{1, 1}, {UINT64_MAX, 1}})), DecodeError);
}

TEST(AttemptMap, MatchesAMapOfAttempts) {
  std::mt19937_64 random(2);
  AttemptMap<int> map;
  std::map<AttemptId, int> expected;
  for (int step = 0; step < 2000; ++step) {
    AttemptSet ids = draw_set(random, 1 + random() % 2);
    std::map<AttemptId, int> selected;
    for (const auto& part : map.select_parts(ids))
      part.ids.visit_ids([&](const AttemptId& id) { selected.emplace(id, *part.value); });
    size_t present_count = 0;
    ids.visit_ids([&](const AttemptId& id) {
      const auto entry = expected.extract(id);
      if (!entry) return;
      ++present_count;
      EXPECT_EQ(selected[id], entry.mapped());
    });
    ASSERT_EQ(selected.size(), present_count);
    map.erase_attempts(ids);
    if (random() % 2 == 0) {
      map.insert_attempts(ids, std::make_shared<int>(step));
      ids.visit_ids([&](const AttemptId& id) { expected.emplace(id, step); });
    }
    ASSERT_EQ(map.get_size(), expected.size());
  }
}

}  // namespace
}  // namespace alate
