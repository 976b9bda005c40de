#include "cluster/storage/recovery/name_version.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <vector>

namespace alate {
namespace {

NameVersion encode_and_decode(const NameVersion& version) {
  Bytes bytes;
  ByteWriter writer(bytes);
  version.write(writer);
  ByteReader reader(bytes);
  return NameVersion::read(reader);
}

// The model is the set of changes that precede each version, in a random tree of recoveries.
TEST(NameVersion, IncludesExactlyTheVersionsThatPrecedeIt) {
  struct State {
    uint64_t cluster_id = 0;
    NameVersion version;
    std::set<size_t> changes;
  };
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    std::vector<State> states{{.version = {.inherited_time = seed % 2}}};
    std::vector<State> clusters = states;
    while (states.size() < 30) {
      if (random() % 4 == 0) {
        clusters.push_back(states[random() % states.size()]);
        clusters.back().cluster_id = clusters.size();
      }
      State& cluster = clusters[random() % clusters.size()];
      cluster.version = encode_and_decode(cluster.version.make_successor(cluster.cluster_id));
      cluster.changes.insert(states.size());
      states.push_back(cluster);
    }
    for (const State& first : states) {
      for (const State& second : states) {
        ASSERT_EQ(first.version.includes_version(second.version),
                  std::ranges::includes(first.changes, second.changes))
            << "seed " << seed;
      }
    }
  }
}

TEST(NameVersion, ReadsTheTimeThatRelease030Stored) {
  Bytes bytes;
  ByteWriter(bytes).write_varint(1'800'000'000'000);
  ByteReader reader(bytes);
  const NameVersion version = NameVersion::read(reader);
  EXPECT_EQ(version, NameVersion{.inherited_time = 1'800'000'000'000});
  EXPECT_TRUE(version.includes_version({.inherited_time = 1'799'999'999'999}));
  EXPECT_FALSE(NameVersion().make_successor(1).includes_version(version));
}

}  // namespace
}  // namespace alate
