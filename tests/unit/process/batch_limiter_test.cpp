#include "process/workers/batch_limiter.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

using namespace std::chrono_literals;

class BatchLimiterTest : public testing::Test {
 protected:
  /// Returns the indexes of the workers that may run batch work, once all have asked twice.
  std::vector<size_t> list_admitted_workers() {
    std::vector<size_t> indexes;
    for (size_t count = 0; count < 8; ++count) {
      if (limiter_.admit_worker(count % 4, &batch_account_, now_ += 1us) && count >= 4)
        indexes.push_back(count % 4);
    }
    return indexes;
  }

  BatchLimiter limiter_{4};
  Instant now_{1000s};
  int batch_account_ = 0;
  int interactive_account_ = 0;
};

TEST_F(BatchLimiterTest, ReservesWorkersOnlyWhileAnotherAccountIsInteractive) {
  limiter_.record_interactive_task(&batch_account_, now_);
  EXPECT_EQ(list_admitted_workers().size(), 4);
  limiter_.record_interactive_task(&interactive_account_, now_);
  EXPECT_EQ(list_admitted_workers().size(), 2);
  now_ += BatchLimiter::kReservationDuration;
  EXPECT_EQ(list_admitted_workers().size(), 4);
}

TEST_F(BatchLimiterTest, AdmitsTheOtherWorkersAfterOneTurn) {
  limiter_.record_interactive_task(&interactive_account_, now_);
  EXPECT_EQ(list_admitted_workers(), (std::vector<size_t>{0, 1}));
  now_ += BatchLimiter::kTurnDuration;
  EXPECT_EQ(list_admitted_workers(), (std::vector<size_t>{2, 3}));
}

}  // namespace
}  // namespace alate
