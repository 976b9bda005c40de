#include "etcd/transaction_batcher.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

TEST(TransactionBatcherTest, RefusedWriteAwaitsAQuorumNearItsDeadline) {
  Reactor reactor;
  EtcdRoute route{{reactor, [](const StreamConnectionPtr& connection) { connection->close(); }}};
  TransactionBatcher batcher(route, "lane/", 1);
  const auto request =
      std::make_shared<PendingRequest>(PendingRequest{.transaction = {.writes = {{"key", "1"}}},
                                                      .callback = [](const CatalogResult&) {},
                                                      .deadline = Clock::now()});
  batcher.add_request(request);
  // Returns whether the request was sent, once any attempt has been refused.
  const auto attempt_write = [&] {
    route.is_usable = true;
    batcher.send_batches();
    const bool was_sent = request->may_have_applied;
    while (request->may_have_applied) {
      reactor.wait_for_events(reactor.prepare_wait(std::chrono::milliseconds(1)));
      reactor.dispatch_events();
    }
    return was_sent;
  };

  EXPECT_TRUE(attempt_write());
  EXPECT_FALSE(attempt_write());
  route.has_quorum = true;
  EXPECT_TRUE(attempt_write());
  route.has_quorum = false;
  request->deadline = Clock::now() + std::chrono::hours(1);
  EXPECT_TRUE(attempt_write());
}

}  // namespace
}  // namespace alate
