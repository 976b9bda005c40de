#include "net/batch_policy.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

class BatchPolicyTest : public testing::Test {
 protected:
  /// Records 10,000 frames over `pair_count` pairs in each window, and returns the last decision.
  bool run_windows(int window_count, NodeId pair_count) {
    bool should_batch = policy_.should_batch(now_);
    for (int window = 0; window < window_count; ++window) {
      for (NodeId index = 0; index < 10'000; ++index) policy_.record_frame(index % pair_count, 1);
      should_batch = policy_.should_batch(now_ += BatchPolicy::kWindow);
    }
    return should_batch;
  }

 private:
  BatchPolicy policy_;
  Instant now_{std::chrono::seconds(1)};
};

TEST_F(BatchPolicyTest, FewBusyPairsAreNotBatched) { EXPECT_FALSE(run_windows(100, 4)); }

TEST_F(BatchPolicyTest, ShortFanOutIsNotBatched) { EXPECT_FALSE(run_windows(2, 1000)); }

TEST_F(BatchPolicyTest, SustainedDiffuseTrafficIsBatchedUntilItEnds) {
  EXPECT_TRUE(run_windows(10, 1000));
  EXPECT_FALSE(run_windows(1, 4));
}

}  // namespace
}  // namespace alate
