#include "cluster/proxy/cycle_collector.h"

#include <gtest/gtest.h>

#include <list>

#include "cluster/wire_format.h"
#include "unit/cluster/counted_handle.h"
#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A node whose cells each hold one reference, and whose processes swap those with their own.
class CellNode final : public BoundStore {
  struct Object {
    explicit Object(GlobalId id) : handle(id), content(id) {}

    CountedHandle handle;
    GlobalId content;  ///< A proxy refers only to itself.
    uint32_t last_use_mark = 0;
  };
  std::map<GlobalId, Object> objects_;
  uint32_t mark_ = 0;

 public:
  explicit CellNode(SimulatedNode& node)
      : node(node),
        references(node.endpoint, *this),
        collector(node.endpoint, node.membership, node.requests, references,
                  [this](GlobalId id, uint32_t mark) {
                    return has_object(id) && objects_.at(id).last_use_mark < mark;
                  }) {
    node.requests.register_method("swap", std::bind_front(&CellNode::handle_swap, this));
  }

  BoundReference intern_reference(GlobalId id, ByteView) override {
    Object& object = objects_.try_emplace(id, id).first->second;
    object.last_use_mark = mark_;
    return &object.handle;
  }
  BoundReference find_reference(GlobalId id) override {
    return has_object(id) ? intern_reference(id, {}) : nullptr;
  }
  bool has_object(GlobalId id) const { return objects_.contains(id); }

  GlobalId create_cell(uint64_t serial) {
    return get_handle(intern_reference({node.get_id(), serial}, {})).get_id();
  }

  /// Makes `receiver` hold the object with `id`, as a message with no delay would.
  void pass_reference(GlobalId id, CellNode& receiver) {
    const Bytes bytes = encode_reference(receiver.node.get_id(), id);
    ByteReader reader(bytes);
    receiver.held.push_back(receiver.references.read_reference(reader, node.get_id()));
  }

  /// Stores `content` in `cell`, and holds the previous content once the reply arrives.
  void swap_content(const BoundReference& cell, const BoundReference& content) {
    const GlobalId id = get_handle(cell).get_id();
    node.requests.send_request(
        id.node, "swap",
        encode_fields(id) + encode_reference(id.node, get_handle(content).get_id()),
        [this, id, pin = requested_cells_.insert(requested_cells_.end(), cell)](auto reply) {
          requested_cells_.erase(pin);
          if (!reply) return;
          ASSERT_FALSE(reply->empty()) << "a cell was freed during a request";
          ByteReader reader(*reply);
          held.push_back(references.read_reference(reader, id.node));
        });
  }

  /// Returns the number of objects and proxies that remain.
  size_t collect_garbage() {
    ++mark_;
    const std::vector<const BoundHandle*> exports = references.list_granted_objects();
    std::vector<GlobalId> live_ids;
    const auto add_reachable = [&](GlobalId id) {
      for (; std::ranges::count(live_ids, id) == 0; id = objects_.at(id).content)
        live_ids.push_back(id);
    };
    for (const auto& [id, object] : objects_) {
      if (object.handle.reference_count > std::ranges::count(exports, &object.handle))
        add_reachable(id);
    }
    const size_t rooted_count = live_ids.size();
    for (const BoundHandle* handle : exports) add_reachable(handle->get_id());
    collector.report_graph(build_graph(std::span(live_ids).subspan(rooted_count)));

    for (auto entry = objects_.begin(); entry != objects_.end();) {
      const GlobalId id = entry++->first;
      if (std::ranges::count(live_ids, id) != 0) continue;
      objects_.erase(id);
      if (id.node != node.get_id()) references.handle_proxy_collected(id);
    }
    return objects_.size();
  }

  SimulatedNode& node;
  ReferenceService references;
  CycleCollector collector;
  std::vector<BoundReference> held;

 private:
  Bytes encode_reference(NodeId destination, GlobalId id) {
    Bytes bytes;
    ByteWriter writer(bytes);
    references.write_reference(writer, destination, find_reference(id));
    return bytes;
  }

  void handle_swap(ReplyAddress address, ByteView request) {
    ByteReader reader(request);
    const auto id = reader.read_fixed<GlobalId>();
    GlobalId content = get_handle(references.read_reference(reader, address.node)).get_id();
    if (!find_reference(id)) return node.requests.send_reply(address, {});
    std::swap(objects_.at(id).content, content);
    node.requests.send_reply(address, encode_reference(address.node, content));
  }

  IdleGraph build_graph(std::span<const GlobalId> ids) const {
    IdleGraph graph{.collection_mark = mark_};
    for (const GlobalId id : ids) {
      graph.vertices.push_back({id});
      const auto target = std::ranges::find(ids, objects_.at(id).content);
      if (target != ids.end()) graph.vertices.back().targets.push_back(target - ids.begin());
    }
    return graph;
  }

  std::list<BoundReference> requested_cells_;
};

class CycleCollectorTest : public testing::TestWithParam<int> {
 protected:
  CycleCollectorTest() {
    for (SimulatedNode* node : network.add_servers(4)) nodes.try_emplace(node->get_id(), *node);
    network.run_until_converged();
  }

  CellNode& draw_node() {
    return std::next(nodes.begin(), network.draw_integer(nodes.size()))->second;
  }

  void take_random_step(uint64_t serial) {
    CellNode& node = draw_node();
    std::vector<BoundReference>& held = node.held;
    if (held.empty() || network.draw_boolean(0.2)) {
      CellNode& home = draw_node();
      home.pass_reference(home.create_cell(serial), node);
    }
    std::swap(held.back(), held[network.draw_integer(held.size())]);
    node.swap_content(held.back(), held[network.draw_integer(held.size())]);
    held.pop_back();
    if (held.size() > 1) held.pop_back();
    if (network.draw_boolean(0.01))
      network.block_link(node.node.get_id(), draw_node().node.get_id());
    if (network.draw_boolean(0.05)) network.heal_partitions();
    network.run_for(network.draw_duration(0us, network.draw_boolean(0.5) ? 200us : 400ms));
    draw_node().collect_garbage();
  }

  SimulatedNetwork network{static_cast<uint64_t>(GetParam())};
  std::map<NodeId, CellNode> nodes;
};

TEST_P(CycleCollectorTest, FreesExactlyTheUnreachableCells) {
  network.conditions.loss_probability = 0.02;
  for (uint64_t step = 1; step <= 1500; ++step) {
    take_random_step(step);
    for (const auto& [node_id, node] : nodes) {
      for (const BoundReference& reference : node.held) {
        const GlobalId id = get_handle(reference).get_id();
        ASSERT_TRUE(nodes.at(id.node).has_object(id)) << "step " << step;
      }
    }
  }
  network.heal_partitions();
  size_t live_count = 0;
  for (int second = 0; second < 60; ++second) {
    network.run_for(1s);
    live_count = 0;
    for (auto& [node_id, node] : nodes) {
      node.held.clear();
      live_count += node.collect_garbage();
    }
  }
  EXPECT_EQ(live_count, 0);
}

TEST_P(CycleCollectorTest, KeepsACycleWhoseRootMovesBetweenTwoReports) {
  CellNode& left = nodes.begin()->second;
  CellNode& right = nodes.rbegin()->second;
  const GlobalId left_cell = left.create_cell(1);
  const GlobalId right_cell = right.create_cell(1);
  left.pass_reference(left_cell, right);
  right.pass_reference(right_cell, right);
  right.swap_content(right.held[0], right.held[1]);
  right.swap_content(right.held[1], right.held[0]);
  network.run_for(1s);
  left.collect_garbage();

  right.pass_reference(left_cell, left);
  right.held.clear();
  for (int second = 0; second < 3; ++second) {
    network.run_for(1s);
    right.collect_garbage();
  }
  EXPECT_TRUE(right.has_object(right_cell));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CycleCollectorTest, testing::Range(0, 20));

}  // namespace
}  // namespace alate
