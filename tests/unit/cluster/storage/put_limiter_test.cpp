#include "cluster/storage/files/put_limiter.h"

#include <gmock/gmock.h>

#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class PutLimiterTest : public testing::Test {
 protected:
  /// The put holds its slot for 1 ms.
  void add_put(const std::string& user, const std::string& name, size_t size = 0) {
    limiter_.acquire_slot(user, name, {Bytes(size, 'x')},
                          [=, this](PutLimiter::ReleaseFunction release_slot) {
                            started_puts_.push_back(user + " " + name);
                            endpoint_.start_timer(1ms, std::move(release_slot));
                          });
  }

  TaskCluster cluster_{1};
  Endpoint& endpoint_ = cluster_.client->node.endpoint;
  PutLimiter limiter_{endpoint_, {{0, 2}, {100, 1}}};
  std::vector<std::string> started_puts_;
};

TEST_F(PutLimiterTest, SizeClassesHaveSeparateSlots) {
  for (const char* name : {"a", "b", "c", "c", "cd", ""}) add_put("user", name, 99);
  for (const char* name : {"x", "y"}) add_put("user", name, 100);
  EXPECT_THAT(started_puts_, testing::ElementsAre("user a", "user b", "user x"));
  cluster_.network.run_for(1s);
  EXPECT_THAT(started_puts_, testing::SizeIs(8));
}

TEST_F(PutLimiterTest, OtherUsersAndNamesOvertakeAFlood) {
  for (int index = 0; index < 3000; ++index)
    add_put("user", "(tick " + std::to_string(index) + ")");
  add_put("user", "(volatility 1)");
  add_put("visitor", "(tick 999)");
  cluster_.network.run_for(20ms);
  EXPECT_LT(started_puts_.size(), 50);
  EXPECT_THAT(started_puts_, testing::IsSupersetOf({"user (volatility 1)", "visitor (tick 999)"}));
  cluster_.network.run_for(10s);
  EXPECT_THAT(started_puts_, testing::SizeIs(3002));
}

}  // namespace
}  // namespace alate
