#include "loops/scalar_trial.h"

#include <gtest/gtest.h>

#include <thread>

namespace alate::loops {
namespace {

/// Acts as native code whose 100 timed iterations take at least 1 ms, with one poll among them.
double run_trial(double batch_nanoseconds) {
  LoopCountdown countdown;
  start_trial(countdown, &countdown, 100, batch_nanoseconds);
  countdown.iteration_count = 0;
  EXPECT_FALSE(advance_trial(countdown));
  EXPECT_EQ(countdown.iteration_count, 100);
  countdown.iteration_count = 40;
  EXPECT_FALSE(advance_trial(countdown));
  EXPECT_EQ(countdown.site, &countdown);
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  countdown.iteration_count = 0;
  const double speedup = advance_trial(countdown).value();
  EXPECT_EQ(countdown.site, nullptr);
  return speedup;
}

TEST(ScalarTrialTest, ReportsTheSpeedupOfTheBatch) {
  EXPECT_GT(run_trial(1e4), 99);
  EXPECT_LT(run_trial(1e15), 1);
}

TEST(ScalarTrialTest, SurvivesOnlyAFewPausesOfAnotherLoop) {
  const int trial_site = 0;
  const int paused_site = 0;
  LoopCountdown countdown;
  start_trial(countdown, &trial_site, 100, 1e4);
  pause_batches(countdown, &paused_site);
  EXPECT_EQ(countdown.site, &trial_site);
  for (int index = 0; index < 100; ++index) pause_batches(countdown, &paused_site);
  EXPECT_EQ(countdown.site, &paused_site);
  end_pause(countdown);
  EXPECT_EQ(countdown.site, nullptr);
}

}  // namespace
}  // namespace alate::loops
