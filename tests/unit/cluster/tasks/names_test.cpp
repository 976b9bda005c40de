#include <gmock/gmock.h>

#include "cluster/wire_format.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(Names, ReservationSurvivesTheCrashOfAnyServer) {
  for (size_t index = 0; index < 4; ++index) {
    TaskCluster cluster(4);
    const auto reserve_name = [&](const ContentHash& hash) {
      return cluster.wait_for_result<std::optional<NameBinding>>([&](auto on_done) {
        cluster.client->directory.bind_key("a", {BindingState::kReserved, hash}, on_done);
      });
    };
    ASSERT_TRUE(reserve_name({1}));
    cluster.network.crash_node(cluster.servers[index]->node);
    EXPECT_EQ(reserve_name({2}).value().hash, ContentHash{1});
  }
}

TEST(Names, AreNotDeniedByOtherNodesThanTheirRegistrars) {
  constexpr int kNameCount = 200;
  TaskCluster cluster(9);
  for (int index = 0; index < kNameCount; ++index) {
    ASSERT_FALSE(cluster.put_dataset(*cluster.client, std::to_string(index), "first"));
  }
  TaskNode& reader = cluster.add_client();
  for (const TaskNode* server : std::span(cluster.servers).first(4)) {
    cluster.network.partition_pair(reader.get_id(), server->get_id());
    reader.node.endpoint.watch_peer(server->get_id());
  }
  cluster.network.run_for(5s);
  for (int index = 0; index < kNameCount; ++index) {
    const std::string name = std::to_string(index);
    EXPECT_THAT(cluster.fetch_dataset(reader, name), testing::Not(HasSubstr("does not exist")));
    EXPECT_TRUE(cluster.put_dataset(reader, name, "second"));
  }
}

TEST(Names, StaleHolderListCostsOnlyARetry) {
  TaskCluster cluster(4);
  TaskNode& holder = *cluster.servers[0];
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "a", "value", {holder.get_id()}));
  ASSERT_TRUE(cluster.wait_for_group(cluster.submit_tasks({}, 1, "a")));
  holder.node.membership.set_draining(true);
  ASSERT_TRUE(cluster.network.run_until([&] { return holder.continue_drain(); }, 1s));
  EXPECT_EQ(cluster.fetch_dataset(*cluster.client, "a"), "value");
}

/// A partition outlasts the five minutes of the majority rule, and both sides bind the name "a".
class ConflictingNameTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.network.isolate_node(isolated_.get_id());
    cluster_.network.run_for(6min);
    ASSERT_FALSE(cluster_.put_dataset(isolated_, "a", "first"));
    ASSERT_FALSE(cluster_.put_dataset(*cluster_.client, "a", "second"));
  }

  TaskCluster cluster_{3};
  TaskNode& isolated_ = *cluster_.servers[0];
};

TEST_F(ConflictingNameTest, RaisesOnceBothValuesAreKnown) {
  cluster_.network.heal_partitions();
  cluster_.network.run_for(1min);
  EXPECT_THAT(cluster_.fetch_dataset(cluster_.add_client(), "a"),
              HasSubstr("two different values"));
  for (TaskNode* server : cluster_.servers) {
    EXPECT_THAT(cluster_.fetch_dataset(*server, "a"), HasSubstr("two different values"));
  }
}

TEST_F(ConflictingNameTest, ReaderNeverSeesTheSecondValue) {
  TaskNode& reader = *cluster_.client;
  // As for a task from a caller that has resolved the name on the other side.
  ASSERT_FALSE(reader.locator.check_hash("a", compute_content_hash("first")));
  EXPECT_THAT(cluster_.fetch_dataset(reader, "a"), HasSubstr("two different values"));
}

TEST_F(ConflictingNameTest, HolderRefusesARequestForTheOtherHash) {
  const auto fetch_by_hash = [&](ByteView value) {
    return cluster_.wait_for_result<Bytes>([&](auto on_done) {
      isolated_.node.requests.send_request(
          isolated_.get_id(), "dataset.fetch", encode_fields(compute_content_hash(value)) + "a",
          [on_done](std::optional<ByteView> reply) { on_done(Bytes(reply.value())); });
    });
  };
  EXPECT_THAT(fetch_by_hash("first"), HasSubstr("first"));
  EXPECT_EQ(fetch_by_hash("second"), "");
}

}  // namespace
}  // namespace alate
