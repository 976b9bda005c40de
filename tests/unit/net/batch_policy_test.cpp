#include "net/batch_policy.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

using namespace std::chrono_literals;

class BatchPolicyTest : public testing::Test {
 protected:
  /// Records 10,000 frames over `pair_count` pairs in each window, and returns the last decision.
  Duration run_windows(int window_count, NodeId pair_count) {
    Duration interval = policy_.select_interval(now_);
    for (int window = 0; window < window_count; ++window) {
      for (NodeId index = 0; index < 10'000; ++index) policy_.record_frame(index % pair_count, 1);
      interval = policy_.select_interval(now_ += BatchPolicy::kWindow);
    }
    return interval;
  }

  double cpu_utilization_ = 1;

 private:
  BatchPolicy policy_{2ms, [this] { return cpu_utilization_; }};
  Instant now_{1s};
};

TEST_F(BatchPolicyTest, FewBusyPairsAreNotBatched) { EXPECT_EQ(run_windows(100, 4), 0ms); }

TEST_F(BatchPolicyTest, OnlySustainedDiffuseTrafficIsBatched) {
  EXPECT_EQ(run_windows(30, 1000), 2ms);
  EXPECT_EQ(run_windows(1, 4), 0ms);
  EXPECT_EQ(run_windows(2, 1000), 0ms);
}

TEST_F(BatchPolicyTest, IntervalFollowsCpuUtilization) {
  cpu_utilization_ = 0.1;
  EXPECT_EQ(run_windows(200, 1000), 0ms);
  cpu_utilization_ = 0.3;
  EXPECT_NEAR(run_windows(200, 1000) / 1us, 1000, 50);
}

}  // namespace
}  // namespace alate
