#include "base/backoff.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

using namespace std::chrono_literals;

TEST(Backoff, DoublesUpToTheMaximumUntilItIsReset) {
  Backoff backoff({.min_delay = 10ms, .max_delay = 50ms});
  for (const Duration expected : {10ms, 20ms, 40ms, 50ms, 50ms})
    EXPECT_EQ(backoff.take_delay(), expected);
  backoff.set_delay(1s);
  EXPECT_EQ(backoff.take_delay(), 1s);
  EXPECT_EQ(backoff.get_delay(), 50ms);
  EXPECT_FALSE(backoff.is_at_minimum());
  backoff.reset_delay();
  EXPECT_TRUE(backoff.is_at_minimum());
}

}  // namespace
}  // namespace alate
