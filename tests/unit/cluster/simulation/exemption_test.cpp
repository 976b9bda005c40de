// Each exemption of the simulator's checks applies to its reason, and not to a similar history.

#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using Exemption = ScriptedScenario;

TEST_F(Exemption, FailureOfTheCatalogDeniesNoServer) {
  OutageHistory& outages = world_.outages;
  const Instant start = network_.get_now();
  world_.storage.quorum.failure_probability = 0.05;
  outages.sample_nodes();
  for (size_t count = 0; count <= 4; ++count) {
    if (count > 0) outages.record_link_outage(first_client_, get_server(count - 1), 1s);
    EXPECT_EQ(outages.is_denied_all_servers(first_client_, start), count == 4);
  }
  EXPECT_FALSE(outages.is_denied_all_servers(second_client_, start));
  EXPECT_FALSE(outages.is_denied_all_servers(first_client_, start + 7s));
}

TEST_F(Exemption, OnlyAClientWithoutContactWithTheHomeMayLoseACell) {
  const SimulatedNode& home = get_node(first_client_).get_node();
  SimulatedNode& forwarder = get_node(get_server(0)).get_node();
  const NodeId unknown_client = simulation_.add_client();
  network_.stop_node(forwarder);
  network_.run_for(1s);
  const auto is_loss_excused = [&](NodeId client) {
    History history;
    CellHistory cell_history(network_, history);
    const GlobalId cell{home.get_id(), 1};
    cell_history.record_holder(home, cell);
    cell_history.record_holder(forwarder, cell);
    cell_history.record_collection(cell, /*has_moved=*/false);
    cell_history.check_lifetime(get_node(client).get_node(), cell, /*may_have_successor=*/false);
    return history.get_violation().empty();
  };
  EXPECT_FALSE(is_loss_excused(unknown_client));
  network_.run_for(4s);
  EXPECT_TRUE(is_loss_excused(unknown_client));
  EXPECT_FALSE(is_loss_excused(second_client_));
}

TEST_F(Exemption, UnreliableCatalogExcusesOnlyOperationsThatOverlapAFailedRequest) {
  SimulatedQuorum& quorum = world_.storage.quorum;
  const Instant start = network_.get_now();
  quorum.failure_probability = 1;
  world_.outages.sample_nodes();
  EXPECT_FALSE(world_.outages.has_storage_outage(first_client_, start));
  SimulatedCatalog catalog(quorum, get_node(get_server(0)).get_node());
  catalog.get_entry("key", [](const CatalogResult&) {});
  network_.run_for(100ms);
  quorum.failure_probability = 0;
  network_.run_for(kCatalogTimeout);
  EXPECT_TRUE(world_.outages.has_storage_outage(first_client_, start));
  EXPECT_FALSE(world_.outages.has_storage_outage(first_client_, network_.get_now()));
}

TEST(WriteExemption, ToleratesTwoOfFiveMachinesAndOneOfFour) {
  for (const size_t machine_count : {4, 5}) {
    Simulation simulation(1, machine_count);
    const NodeId client = simulation.add_client();
    simulation.get_network().run_for(6s);
    OutageHistory& outages = simulation.get_world().outages;
    outages.sample_nodes();
    for (size_t count = 1; count <= 3; ++count) {
      outages.record_disk_outage(simulation.get_nodes()[count]->get_member().machine, 1s);
      const Instant now = simulation.get_network().get_now();
      EXPECT_EQ(outages.has_write_outage(client, now), count > machine_count - 3);
      EXPECT_EQ(outages.has_storage_outage(client, now), count > 1);
    }
  }
}

}  // namespace
}  // namespace alate
