#include "net/batch_policy.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

using namespace std::chrono_literals;

class BatchPolicyTest : public testing::Test {
 protected:
  /// Records `frame_count` frames each way over `pair_count` pairs per window. Returns the last
  /// decision.
  Duration run_windows(int window_count, NodeId pair_count, size_t frame_count = 10'000) {
    Duration interval = policy_.select_interval(now_);
    for (int window = 0; window < window_count; ++window) {
      for (NodeId index = 0; index < 2 * frame_count; ++index)
        policy_.record_frame(index % pair_count, 1);
      interval = policy_.select_interval(now_ += BatchPolicy::kWindow);
    }
    return interval;
  }

 private:
  BatchPolicy policy_{2ms, /*core_count=*/10};
  Instant now_{1s};
};

TEST_F(BatchPolicyTest, FewBusyPairsAreNotBatched) { EXPECT_EQ(run_windows(100, 4), 0ms); }

TEST_F(BatchPolicyTest, OnlySustainedDiffuseTrafficIsBatched) {
  EXPECT_EQ(run_windows(30, 1000), 2ms);
  EXPECT_EQ(run_windows(1, 4), 0ms);
  EXPECT_EQ(run_windows(2, 1000), 0ms);
}

TEST_F(BatchPolicyTest, IntervalFollowsTheFrameRatePerCore) {
  EXPECT_EQ(run_windows(100, 1000, 150), 0ms);
  EXPECT_NEAR(run_windows(100, 1000, 700) / 1.0us, 1000, 10);
}

}  // namespace
}  // namespace alate
