#include "process/accounting/memory_share.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "process/accounting/machine_limit.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

TEST(MemoryShareTest, OthersCannotPushItOverItsLimit) {
  const auto budget = std::make_shared<MemoryBudget>();
  budget->max_bytes = 6400;
  MemoryShare steady(budget, 2, {});
  MemoryShare runaway(budget, 3, {});
  const MemoryShare late(budget, 4, {});
  steady.charge_memory(2100);
  steady.update_reservation(INT32_MAX);
  EXPECT_EQ(steady.get_limit(), 3200);
  EXPECT_EQ(runaway.get_limit(), 2700 / 3 * 2);
  runaway.set_retained_bytes(2700);
  EXPECT_EQ(late.get_limit(), 100);
  runaway.set_retained_bytes(5000);
  EXPECT_EQ(steady.get_limit(), 3150);
  EXPECT_EQ(late.get_limit(), 6400 / 4096);  // The minimum, because the reserve is exhausted.
  // A reservation does not grow while the node is full.
  steady.charge_memory(600);
  steady.update_reservation(INT32_MAX);
  EXPECT_EQ(steady.get_limit(), 3150);
}

TEST(MemoryShareTest, OwnReservationDoesNotLowerLimit) {
  const auto budget = std::make_shared<MemoryBudget>();
  budget->max_bytes = 6400;
  MemoryShare share(budget, 2, {});
  const MemoryShare other(budget, 3, {});
  share.charge_memory(1800);
  budget->reserved_bytes = share.update_reservation(INT32_MAX);
  EXPECT_EQ(other.get_limit(), 1666);
  share.charge_memory(1200);
  EXPECT_EQ(share.get_limit(), 3200);
}

TEST(MemoryShareTest, ManyClientsStayWithinTheBudget) {
  const auto budget = std::make_shared<MemoryBudget>();
  budget->max_bytes = 1 << 30;
  std::deque<MemoryShare> shares;
  for (PayerId payer = 2; payer < 402; ++payer) {
    MemoryShare& share = shares.emplace_back(budget, payer, PayerName());
    EXPECT_GE(share.get_limit(), 256 << 10);
    while (share.get_limit() > share.get_used_bytes()) {
      share.charge_memory(share.get_limit() - share.get_used_bytes());
    }
  }
  EXPECT_LT(budget->used_bytes, budget->max_bytes);
}

TEST(MemoryShareTest, CountsTheUnchargedAllocationsOfOthers) {
  const auto budget = std::make_shared<MemoryBudget>();
  budget->max_bytes = 6400;
  MemoryShare first(budget, 2, {});
  const MemoryShare second(budget, 3, {});
  EXPECT_TRUE(first.allocation_counter->try_add_bytes(3000, first.get_limit()));
  EXPECT_FALSE(second.allocation_counter->try_add_bytes(3000, second.get_limit()));
  EXPECT_TRUE(second.allocation_counter->try_add_bytes(1000, second.get_limit()));
  first.add_unverified_bytes(3000);
  EXPECT_EQ(second.get_unverified_headroom(), 2600);
}

TEST(MachineLimitTest, NodesWithLargeSharesDivideHalfOfTheAvailableMemory) {
  constexpr int64_t kGib = int64_t{1} << 30;
  constexpr MachineMemory kMemory{16 * kGib, 12 * kGib};
  std::array<std::atomic<uint64_t>, 8> slots{};
  const Instant now(100s);
  EXPECT_EQ(MachineLimit(slots, 0).exchange_demand(kGib, kMemory, now), 6 * kGib);
  EXPECT_EQ(MachineLimit(slots, 1).exchange_demand(5 * kGib, kMemory, now), 5 * kGib);
  EXPECT_EQ(MachineLimit(slots, 2).exchange_demand(kGib, kMemory, now), 2 * kGib);
  EXPECT_EQ(MachineLimit(slots, 2).exchange_demand(kGib, kMemory, now + 10s), 6 * kGib);
  EXPECT_EQ(MachineLimit({}, 0).exchange_demand(kGib, {16 * kGib, 0}, now), 2 * kGib);
}

}  // namespace
}  // namespace alate
