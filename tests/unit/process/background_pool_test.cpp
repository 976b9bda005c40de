#include "process/workers/background_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <numeric>

#include "value/mutator_scope.h"

namespace alate {
namespace {

TEST(BackgroundPoolTest, RunsTheWorkOfOneKeyInOrder) {
  std::vector<int> expected(1000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> actual;
  std::promise<void> completion;
  BackgroundPool pool;
  for (const int index : expected) {
    pool.submit_work(&actual, [&, index] { actual.push_back(index); });
    pool.submit_work(&expected[index], [] {});
  }
  pool.submit_work(&actual, [&] { completion.set_value(); });
  completion.get_future().wait();
  EXPECT_EQ(actual, expected);
}

TEST(BackgroundPoolTest, BlockedWorkDelaysTheSafepointButNoOtherKey) {
  std::promise<void> start;
  std::promise<void> release;
  std::atomic<bool> has_finished = false;
  BackgroundPool pool;
  pool.submit_work(&start, [&] {
    start.set_value();
    release.get_future().wait();
    has_finished = true;
  });
  start.get_future().wait();
  EXPECT_TRUE(pool.has_work(&start));
  EXPECT_FALSE(pool.has_work(&release));
  pool.submit_work(&release, [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    release.set_value();
  });
  MutatorScope::await_open_scopes();
  EXPECT_TRUE(has_finished);
}

}  // namespace
}  // namespace alate
