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

}  // namespace
}  // namespace alate
