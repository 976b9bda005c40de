#include "cluster/proxy/proxy_frames.h"
#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using ProxyScenario = ScriptedScenario;

TEST_F(ProxyScenario, RequestForACollectedCellIsRefused) {
  ModelNode& holder = get_node(first_client_);
  ModelNode& home = get_node(get_server(0));
  home.share_payload(holder, seal_payload({}, {{}, {home.get_memory().create_cell()}}));
  network_.run_for(1s);
  const GlobalId cell = get_handle(holder.get_memory().draw_reference()).get_id();
  holder.get_memory().clear_roots();
  network_.isolate_node(first_client_);
  holder.get_memory().collect_garbage();
  network_.run_for(ReferenceService::kHolderTimeout + 15s);
  EXPECT_EQ(home.get_memory().collect_garbage(), 0);
  network_.heal_partitions();
  network_.run_for(5s);
  std::optional<ProxyReply::Status> status;
  holder.get_cells().get_service().send_request(
      cell, {}, {}, [&](const ProxyReply& reply) { status = reply.status; });
  network_.run_for(1s);
  EXPECT_EQ(status, ProxyReply::Status::kNotApplied);
}

TEST_F(ProxyScenario, RepeatedGrantIsNotCancelledByAnEarlierRelease) {
  ModelNode& home = get_node(get_server(0));
  ModelNode& forwarder = get_node(get_server(1));
  ModelNode& holder = get_node(get_server(2));
  const auto collect_roots = [&](ModelNode& node) {
    node.get_memory().clear_roots();
    network_.run_on_node(node.get_node(), [&] { node.get_memory().collect_garbage(); });
    network_.run_for(50ms);
  };
  home.share_payload(forwarder, seal_payload({}, {{}, {home.get_memory().create_cell()}}));
  network_.run_for(1s);
  const auto forward_cell = [&] {
    forwarder.share_payload(holder,
                            seal_payload({}, {{}, {forwarder.get_memory().draw_reference()}}));
    network_.run_for(50ms);
  };
  forward_cell();
  // The home repeats its grant, which is in transit when the holder's release arrives.
  network_.stall_link(get_server(0), get_server(2), 500ms);
  Endpoint& endpoint = holder.get_node().endpoint;
  endpoint.fence_epoch(get_server(0), endpoint.get_epoch(get_server(0)));
  collect_roots(holder);
  // That grant reaches a new proxy, whose registration is in transit.
  network_.stall_link(get_server(2), get_server(0), 1500ms);
  forward_cell();
  network_.run_for(600ms);
  collect_roots(forwarder);
  collect_roots(home);
  EXPECT_EQ(home.get_memory().collect_garbage(), 1);
}

/// The first client reads the version of a cell of the first server. A round trip takes 4 ms.
class VersionScenario : public ScriptedScenario {
 protected:
  VersionScenario() {
    home_.share_payload(reader_, seal_payload({}, {{}, {cell_}}));
    network_.run_for(1s);
  }

  void read_version(const VersionReader::Callback& callback) {
    network_.run_on_node(reader_.get_node(), [&] {
      version_reader_.read_version(reader_.get_memory().find_reference(get_handle(cell_).get_id()),
                                   callback);
    });
  }

  /// Returns the version that a read gets which follows a write, while an earlier reply travels.
  std::optional<int64_t> read_behind_reply() {
    const uint64_t served_count = count_served_requests();
    read_version([](std::optional<int64_t>) {});
    network_.run_until([&] { return count_served_requests() > served_count; });
    network_.run_for(1800us);
    read_version([](std::optional<int64_t>) {});
    network_.run_for(100us);  // That request leaves, so the next one is delayed.
    home_.get_cells().start_operation(cell_, /*is_write=*/true);
    std::optional<int64_t> result;
    read_version([&](std::optional<int64_t> version) { result = version; });
    network_.run_for(30s);
    return result;
  }

  uint64_t count_served_requests() {
    return home_.get_cells().get_service().get_served_request_count();
  }

  ModelNode& reader_ = get_node(first_client_);
  ModelNode& home_ = get_node(get_server(0));
  const BoundReference cell_ = home_.get_memory().create_cell();
  VersionReader version_reader_{reader_.get_cells().get_service(), "version"};
};

TEST_F(VersionScenario, ShortDemandIsUrgentBesideOtherCellOperations) {
  SimulatedNode& reader = reader_.get_node();
  SimulatedNode& home = home_.get_node();
  const auto exhaust_urgency = [](SimulatedNode& node, NodeId peer) {
    for (int index = 0; index < 300; ++index) {
      ProxyFrames::send(node.endpoint, peer, ProxyProbeFrame());
      node.endpoint.flush();
    }
    node.urgent_packet_count = 0;
  };
  for (int round = 0; round < 10; ++round) {
    exhaust_urgency(reader, home.get_id());
    exhaust_urgency(home, reader.get_id());
    bool is_answered = false;
    read_version([&](std::optional<int64_t>) { is_answered = true; });
    EXPECT_EQ(reader.urgent_packet_count, 1);
    ASSERT_TRUE(network_.run_until([&] { return is_answered; }, 10s));
    EXPECT_GE(home.urgent_packet_count, 1);
  }

  network_.stall_link(home.get_id(), reader.get_id(), 500ms);
  read_version([](std::optional<int64_t>) {});
  network_.run_for(200ms);
  exhaust_urgency(reader, home.get_id());
  const uint64_t packet_count = reader.endpoint.get_counters().sent_packet_count;
  read_version([](std::optional<int64_t>) {});
  network_.run_for(1ms);
  EXPECT_GT(reader.endpoint.get_counters().sent_packet_count, packet_count);
  EXPECT_EQ(reader.urgent_packet_count, 0);
}

TEST_F(VersionScenario, ReadDoesNotShareAnEarlierRequest) {
  EXPECT_EQ(read_behind_reply(), 1);
  disabled_safeguard = Safeguard::kReadFreshness;
  const std::optional<int64_t> stale_version = read_behind_reply();
  disabled_safeguard = Safeguard::kNone;
  EXPECT_EQ(stale_version, 1);
}

TEST_F(VersionScenario, ContinuousReadsShareFewRequests) {
  constexpr int kReadCount = 20'000;
  int answer_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    read_version([&](std::optional<int64_t> version) { answer_count += version == 0; });
    network_.run_for(50us);
  }
  network_.run_for(30s);
  EXPECT_EQ(answer_count, kReadCount);
  EXPECT_LT(count_served_requests(), 300);  // The reads take 250 round trips.
}

TEST_F(ProxyScenario, FailedWriteIsNotAppliedAfterALaterOne) {
  ModelNode& writer = get_node(first_client_);
  ModelNode& home = get_node(get_server(0));
  home.share_payload(writer, seal_payload({}, {{}, {home.get_memory().create_cell()}}));
  network_.run_for(1s);
  const BoundReference cell = writer.get_memory().draw_reference();
  home.get_cells().delay_next_request(20s);
  writer.get_cells().start_operation(cell, /*is_write=*/true);
  network_.run_for(1s);
  network_.isolate_node(first_client_);
  network_.run_for(5s);
  network_.heal_partitions();
  network_.run_for(1s);
  writer.get_cells().start_operation(cell, /*is_write=*/true);
  network_.run_for(30s);
  EXPECT_EQ(world_.cell_history.get_version(get_handle(cell).get_id()), 1);
}

TEST_F(ProxyScenario, WriteWhoseReplyIsLostHasAnUnknownOutcome) {
  ModelNode& writer = get_node(first_client_);
  ModelNode& home = get_node(get_server(0));
  const BoundReference cell = home.get_memory().create_cell();
  home.share_payload(writer, seal_payload({}, {{}, {cell}}));
  network_.run_for(1s);
  network_.block_link(get_server(0), first_client_);
  writer.get_cells().start_operation(writer.get_memory().draw_reference(), /*is_write=*/true);
  network_.run_for(5s);
  network_.heal_partitions();
  // TearDown() fails if this write was reported as not applied.
  EXPECT_EQ(world_.cell_history.get_version(get_handle(cell).get_id()), 1);
}

TEST_F(ProxyScenario, ResumableWriteIsAppliedOnceAcrossAnOutage) {
  ModelNode& writer = get_node(get_server(0));
  ModelNode& home = get_node(first_client_);
  writer.get_cells().are_requests_resumable = true;
  home.share_payload(writer, seal_payload({}, {{}, {home.get_memory().create_cell()}}));
  network_.run_for(1s);
  const BoundReference cell = writer.get_memory().draw_reference();
  uint64_t write_count = 0;
  // The outage drops the request, the answer, or the confirmation.
  for (const Duration outage_delay : {0ms, 1ms, 10ms}) {
    // The home applies the request at once, during the outage, or after it.
    for (const Duration home_delay : {0s, 10s, 70s}) {
      home.get_cells().delay_next_request(home_delay);
      writer.get_cells().start_operation(cell, /*is_write=*/true);
      if (outage_delay > 0ms) network_.run_for(outage_delay);
      network_.isolate_node(first_client_);
      network_.run_for(1min);
      network_.heal_partitions();
      network_.run_for(2min);
      EXPECT_EQ(world_.cell_history.get_version(get_handle(cell).get_id()), ++write_count);
    }
  }
  EXPECT_EQ(world_.node_down_count, 0);
}

TEST_F(ProxyScenario, LargeUnchangedContentIsSentOnce) {
  constexpr size_t kContentSize = 30'000;
  ModelNode& reader = get_node(first_client_);
  ModelNode& home = get_node(get_server(0));
  const BoundReference cell = home.get_memory().create_cell();
  ModelMemory::get_cell_state(cell).content.blobs = {
      home.get_memory().create_blob(Bytes(kContentSize, 'x'))};
  home.share_payload(reader, seal_payload({}, {{}, {cell}}));
  for (int count = 0; count < 10; ++count) {
    network_.run_for(10s);
    reader.get_cells().start_operation(reader.get_memory().draw_reference(), /*is_write=*/false);
  }
  const uint64_t byte_count = reader.get_node().endpoint.get_counters().received_byte_count;
  EXPECT_GT(byte_count, kContentSize);
  EXPECT_LT(byte_count, 2 * kContentSize);
}

}  // namespace
}  // namespace alate
