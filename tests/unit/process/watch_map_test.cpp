#include "process/messaging/watch_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace alate {
namespace {

TEST(WatchMapTest, MatchesAnOrderedMapWhileItGrowsAndShrinks) {
  std::mt19937_64 generator(1);
  for (const uint64_t key_count : {1, 3, 20, 5000}) {
    WatchMap watches;
    std::map<int64_t, int64_t> expected;
    for (int64_t step = 0; step < 120000; ++step) {
      const auto number = static_cast<int64_t>(generator() % key_count);
      const Value key = Value::from_fixnum(number);
      ASSERT_EQ(watches.contains(key), expected.contains(number));
      const uint64_t insertion_percent = step / 40000 == 1 ? 2 : 70;
      if (generator() % 100 < insertion_percent) {
        ASSERT_EQ(watches.insert_watch(key, {Watch::Kind::kLink, Value::from_fixnum(step)}),
                  expected.emplace(number, step).second);
        continue;
      }
      const std::optional<Watch> watch = watches.remove_watch(key);
      const auto entry = expected.extract(number);
      ASSERT_EQ(watch ? watch->peer.get_fixnum() : -1, entry ? entry.mapped() : -1);
    }
    std::map<int64_t, int64_t> actual;
    watches.visit_watches([&](Value key, const Watch& watch) {
      actual.emplace(key.get_fixnum(), watch.peer.get_fixnum());
    });
    EXPECT_EQ(actual, expected);
  }
}

}  // namespace
}  // namespace alate
