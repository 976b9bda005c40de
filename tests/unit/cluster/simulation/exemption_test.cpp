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
    EXPECT_EQ(outages.is_denied_half_of_cluster(first_client_, start), count >= 2);
    EXPECT_EQ(outages.is_denied_all_servers(first_client_, start), count == 4);
  }
  EXPECT_FALSE(outages.is_denied_half_of_cluster(second_client_, start));
  EXPECT_FALSE(outages.is_denied_half_of_cluster(first_client_, start + 7s));
}

TEST_F(Exemption, OnlyAClientWithoutContactWithTheHomeMayLoseACell) {
  const SimulatedNode& home = get_node(first_client_).get_node();
  SimulatedNode& forwarder = get_node(get_server(0)).get_node();
  const NodeId unknown_client = simulation_.add_client();
  network_.stop_node(forwarder);
  network_.run_for(1s);
  for (const NodeId client : {unknown_client, second_client_}) {
    History history;
    CellHistory cell_history(network_, history);
    const GlobalId cell{home.get_id(), 1};
    cell_history.record_holder(home, cell);
    cell_history.record_holder(forwarder, cell);
    cell_history.record_collection(cell, /*has_moved=*/false);
    cell_history.check_lifetime(get_node(client).get_node(), cell, /*may_have_successor=*/false);
    EXPECT_EQ(history.get_violation().empty(), client == unknown_client);
  }
}

}  // namespace
}  // namespace alate
