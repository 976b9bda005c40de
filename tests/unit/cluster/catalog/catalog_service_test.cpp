#include "cluster/catalog/catalog_service.h"

#include <gtest/gtest.h>

#include <deque>

#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

struct DisconnectedLink final : RemoteCatalog::Link {
  void send_message(ByteView /*message*/) override {}
};

TEST(CatalogService, AClientFindsTheServerThatHasAQuorum) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SimulatedNetwork network(seed);
    DisconnectedLink link;
    std::deque<CatalogService> services;
    for (SimulatedNode* server : network.add_servers(3)) {
      CatalogService& service = services.emplace_back(server->endpoint, server->membership);
      if (services.size() == 2) {
        service.use_memory();
      } else {
        service.use_link(link, 1);
      }
    }
    ASSERT_TRUE(network.run_until_converged());
    SimulatedNode& client = network.add_client();
    CatalogService& service = services.emplace_back(client.endpoint, client.membership);
    service.use_any_server();
    EXPECT_TRUE(network.run_until([&] { return service.get_status().has_quorum; }))
        << "seed " << seed;
  }
}

TEST(CatalogService, AReadSucceedsAlthoughItsHostIsSilent) {
  for (size_t index = 0; index < 3; ++index) {
    SimulatedNetwork network(1);
    std::deque<CatalogService> services;
    const auto servers = network.add_servers(3);
    for (SimulatedNode* server : servers)
      services.emplace_back(server->endpoint, server->membership).use_memory();
    ASSERT_TRUE(network.run_until_converged());
    SimulatedNode& client = network.add_client();
    CatalogService& service = services.emplace_back(client.endpoint, client.membership);
    service.use_any_server();
    network.run_for(std::chrono::seconds(2));
    network.pause_node(*servers[index]);
    bool has_succeeded = false;
    service.get_catalog().commit_transaction(
        {{{"key"}}}, [&](const CatalogResult& result) { has_succeeded = !result.failure; });
    network.run_for(std::chrono::milliseconds(2500));
    EXPECT_TRUE(has_succeeded) << "server " << index;
  }
}

}  // namespace
}  // namespace alate
