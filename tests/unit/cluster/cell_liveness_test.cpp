#include "cluster/proxy/cell_liveness.h"

#include <gtest/gtest.h>

#include "base/cell_hash.h"
#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// More than one request can have.
constexpr uint64_t kCellCount = 5000;

/// Each server has collected its cells with an odd serial.
class CellLivenessTest : public testing::Test {
 protected:
  CellLivenessTest() {
    for (SimulatedNode* node : servers_) {
      services_.emplace_back(node->endpoint, node->membership, node->requests,
                             [id = node->get_id()](uint64_t cell_hash) {
                               const uint64_t serial = decode_cell_serial(cell_hash, id);
                               return serial < kCellCount && serial % 2 == 1;
                             });
    }
    network_.run_until_converged();
  }

  /// Asks the first server about all cells of `homes`, and returns the number of dead ones of each.
  std::vector<size_t> count_dead_cells(const std::vector<NodeId>& homes) {
    std::map<uint64_t, size_t> home_indexes;
    CellLiveness::HashList cell_hashes;
    for (size_t index = 0; index < homes.size(); ++index) {
      for (uint64_t serial = 0; serial < kCellCount; ++serial)
        home_indexes[cell_hashes.emplace_back(hash_cell_id({homes[index], serial}))] = index;
    }
    std::vector<size_t> counts;
    services_.front().find_dead_cells(cell_hashes, [&](const CellLiveness::HashList& dead_hashes) {
      counts.resize(homes.size());
      for (const uint64_t cell_hash : dead_hashes) ++counts[home_indexes.at(cell_hash)];
    });
    EXPECT_TRUE(network_.run_until([&] { return !counts.empty(); }, 30s));
    return counts;
  }

  SimulatedNetwork network_{1};
  std::vector<SimulatedNode*> servers_ = network_.add_servers(3);
  std::deque<CellLiveness> services_;
};

TEST_F(CellLivenessTest, OnlyAnAnswerOfTheHomeMakesACellDead) {
  const std::vector homes = {servers_[0]->get_id(), servers_[1]->get_id(), servers_[2]->get_id()};
  constexpr size_t kDeadCount = kCellCount / 2;
  EXPECT_EQ(count_dead_cells(homes), std::vector({kDeadCount, kDeadCount, kDeadCount}));
  network_.block_link(homes[0], homes[2]);
  EXPECT_EQ(count_dead_cells(homes), std::vector<size_t>({kDeadCount, kDeadCount, 0}));
}

TEST_F(CellLivenessTest, CellsOfAnUnknownHomeAreDeadOnlyAfterTheExitOfAClient) {
  constexpr NodeId kUnknownNode = 101;
  constexpr NodeId kExitedClient = 103;
  services_.front().handle_client_exit(kExitedClient);
  EXPECT_EQ(count_dead_cells({kUnknownNode, kExitedClient}), std::vector<size_t>({0, kCellCount}));
}

}  // namespace
}  // namespace alate
