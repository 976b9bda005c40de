#include "base/block_allocator.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <span>
#include <thread>
#include <vector>

namespace alate {
namespace {

template <typename Function>
void run_with_allocator(const Function& function) {
  BlockAllocator allocator;
  std::thread([&] {
    allocator.attach_thread();
    function();
  }).join();
}

TEST(BlockAllocatorTest, AReusedBlockFitsEverySizeOfItsClass) {
  run_with_allocator([] {
    for (size_t size = 1; size < 10000; ++size) {
      void* block = BlockAllocator::allocate_block(size);
      ASSERT_GE(malloc_usable_size(block), size);
      BlockAllocator::free_block(block, size);
    }
  });
}

TEST(BlockAllocatorTest, BlocksThatPassBetweenThreadsDoNotOverlap) {
  for (int round = 0; round < 3; ++round) {
    std::vector<std::span<size_t>> blocks;
    run_with_allocator([&] {
      for (size_t index = 0; index < 50000; ++index) {
        const size_t length = 1 + index % 40;
        blocks.emplace_back(
            static_cast<size_t*>(BlockAllocator::allocate_block(length * sizeof(size_t))), length);
        std::ranges::fill(blocks.back(), index);
      }
    });
    run_with_allocator([&] {
      for (size_t index = 0; index < blocks.size(); ++index) {
        EXPECT_EQ(std::ranges::count(blocks[index], index), std::ssize(blocks[index]));
        BlockAllocator::free_block(blocks[index].data(), blocks[index].size_bytes());
      }
    });
  }
  BlockAllocator::release_shared_pool();
}

}  // namespace
}  // namespace alate
