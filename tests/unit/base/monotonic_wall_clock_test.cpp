#include "base/monotonic_wall_clock.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

TEST(MonotonicWallClock, FollowsASuspendOrAForwardStep) {
  MonotonicWallClock clock;
  EXPECT_EQ(clock.update_time(5000, 100), 5000);
  EXPECT_EQ(clock.update_time(5123, 223), 5123);
  EXPECT_EQ(clock.update_time(90'000, 224), 90'000);
}

TEST(MonotonicWallClock, AbsorbsABackwardStepWithoutDecreasing) {
  MonotonicWallClock clock;
  EXPECT_EQ(clock.update_time(5000, 0), 5000);
  EXPECT_EQ(clock.update_time(4100, 100), 5090);
  EXPECT_EQ(clock.update_time(14'000, 10'000), 14'000);
  EXPECT_EQ(clock.update_time(15'000, 11'000), 15'000);
}

}  // namespace
}  // namespace alate
