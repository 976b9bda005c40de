#include "process/speculation/speculation_budget.h"

#include <gtest/gtest.h>

#include <random>

namespace alate {
namespace {

TEST(SpeculationBudgetTest, FirstCheckpointNeedsNoUncachedRead) {
  EXPECT_GE(SpeculationBudget(10 << 20).get_max_checkpoint_bytes(), 10 << 20);
}

TEST(SpeculationBudgetTest, ReadAfterARollbackIsUncached) {
  SpeculationBudget budget(0);
  budget.record_commit(100, int64_t{1} << 30);
  budget.record_rollback(100);
  EXPECT_EQ(budget.get_max_checkpoint_bytes(), 0);
}

// Each span is a run of reads between two interactions.
TEST(SpeculationBudgetTest, CopiesCostAtMostAMultipleOfTheReadsThatTheyReplace) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 generator(seed);
    const auto draw_magnitude = [&](int max_exponent) {
      return int64_t{1} << generator() % (max_exponent + 1);
    };
    const int64_t heap_bytes = draw_magnitude(26);
    const int64_t read_cost =
        seed % 2 == 0 ? SpeculationBudget::kLocalReadCost : SpeculationBudget::kMinRemoteReadCost;
    SpeculationBudget budget(0);
    const int64_t initial_credit = budget.get_max_checkpoint_bytes();
    int64_t copied_bytes = 0;
    int64_t total_read_cost = 0;
    for (int span = 0; span < 300; ++span) {
      int64_t read_count = draw_magnitude(static_cast<int>(seed % 12));
      total_read_cost += read_count * read_cost;
      for (; read_count > 0; --read_count) {
        const int64_t max_bytes = budget.get_max_checkpoint_bytes();
        copied_bytes += std::min(max_bytes, heap_bytes);
        if (max_bytes >= heap_bytes) {
          budget.record_commit(heap_bytes, (read_count - 1) * read_cost);
          break;
        }
        if (max_bytes > 0) budget.record_failed_checkpoint(max_bytes);
        budget.record_uncached_read(read_cost);
      }
    }
    EXPECT_LE(copied_bytes, 2 * (initial_credit + total_read_cost)) << seed;
  }
}

}  // namespace
}  // namespace alate
