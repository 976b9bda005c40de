#include "process/workers/timer_wheel.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <vector>

namespace alate {
namespace {

TEST(TimerWheel, ExpiresAnOverdueTimerAtOnce) {
  TimerWheel wheel;
  TimerNode timer;
  wheel.insert_timer(timer, 1000);
  EXPECT_EQ(wheel.pop_expired(999), nullptr);
  EXPECT_EQ(wheel.pop_expired(1000), &timer);
  wheel.insert_timer(timer, 5);
  EXPECT_EQ(wheel.pop_expired(1000), &timer);
  EXPECT_EQ(wheel.get_next_tick(), TimerWheel::kNever);
}

TEST(TimerWheel, MatchesAReferenceModelOnRandomOperations) {
  std::mt19937_64 random(1);
  TimerWheel wheel;
  std::vector<TimerNode> timers(100);
  std::map<TimerNode*, uint64_t> expected;
  uint64_t now = 123456789;
  for (int step = 0; step < 20000; ++step) {
    TimerNode& timer = timers[random() % timers.size()];
    TimerWheel::remove_timer(timer);
    expected.erase(&timer);
    if (random() % 4 != 0) {
      expected[&timer] = now + random() % (uint64_t{1} << random() % 30);
      wheel.insert_timer(timer, expected[&timer]);
    }
    now += random() % (uint64_t{1} << random() % 20);
    while (TimerNode* expired = wheel.pop_expired(now)) {
      ASSERT_LE(expected.at(expired), now);
      expected.erase(expired);
    }
    const uint64_t next_tick = wheel.get_next_tick();
    ASSERT_GT(next_tick, now);
    for (const auto& entry : expected) ASSERT_GE(entry.second, next_tick);
  }
}

}  // namespace
}  // namespace alate
