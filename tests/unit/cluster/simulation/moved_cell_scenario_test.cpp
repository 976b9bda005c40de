#include "cluster/wire_format.h"
#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// The first server has a cell, and the first client a proxy of it.
class MovedCellScenario : public ScriptedScenario {
 protected:
  MovedCellScenario() { share_cell(home_, first_client_); }

  BoundReference find_cell(NodeId node) {
    return get_node(node).get_memory().find_reference(cell_);
  }

  void share_cell(NodeId source, NodeId destination) {
    get_node(source).share_payload(get_node(destination),
                                   seal_payload({}, {{}, {find_cell(source)}}));
    network_.run_for(1s);
  }

  void start_write(NodeId node) {
    ++write_count_;
    network_.run_on_node(get_node(node).get_node(), [&] {
      get_node(node).get_cells().start_operation(find_cell(node), /*is_write=*/true);
    });
  }

  void start_move() {
    network_.run_on_node(get_node(home_).get_node(), [&] {
      get_node(home_).get_cells().get_migration().evict_cells(get_server(1));
    });
  }

  void drain_and_stop_node(NodeId node) {
    const auto is_stopped = std::make_shared<bool>(false);
    simulation_.drain_and_stop_node(get_node(node), [is_stopped] { *is_stopped = true; });
    ASSERT_TRUE(simulation_.wait_until([&] { return *is_stopped; }));
  }

  void expect_applied_writes() {
    network_.run_for(30s);
    EXPECT_EQ(world_.cell_history.count_failed_operations(), 0);
    EXPECT_EQ(world_.cell_history.get_version(cell_), write_count_);
  }

  void expect_applied_request_during_drain(NodeId requester, Dependencies dependencies) {
    Bytes writes;
    ByteWriter writer(writes);
    write_fixed_list(writer, std::vector<size_t>());
    const auto status = std::make_shared<std::optional<ProxyReply::Status>>();
    get_node(requester).get_cells().get_service().send_request(
        cell_, {}, seal_payload(writes, std::move(dependencies)),
        [status](const ProxyReply& reply) { *status = reply.status; });
    drain_and_stop_node(home_);
    network_.run_for(30s);
    EXPECT_EQ(*status, ProxyReply::Status::kApplied);
  }

  const NodeId home_ = get_server(0);
  const GlobalId cell_ = get_handle(get_node(home_).get_memory().draw_reference()).get_id();
  size_t write_count_ = 0;
};

TEST_F(MovedCellScenario, WriteDuringTheMoveIsKept) {
  start_move();
  start_write(home_);
  network_.run_for(1s);
  start_write(first_client_);
  expect_applied_writes();
}

TEST_F(MovedCellScenario, FailureOfTheDestinationLeavesTheCellAtHome) {
  start_move();
  network_.crash_node(get_node(get_server(1)).get_node());
  start_write(home_);
  expect_applied_writes();
  EXPECT_EQ(get_handle(find_cell(home_)).get_successor(), nullptr);
}

TEST_F(MovedCellScenario, RequestAtTheFormerHomeIsAppliedAtTheNewOne) {
  get_node(home_).get_cells().delay_next_request(1s);
  start_write(first_client_);
  start_move();
  network_.run_for(100ms);
  start_write(home_);
  expect_applied_writes();
}

TEST_F(MovedCellScenario, DrainWaitsForADelayedRequest) {
  get_node(home_).get_cells().delay_next_request(3s);
  start_write(first_client_);
  drain_and_stop_node(home_);
  expect_applied_writes();
}

TEST_F(MovedCellScenario, DrainWaitsForADelayedRequestOfAnUnregisteredNode) {
  get_node(home_).get_cells().delay_next_request(3s);
  expect_applied_request_during_drain(second_client_, {});
}

TEST_F(MovedCellScenario, DrainWaitsForAHolderThatTheHomeHasNotHeardFrom) {
  network_.stall_link(second_client_, home_, 2500ms);
  share_cell(first_client_, second_client_);
  start_write(second_client_);
  drain_and_stop_node(home_);
  expect_applied_writes();
}

TEST_F(MovedCellScenario, DrainWaitsForAnUnregisteredHolderWhoseForwarderHasExited) {
  network_.stall_link(second_client_, home_, 2500ms);
  share_cell(first_client_, second_client_);
  start_write(second_client_);
  network_.stop_node(get_node(first_client_).get_node());
  drain_and_stop_node(home_);
  expect_applied_writes();
}

TEST_F(MovedCellScenario, DrainWaitsForARequestThatIsHeldForABlob) {
  const BlobPtr blob = get_node(first_client_)
                           .get_memory()
                           .create_blob("large", Bytes(2 * BlobManifest::kChunkSize, 'x'));
  network_.stall_lane(first_client_, home_, Lane::kBulk, 900ms);
  expect_applied_request_during_drain(first_client_, {{blob}, {}});
}

TEST_F(MovedCellScenario, ProxyIsSentOnAfterEveryFormerHomeIsGone) {
  drain_and_stop_node(home_);
  const BoundReference successor = get_handle(find_cell(first_client_)).get_successor();
  ASSERT_NE(successor, nullptr);
  drain_and_stop_node(get_handle(successor).get_id().node);
  share_cell(first_client_, second_client_);
  start_write(second_client_);
  expect_applied_writes();
}

TEST_F(MovedCellScenario, HolderThatTheHomeDoesNotKnowFollows) {
  network_.partition_pair(home_, second_client_);
  share_cell(first_client_, second_client_);
  drain_and_stop_node(home_);
  start_write(second_client_);
  expect_applied_writes();
}

TEST_F(MovedCellScenario, HolderThatMissesTheDrainFollows) {
  network_.isolate_node(first_client_);
  drain_and_stop_node(home_);
  network_.run_for(1min);
  network_.heal_partitions();
  network_.run_for(5s);
  start_write(first_client_);
  expect_applied_writes();
}

TEST_F(MovedCellScenario, DrainingNodesDoNotDelegateANoticeToEachOther) {
  network_.isolate_node(first_client_);
  start_move();
  network_.run_for(1s);
  for (const NodeId id : {home_, get_server(1)}) {
    SimulatedNode& node = get_node(id).get_node();
    network_.run_on_node(node, [&] { node.membership.set_draining(true); });
  }
  ModelNode& destination = get_node(get_server(1));
  network_.run_on_node(destination.get_node(),
                       [&] { destination.get_cells().get_migration().evict_cells(home_); });
  network_.run_for(5s);
  const EndpointCounters& counters = destination.get_node().endpoint.get_counters();
  const uint64_t initial_count = counters.sent_packet_count;
  network_.run_for(10s);
  EXPECT_LT(counters.sent_packet_count - initial_count, 1000);
  network_.heal_partitions();
  network_.run_for(5s);
  EXPECT_NE(get_handle(find_cell(first_client_)).get_successor(), nullptr);
}

}  // namespace
}  // namespace alate
