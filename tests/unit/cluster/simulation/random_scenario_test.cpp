#include "unit/cluster/simulation/random_scenario.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

TEST(RandomScenarioTest, FixedSeedsKeepEveryPromise) {
  ScenarioResult total;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const ScenarioResult result = run_random_scenario({.seed = seed});
    EXPECT_EQ(result.violation, "") << "replay with: build/simulator " << seed << " 1";
    total.migration_count += result.migration_count;
    total.node_down_count += result.node_down_count;
  }
  EXPECT_GT(total.migration_count, 10'000);
  EXPECT_GT(total.node_down_count, 1'000);
}

TEST(RandomScenarioTest, SeedsThatFoundRareBugsKeepEveryPromise) {
  for (const uint64_t seed : {208495, 1060677, 1110804}) {
    EXPECT_EQ(run_random_scenario({.seed = seed}).violation, "") << seed;
  }
}

TEST(RandomScenarioTest, LargerClusterKeepsEveryPromise) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    EXPECT_EQ(run_random_scenario({.seed = seed, .node_count = 50}).violation, "") << seed;
  }
}

TEST(RandomScenarioTest, SeedReplaysExactly) {
  const uint64_t trace_hash = run_random_scenario({.seed = 9}).trace_hash;
  EXPECT_NE(run_random_scenario({.seed = 10}).trace_hash, trace_hash);
  EXPECT_EQ(run_random_scenario({.seed = 9}).trace_hash, trace_hash);
}

}  // namespace
}  // namespace alate
