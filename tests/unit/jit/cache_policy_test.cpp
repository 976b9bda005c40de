#include "jit/cache_policy.h"

#include <gtest/gtest.h>

namespace alate::jit {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMib = size_t{1} << 20;

TEST(CachePolicy, KeepsASmallCache) {
  EXPECT_FALSE(should_discard_cache(30 * kMib, 512 * kMib, 100h));
}

TEST(CachePolicy, DiscardsALargeCacheOnlyIfItFilledSlowly) {
  EXPECT_FALSE(should_discard_cache(200 * kMib, 512 * kMib, 10s));
  EXPECT_TRUE(should_discard_cache(200 * kMib, 512 * kMib, 10min));
}

TEST(CachePolicy, EnforcesTheMaximumSize) {
  EXPECT_TRUE(should_discard_cache(5 * kMib, 4 * kMib, 0s));
}

}  // namespace
}  // namespace alate::jit
