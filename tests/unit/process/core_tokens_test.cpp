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

}  // namespace
}  // namespace alate
