#include "cluster/proxy/references.h"

#include <gtest/gtest.h>

#include "unit/cluster/counted_handle.h"
#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A node whose processes hold, send and drop references.
class ReferenceHolder final : public BoundStore, public Service {
  std::map<GlobalId, CountedHandle> handles_;

 public:
  explicit ReferenceHolder(SimulatedNode& node) : node(node), service(node.endpoint, *this) {
    node.endpoint.register_service(ServiceId::kProxy, *this);
  }

  BoundReference intern_reference(GlobalId id, ByteView) override {
    return &handles_.try_emplace(id, id).first->second;
  }
  BoundReference find_reference(GlobalId id) override {
    return handles_.contains(id) ? &handles_.at(id) : nullptr;
  }
  void handle_frame(NodeId source, ByteView frame) override {
    ByteReader reader(frame);
    held.push_back(service.read_reference(reader, source));
  }

  void send_reference(const BoundReference& reference, NodeId destination) {
    Bytes frame;
    ByteWriter writer(frame);
    service.write_reference(writer, destination, reference);
    node.endpoint.send_frame(destination, ServiceId::kProxy, frame);
  }

  /// Returns the number of objects and proxies that remain.
  size_t collect_garbage() {
    for (auto entry = handles_.begin(); entry != handles_.end();) {
      const GlobalId id = entry->first;
      if (entry++->second.reference_count != 0) continue;
      handles_.erase(id);
      if (id.node != node.get_id()) service.handle_proxy_collected(id);
    }
    return handles_.size();
  }

  SimulatedNode& node;
  ReferenceService service;
  std::vector<BoundReference> held;
};

struct ReferenceCluster {
  explicit ReferenceCluster(uint64_t seed) : network(seed) {
    for (SimulatedNode* node : network.add_servers(4)) holders.try_emplace(node->get_id(), *node);
    network.run_until_converged();
  }

  ReferenceHolder& get_holder(size_t index) { return std::next(holders.begin(), index)->second; }
  ReferenceHolder& draw_holder() { return get_holder(network.draw_integer(holders.size())); }

  size_t collect_garbage() {
    size_t live_count = 0;
    for (auto& [id, holder] : holders) live_count += holder.collect_garbage();
    return live_count;
  }

  SimulatedNetwork network;
  std::map<NodeId, ReferenceHolder> holders;
};

void take_random_step(ReferenceCluster& cluster, uint64_t serial) {
  SimulatedNetwork& network = cluster.network;
  ReferenceHolder& holder = cluster.draw_holder();
  if (holder.held.empty())
    holder.held.push_back(holder.intern_reference({holder.node.get_id(), serial}, {}));
  std::swap(holder.held.back(), holder.held[network.draw_integer(holder.held.size())]);
  if (network.draw_boolean(0.7))
    holder.send_reference(holder.held.back(), cluster.draw_holder().node.get_id());
  if (network.draw_boolean(0.8)) holder.held.pop_back();
  if (network.draw_boolean(0.02))
    network.block_link(holder.node.get_id(), cluster.draw_holder().node.get_id());
  if (network.draw_boolean(0.02)) network.heal_partitions();
  network.run_for(network.draw_boolean(0.02) ? 5s : network.draw_duration(0us, 400us));
}

TEST(ReferenceTest, ObjectsLiveExactlyAsLongAsTheirReferences) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    ReferenceCluster cluster(seed);
    cluster.network.conditions.loss_probability = 0.02;
    for (uint64_t step = 1; step <= 400; ++step) {
      take_random_step(cluster, step);
      cluster.collect_garbage();
      for (const auto& [node, holder] : cluster.holders) {
        for (const BoundReference& reference : holder.held) {
          const GlobalId id = get_handle(reference).get_id();
          ASSERT_TRUE(cluster.holders.at(id.node).find_reference(id)) << "step " << step;
        }
      }
    }
    cluster.network.heal_partitions();
    EXPECT_TRUE(cluster.network.run_until(
        [&] {
          for (auto& [node, holder] : cluster.holders) holder.held.clear();
          return cluster.collect_garbage() == 0;
        },
        10s));
  }
}

TEST(ReferenceTest, ForwardedReferenceOutlivesItsForwarderDuringAPartition) {
  ReferenceCluster cluster(1);
  ReferenceHolder& home = cluster.get_holder(0);
  ReferenceHolder& forwarder = cluster.get_holder(1);
  ReferenceHolder& holder = cluster.get_holder(2);
  home.send_reference(home.intern_reference({home.node.get_id(), 1}, {}), forwarder.node.get_id());
  cluster.network.run_for(1s);
  cluster.network.partition_pair(home.node.get_id(), holder.node.get_id());
  forwarder.send_reference(forwarder.held.at(0), holder.node.get_id());
  cluster.network.stop_node(forwarder.node);
  cluster.network.run_for(4min);
  EXPECT_EQ(home.collect_garbage(), 1);
  cluster.network.heal_partitions();
  cluster.network.run_for(15s);
  EXPECT_EQ(home.service.list_holders(), std::vector{holder.node.get_id()});
}

TEST(ReferenceTest, ForwarderKeepsItsReferenceUntilTheHolderHasRegistered) {
  ReferenceCluster cluster(1);
  ReferenceHolder& home = cluster.get_holder(0);
  ReferenceHolder& forwarder = cluster.get_holder(1);
  const NodeId holder = cluster.get_holder(2).node.get_id();
  home.send_reference(home.intern_reference({home.node.get_id(), 1}, {}), forwarder.node.get_id());
  cluster.network.run_for(1s);
  cluster.network.partition_pair(home.node.get_id(), holder);
  forwarder.send_reference(forwarder.held.at(0), holder);
  forwarder.held.clear();
  cluster.network.run_for(1s);
  forwarder.collect_garbage();
  cluster.network.run_for(1s);
  EXPECT_EQ(home.collect_garbage(), 1);
}

TEST(ReferenceTest, ReleaseDoesNotCancelALaterGrant) {
  ReferenceCluster cluster(1);
  ReferenceHolder& home = cluster.get_holder(0);
  ReferenceHolder& holder = cluster.get_holder(1);
  const GlobalId id{home.node.get_id(), 1};
  home.send_reference(home.intern_reference(id, {}), holder.node.get_id());
  cluster.network.run_for(1s);
  holder.held.clear();
  ASSERT_EQ(holder.collect_garbage(), 0);
  home.send_reference(home.find_reference(id), holder.node.get_id());
  cluster.network.run_for(1s);
  EXPECT_EQ(home.collect_garbage(), 1);
}

TEST(ReferenceTest, ExitedHolderIsDroppedWithinSecondsIfEveryNodeIsReachable) {
  ReferenceCluster cluster(1);
  ReferenceHolder& home = cluster.get_holder(0);
  SimulatedNode& holder = cluster.get_holder(1).node;
  home.send_reference(home.intern_reference({home.node.get_id(), 1}, {}), holder.get_id());
  cluster.network.run_for(1s);
  cluster.network.stop_node(holder);
  cluster.network.run_for(8s);
  EXPECT_EQ(home.collect_garbage(), 0);
}

TEST(ReferenceTest, CrashedHolderIsDroppedAfterItsTimeout) {
  ReferenceCluster cluster(1);
  ReferenceHolder& home = cluster.get_holder(0);
  SimulatedNode& holder = cluster.get_holder(1).node;
  home.send_reference(home.intern_reference({home.node.get_id(), 1}, {}), holder.get_id());
  cluster.network.run_for(1s);
  cluster.network.crash_node(holder);
  cluster.network.run_for(ReferenceService::kHolderTimeout);
  EXPECT_EQ(home.service.list_exports().size(), 1);
  cluster.network.run_for(15s);
  EXPECT_EQ(home.collect_garbage(), 0);
}

}  // namespace
}  // namespace alate
