#include "base/attained_service.h"

#include <gtest/gtest.h>

#include <optional>

namespace alate {
namespace {

using namespace std::chrono_literals;

class AttainedServiceTest : public testing::Test {
 protected:
  /// Runs the account for `cpu_time` in each of 1,000 periods of 10 ms.
  void run_periodically(Duration cpu_time) {
    for (int count = 0; count < 1000; ++count) {
      service_.add_time(cpu_time);
      budget_.refund_run(service_, cpu_time, now_ += 10ms);
    }
  }

  std::shared_ptr<AttainedService::UserTotal> user_total_ =
      std::make_shared<AttainedService::UserTotal>();
  AttainedService service_{user_total_};
  RefundBudget budget_;
  Instant now_{1000s};
};

TEST_F(AttainedServiceTest, AUserHasTheSumOfItsLiveAccounts) {
  std::optional<AttainedService> other(user_total_);
  other->add_time(40ms);
  other->decay_time(0.5);
  service_.add_time(5ms);
  EXPECT_EQ(service_.get_rank().user_service, 25ms);
  other.reset();
  EXPECT_EQ(service_.get_rank().user_service, 5ms);
}

TEST_F(AttainedServiceTest, InheritanceOnlyRaisesTheService) {
  service_.inherit_time(30ms);
  service_.inherit_time(10ms);
  EXPECT_EQ(service_.get_time(), 30ms);
}

TEST_F(AttainedServiceTest, AFeedThatKeepsUpAgainReturnsToNoService) {
  service_.add_time(500ms);
  run_periodically(4ms);
  EXPECT_EQ(service_.get_time(), 0ms);
}

TEST_F(AttainedServiceTest, BlockingBrieflyRefundsOnlyHalfOfTheTime) {
  run_periodically(9ms);
  EXPECT_NEAR(Seconds(service_.get_time()).count(), 4, 0.02);
}

}  // namespace
}  // namespace alate
