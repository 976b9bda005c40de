#include "value/shared_space.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>
#include <vector>

namespace alate {
namespace {

TEST(SharedSpaceTest, BlocksInReusedPagesAreDistinctAndStartAsFreeOnes) {
  std::mt19937_64 generator(1);
  std::vector<std::span<uint64_t>> blocks(40);
  const auto check_and_free = [](std::span<uint64_t> block) {
    if (block.empty()) return;
    EXPECT_EQ(std::ranges::count(block, block.size()), std::ssize(block));
    free_shared_block(block.data());
  };
  const size_t initial_bytes = get_shared_space_usage().live_bytes;
  for (int step = 0; step < 1000; ++step) {
    std::span<uint64_t>& block = blocks[generator() % blocks.size()];
    check_and_free(block);
    const size_t word_count = 2 + generator() % 30000;
    block = {static_cast<uint64_t*>(allocate_shared_block(word_count * 8)), word_count};
    ASSERT_EQ(block[1], 0);
    ASSERT_EQ(find_shared_block(&block.back()), block.data());
    std::ranges::fill(block, word_count);
    if (step % 100 == 0) release_retained_shared_pages();
  }
  std::ranges::for_each(blocks, check_and_free);
  EXPECT_EQ(get_shared_space_usage().live_bytes, initial_bytes);
}

}  // namespace
}  // namespace alate
