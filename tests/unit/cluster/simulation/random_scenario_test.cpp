#include "unit/cluster/simulation/random_scenario.h"

#include <gtest/gtest.h>

#include "cluster/safeguards.h"

namespace alate {
namespace {

constexpr uint64_t kSeedsPerCase = 100;

class FixedSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FixedSeedTest, KeepsEveryPromise) {
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerCase; ++seed) {
    const ScenarioResult result = run_random_scenario({.seed = seed});
    EXPECT_EQ(result.violation, "") << "replay with: build/simulator " << seed << " 1";
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
  }
  EXPECT_GT(event_counts["migrations"], 3'500);
  EXPECT_GT(event_counts["node-down reports"], 350);
  for (const auto& [name, count] : event_counts) EXPECT_GT(count, 100) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, FixedSeedTest, testing::Range<uint64_t>(0, 300, kSeedsPerCase));

TEST(RandomScenarioTest, SeedsThatFoundRareBugsKeepEveryPromise) {
  for (const uint64_t seed : {771, 208495, 693044, 927018, 931304, 957825, 1060677, 1110804}) {
    EXPECT_EQ(run_random_scenario({.seed = seed}).violation, "") << seed;
  }
}

TEST(RandomScenarioTest, LargerClusterKeepsEveryPromise) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    EXPECT_EQ(run_random_scenario({.seed = seed, .node_count = 50}).violation, "") << seed;
  }
}

TEST(RandomScenarioTest, ClusterWithoutDatagramsKeepsEveryPromise) {
  for (uint64_t seed = 0; seed < kSeedsPerCase; ++seed)
    EXPECT_EQ(run_random_scenario({.seed = seed, .blocks_datagrams = true}).violation, "") << seed;
}

TEST(RandomScenarioTest, CachedReadsKeepEveryPromise) {
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = 0; seed < kSeedsPerCase; ++seed) {
    const ScenarioResult result = run_random_scenario({.seed = seed, .caches_reads = true});
    EXPECT_EQ(result.violation, "") << seed;
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
  }
  for (const char* name : {"confirmed reads", "rollbacks", "moved cells", "node-down reports"})
    EXPECT_GT(event_counts[name], 100) << name;
}

TEST(RandomScenarioTest, ResumedJobsKeepEveryPromise) {
  uint64_t resumed_count = 0;
  for (uint64_t seed = 0; seed < kSeedsPerCase; ++seed) {
    const ScenarioResult result = run_random_scenario({.seed = seed, .runs_jobs = true});
    EXPECT_EQ(result.violation, "") << seed;
    resumed_count += result.event_counts.at("resumed jobs");
  }
  EXPECT_GT(resumed_count, 10);
}

TEST(RandomScenarioTest, EphemeralPoolKeepsEveryPromise) {
  uint64_t stolen_count = 0;
  for (uint64_t seed = 0; seed < kSeedsPerCase / 2; ++seed) {
    const ScenarioResult result = run_random_scenario({.seed = seed, .has_pool = true});
    EXPECT_EQ(result.violation, "") << seed;
    stolen_count += result.event_counts.at("stolen tasks");
  }
  EXPECT_GT(stolen_count, 10);
}

bool is_detected_without(Safeguard safeguard, std::string_view violation) {
  disabled_safeguard = safeguard;
  bool is_detected = false;
  for (uint64_t seed = 0; seed < kSeedsPerCase && !is_detected; ++seed)
    is_detected = run_random_scenario({.seed = seed}).violation == violation;
  disabled_safeguard = Safeguard::kNone;
  return is_detected;
}

// Without this safeguard a watch on a migrated process times out, although no node has failed.
TEST(RandomScenarioTest, DetectsAFalseNodeDown) {
  EXPECT_TRUE(is_detected_without(Safeguard::kMovedNotice,
                                  "P5: a reachable process was reported as node-down"));
}

TEST(RandomScenarioTest, DetectsAFalseNodeDownOfACell) {
  EXPECT_TRUE(is_detected_without(Safeguard::kSuccessorResend,
                                  "P5: a reachable home was reported as node-down"));
}

TEST(RandomScenarioTest, SeedReplaysExactly) {
  const uint64_t trace_hash = run_random_scenario({.seed = 9}).trace_hash;
  EXPECT_NE(run_random_scenario({.seed = 10}).trace_hash, trace_hash);
  EXPECT_EQ(run_random_scenario({.seed = 9}).trace_hash, trace_hash);
}

}  // namespace
}  // namespace alate
