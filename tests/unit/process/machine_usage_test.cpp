#include "process/accounting/machine_usage.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

using namespace std::chrono_literals;

TEST(MachineUsage, SumsOverNodesPerAccountAndDrains) {
  std::atomic<uint64_t> buckets[1] = {};
  const Instant now(100s);
  const auto record_usage = [&](uint64_t account, Duration cpu_time, Instant time) {
    return Seconds(record_machine_usage(buckets, account, cpu_time, time)).count();
  };
  for (int node = 1; node <= 10; ++node) EXPECT_NEAR(record_usage(1, 100ms, now), 0.1 * node, 1e-3);
  EXPECT_EQ(record_usage(2, 1ms, now), 0);
  EXPECT_NEAR(record_usage(1, 1h, now), 4, 1e-3);
  EXPECT_NEAR(record_usage(1, 0s, now + 12s), 1, 1e-3);
}

}  // namespace
}  // namespace alate
