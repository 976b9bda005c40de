#include "process/workers/core_tokens.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Two nodes on a machine with one core.
class CoreTokensTest : public testing::Test {
 protected:
  ~CoreTokensTest() override { unlink(path_.c_str()); }

  std::string path_ = testing::TempDir() + "core_tokens_" + std::to_string(getpid());
  CoreTokenTable first_table_{path_, 1};
  CoreTokenTable second_table_{path_, 1};
  CoreLease first_{first_table_};
  CoreLease second_{second_table_};
  Instant now_{1000s};
};

TEST_F(CoreTokensTest, LowerUsageTakesTheTokenUntilItReleasesIt) {
  ASSERT_TRUE(first_.acquire_token(500ms, now_));
  EXPECT_TRUE(second_.acquire_token(1ms, now_));
  EXPECT_FALSE(first_.acquire_token(500ms, now_));
  second_.release_token();
  EXPECT_TRUE(first_.acquire_token(500ms, now_));
}

TEST_F(CoreTokensTest, SimilarUsageDoesNotTakeTheToken) {
  ASSERT_TRUE(first_.acquire_token(500ms, now_));
  EXPECT_FALSE(second_.acquire_token(495ms, now_));
}

TEST_F(CoreTokensTest, TheTokenOfAStoppedHolderExpires) {
  ASSERT_TRUE(first_.acquire_token(1ms, now_));
  EXPECT_FALSE(second_.acquire_token(500ms, now_ + CoreLease::kDuration));
  EXPECT_TRUE(second_.acquire_token(500ms, now_ + CoreLease::kDuration + 1ms));
}

TEST_F(CoreTokensTest, APauseStopsOnlyBatchWorkAndEndsByItself) {
  ASSERT_TRUE(first_.acquire_token(2s, now_));
  second_.pause_batch_work(now_);
  EXPECT_FALSE(first_.acquire_token(2s, now_));
  EXPECT_TRUE(first_.acquire_token(100ms, now_));
  EXPECT_TRUE(first_.acquire_token(2s, now_ + BatchPause::kDuration));
}

TEST_F(CoreTokensTest, ShortPausesFollowARequestedOneForTwoSeconds) {
  second_.pause_batch_work(now_);
  std::array<int, 3> paused_milliseconds{};
  for (int offset = 0; offset < 3000; ++offset) {
    if (!first_.acquire_token(2s, now_ + offset * 1ms)) ++paused_milliseconds[offset / 1000];
  }
  EXPECT_NEAR(paused_milliseconds[1], 36, 2);
  EXPECT_EQ(paused_milliseconds[2], 0);
}

TEST_F(CoreTokensTest, APauseLeavesTheOtherCoresOfALargeMachineToBatchWork) {
  const CoreTokenTable table(path_, CoreLease::kPausedTokenCount + 1);
  second_.pause_batch_work(now_);
  EXPECT_TRUE(CoreLease(table).acquire_token(2s, now_));
  EXPECT_FALSE(CoreLease(table).acquire_token(2s, now_));
}

TEST_F(CoreTokensTest, ContinuousPausesTakeAThirdOfTheTime) {
  constexpr int kStepCount = 1'000'000;
  int running_count = 0;
  for (int step = 0; step < kStepCount; ++step, now_ += 100us) {
    second_.pause_batch_work(now_);
    running_count += first_.acquire_token(2s, now_) ? 1 : 0;
  }
  EXPECT_NEAR(static_cast<double>(running_count) / kStepCount, 2.0 / 3, 0.03);
}

}  // namespace
}  // namespace alate
