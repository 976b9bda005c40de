#include "process/workers/task_batching.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

TEST(TaskBatching, DelaysOnlyTheOutputThatFollowsATransmittedTask) {
  TaskBatching batching;
  const Instant start_time = Clock::now();
  EXPECT_TRUE(batching.try_begin_output(start_time));
  batching.record_task();
  EXPECT_TRUE(batching.try_begin_output(start_time));
  const Instant end_time = start_time + TaskBatching::kInterval;
  EXPECT_FALSE(batching.try_begin_output(end_time - Duration(1)));
  EXPECT_TRUE(batching.try_begin_output(end_time));
  EXPECT_TRUE(batching.try_begin_output(end_time));
}

}  // namespace
}  // namespace alate
