#include "cluster/transfer/transfer.h"

#include <gmock/gmock.h>

#include <random>

#include "unit/cluster/fake_blob_store.h"
#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr size_t kBodySize = 80 * BlobManifest::kChunkSize + 17;

/// A node with a service that records the frames that it receives.
struct TransferNode final : Service {
  explicit TransferNode(SimulatedNode& node)
      : node(node), transfer(node.endpoint, node.membership, store) {
    node.endpoint.register_service(ServiceId::kProxy, *this);
  }

  void send_blob(TransferNode& destination, Bytes label, BlobPtr blob, uint64_t order_key = 0) {
    Payload payload{.bytes = std::move(label)};
    if (blob) payload.dependencies.blobs.push_back(std::move(blob));
    transfer.send_payload_frame(destination.node.get_id(), ServiceId::kProxy, "", {&payload, 1},
                                order_key);
  }
  void handle_frame(NodeId source, ByteView frame) override {
    ByteReader reader(frame);
    const Payload payload = transfer.read_payload(reader, source);
    labels.push_back(payload.dependencies.is_refused ? "refused" : payload.bytes);
    for (const BlobPtr& blob : payload.dependencies.blobs) {
      last_body_hash = compute_content_hash(FakeBlobStore::get_body(blob));
    }
  }
  void handle_epoch_end(NodeId peer) override { ended_epochs.insert(peer); }
  const EndpointCounters& get_counters() const { return node.endpoint.get_counters(); }

  SimulatedNode& node;
  FakeBlobStore store;
  Transfer transfer;
  std::vector<Bytes> labels;
  ContentHash last_body_hash{};
  std::set<NodeId> ended_epochs;
};

Bytes generate_body(size_t size) {
  std::minstd_rand generator(size);
  Bytes body(size, '\0');
  std::ranges::generate(body, generator);
  return body;
}

class TransferTest : public testing::TestWithParam<uint64_t> {
 protected:
  explicit TransferTest(uint64_t seed = 1) : network_(seed) {}

  void start_nodes(size_t node_count, size_t machine_count = 0) {
    for (SimulatedNode* node : network_.add_servers(node_count, machine_count)) {
      nodes_.emplace_back(*node);
    }
    ASSERT_TRUE(network_.run_until_converged());
  }
  bool run_until_received(const TransferNode& node, size_t frame_count) {
    return network_.run_until([&] { return node.labels.size() == frame_count; });
  }
  bool run_until_released(Duration timeout) {
    const auto is_empty = [](TransferNode& node) {
      return node.node.is_crashed ||
             (node.store.collect_blobs() == 0 && node.transfer.get_entry_count() == 0);
    };
    return network_.run_until(
        [&] { return std::ranges::count_if(nodes_, is_empty) == std::ssize(nodes_); }, timeout);
  }

  SimulatedNetwork network_;
  std::deque<TransferNode> nodes_;
  const Bytes body_ = generate_body(kBodySize);
};

TEST_F(TransferTest, SendsSmallBlobsOnceWithNoRoundTrip) {
  start_nodes(2);
  const BlobPtr child = nodes_[0].store.create_blob(Bytes(30000, 'c'));
  const BlobPtr parent = nodes_[0].store.create_blob("parent", {}, {.blobs = {child}});
  EXPECT_TRUE(
      nodes_[0].transfer.prepare_dependencies(nodes_[1].node.get_id(), {.blobs = {parent}}));
  for (int index = 0; index < 20; ++index) nodes_[0].send_blob(nodes_[1], "frame", parent);
  ASSERT_TRUE(run_until_received(nodes_[1], 20));
  EXPECT_EQ(nodes_[1].store.collect_blobs(), 2);
  EXPECT_LT(nodes_[0].get_counters().sent_byte_count, 40000);
}

TEST_F(TransferTest, PushesBodiesWithinTheBudgetWithNoRoundTrip) {
  start_nodes(2);
  const Bytes body = body_.substr(0, 2 * BlobManifest::kChunkSize + 5);
  const BlobPtr first = nodes_[0].store.create_blob("first", body);
  const BlobPtr second = nodes_[0].store.create_blob("second", body);
  const NodeId destination = nodes_[1].node.get_id();
  size_t push_budget = body.size() + 1;
  EXPECT_TRUE(
      nodes_[0].transfer.prepare_dependencies(destination, {.blobs = {first}}, &push_budget));
  EXPECT_FALSE(
      nodes_[0].transfer.prepare_dependencies(destination, {.blobs = {second}}, &push_budget));
  nodes_[1].store.body_admission = BlobStore::Admission::kWait;
  nodes_[0].send_blob(nodes_[1], "pushed", first);
  ASSERT_TRUE(run_until_received(nodes_[1], 1));
  EXPECT_EQ(nodes_[1].last_body_hash, compute_content_hash(body));
}

TEST_F(TransferTest, PushEndsTheDownloadFromAnotherSenderAtAnyStage) {
  start_nodes(3);
  const NodeId destination = nodes_[2].node.get_id();
  for (size_t round = 0; round < 40; ++round) {
    const Bytes body = body_.substr(round, 3 * BlobManifest::kChunkSize);
    const bool is_delayed = round % 2 == 0;
    nodes_[2].store.body_admission =
        is_delayed ? BlobStore::Admission::kWait : BlobStore::Admission::kAccept;
    nodes_[0].send_blob(nodes_[2], "fetched", nodes_[0].store.create_blob("head", body));
    network_.run_for(round * 200us);
    const BlobPtr blob = nodes_[1].store.create_blob("head", body);
    size_t push_budget = SIZE_MAX;
    ASSERT_TRUE(
        nodes_[1].transfer.prepare_dependencies(destination, {.blobs = {blob}}, &push_budget));
    nodes_[1].send_blob(nodes_[2], "pushed", blob);
    ASSERT_TRUE(run_until_received(nodes_[2], 2 * round + 2));
    EXPECT_EQ(nodes_[2].last_body_hash, compute_content_hash(body));
  }
  EXPECT_TRUE(nodes_[2].ended_epochs.empty());
}

TEST_F(TransferTest, RefusedPushEndsNoEpoch) {
  start_nodes(2);
  nodes_[1].store.small_blob_admission = BlobStore::Admission::kRefuse;
  const BlobPtr blob = nodes_[0].store.create_blob("head", body_.substr(0, 5000));
  size_t push_budget = SIZE_MAX;
  nodes_[0].transfer.prepare_dependencies(nodes_[1].node.get_id(), {.blobs = {blob}}, &push_budget);
  nodes_[0].send_blob(nodes_[1], "pushed", blob);
  ASSERT_TRUE(run_until_received(nodes_[1], 1));
  EXPECT_THAT(nodes_[1].labels, ElementsAre("refused"));
  EXPECT_TRUE(nodes_[1].ended_epochs.empty());
}

TEST_F(TransferTest, HoldsOnlyFramesWithTheSameOrderKey) {
  start_nodes(2);
  const BlobPtr large = nodes_[0].store.create_blob("large", body_);
  const BlobPtr small = nodes_[0].store.create_blob("small", {}, {.blobs = {large}});
  nodes_[0].send_blob(nodes_[1], "first", small, 1);
  nodes_[0].send_blob(nodes_[1], "second", nullptr, 1);
  nodes_[0].send_blob(nodes_[1], "unrelated", nullptr, 2);
  ASSERT_TRUE(run_until_received(nodes_[1], 3));
  EXPECT_THAT(nodes_[1].labels, ElementsAre("unrelated", "first", "second"));
}

TEST_F(TransferTest, DelayedDownloadReclaimsOnlyThePinsThatNoHeldFrameNeeds) {
  start_nodes(2);
  FakeBlobStore& store = nodes_[0].store;
  const BlobPtr unused = store.create_blob("unused");
  const BlobPtr needed = store.create_blob("needed");
  nodes_[0].send_blob(nodes_[1], "first", unused);
  nodes_[1].store.body_admission = BlobStore::Admission::kWait;
  const Payload payload{"second", {.blobs = {needed, store.create_blob("large", body_)}}};
  nodes_[0].transfer.send_payload_frame(nodes_[1].node.get_id(), ServiceId::kProxy, "",
                                        {&payload, 1});
  network_.run_for(1s);
  EXPECT_THAT(nodes_[1].labels, ElementsAre("first"));
  EXPECT_EQ(nodes_[1].store.collect_blobs(), 1);
  nodes_[1].store.body_admission = BlobStore::Admission::kAccept;
  nodes_[0].send_blob(nodes_[1], "third", unused);
  ASSERT_TRUE(run_until_received(nodes_[1], 3));
  EXPECT_THAT(nodes_[1].labels, ElementsAre("first", "second", "third"));
}

TEST_F(TransferTest, RefusalEndsNoEpochAndCanBeRetried) {
  start_nodes(2);
  const BlobPtr large = nodes_[0].store.create_blob("large", body_);
  const BlobPtr parent = nodes_[0].store.create_blob("parent", {}, {.blobs = {large}});
  nodes_[1].store.body_admission = BlobStore::Admission::kRefuse;
  nodes_[0].send_blob(nodes_[1], "first", parent);
  network_.run_for(2s);
  nodes_[1].store.body_admission = BlobStore::Admission::kAccept;
  nodes_[0].send_blob(nodes_[1], "second", parent);
  ASSERT_TRUE(run_until_received(nodes_[1], 2));
  EXPECT_THAT(nodes_[1].labels, ElementsAre("refused", "second"));
  EXPECT_TRUE(nodes_[0].ended_epochs.empty());
}

TEST_F(TransferTest, KeepsADependencyWhosePinEndsWhileAnotherDownloads) {
  start_nodes(3, 2);
  const BlobPtr slow = nodes_[1].store.create_blob("slow", "body");
  nodes_[1].send_blob(nodes_[0], "source", slow);
  ASSERT_TRUE(run_until_received(nodes_[0], 1));
  // Another node pins `fast` at the sender, which therefore releases it after a few seconds.
  const BlobPtr fast = nodes_[1].store.create_blob("fast", "body");
  nodes_[0].send_blob(nodes_[1], "pin", nodes_[0].store.create_blob("fast", "body"));
  ASSERT_TRUE(run_until_received(nodes_[1], 1));
  network_.partition_pair(nodes_[0].node.get_id(), nodes_[2].node.get_id());
  network_.run_for(3800ms);
  nodes_[1].send_blob(nodes_[2], "parent",
                      nodes_[1].store.create_blob("parent", {}, {{fast, slow}}));
  EXPECT_TRUE(network_.run_until([&] {
    nodes_[2].store.collect_blobs();
    return !nodes_[2].labels.empty();
  }));
}

TEST_F(TransferTest, DeliversToTheSendingNode) {
  start_nodes(1);
  nodes_[0].send_blob(nodes_[0], "frame", nodes_[0].store.create_blob("large", body_));
  nodes_[0].store.collect_blobs();
  ASSERT_TRUE(run_until_received(nodes_[0], 1));
  EXPECT_EQ(nodes_[0].last_body_hash, compute_content_hash(body_));
}

TEST_F(TransferTest, DownloadsOnceFromTwoSenders) {
  start_nodes(3);
  for (int index : {0, 1}) {
    nodes_[index].send_blob(nodes_[2], "frame", nodes_[index].store.create_blob("large", body_));
  }
  ASSERT_TRUE(run_until_received(nodes_[2], 2));
  EXPECT_LT(nodes_[2].get_counters().received_byte_count, kBodySize * 11 / 10);
}

TEST_F(TransferTest, BroadcastCostsEachNodeAtMostThreeCopies) {
  start_nodes(151, 8);
  const Bytes body = generate_body(8 * BlobManifest::kChunkSize);
  const BlobPtr blob = nodes_[0].store.create_blob("large", body);
  std::vector<uint64_t> initial_counts;
  initial_counts.reserve(nodes_.size());
  for (TransferNode& node : nodes_) initial_counts.push_back(node.get_counters().sent_byte_count);
  for (TransferNode& node : nodes_) nodes_[0].send_blob(node, "frame", blob);
  for (TransferNode& node : nodes_) ASSERT_TRUE(run_until_received(node, 1));
  for (size_t index = 0; index < nodes_.size(); ++index) {
    EXPECT_EQ(nodes_[index].last_body_hash, compute_content_hash(body));
    EXPECT_LT(nodes_[index].get_counters().sent_byte_count - initial_counts[index],
              body.size() * 7 / 2);
  }
}

TEST_F(TransferTest, BroadcastLimitsTheDownloadsOfAMachineAndResumesAfterFailures) {
  constexpr size_t kLimit = TransferSender::kMaxDownloadsPerMachine;
  start_nodes(2 * kLimit + 10, 1);
  const BlobPtr blob = nodes_[0].store.create_blob("large", generate_body(1 << 20));
  for (size_t index = 1; index <= kLimit; ++index) network_.crash_node(nodes_[index].node);
  for (TransferNode& node : nodes_) nodes_[0].send_blob(node, "frame", blob);
  network_.run_for(2s);
  EXPECT_EQ(nodes_.back().transfer.get_entry_count(), 0);
  for (TransferNode& node : nodes_)
    EXPECT_TRUE(node.node.is_crashed || run_until_received(node, 1));
}

TEST_F(TransferTest, FetchesFromTheSenderWhenItsSourceCrashes) {
  start_nodes(4, 1);
  const BlobPtr blob = nodes_[0].store.create_blob("large", body_);
  for (int index : {1, 2, 3}) nodes_[0].send_blob(nodes_[index], "frame", blob);
  network_.run_for(milliseconds(2));
  ASSERT_THAT(nodes_[2].labels, ElementsAre());
  network_.crash_node(nodes_[1].node);
  for (int index : {2, 3}) {
    ASSERT_TRUE(run_until_received(nodes_[index], 1));
    EXPECT_EQ(nodes_[index].last_body_hash, compute_content_hash(body_));
  }
  network_.run_for(seconds(1));
  EXPECT_TRUE(nodes_[0].ended_epochs.contains(nodes_[1].node.get_id()));
}

TEST_F(TransferTest, DropsPinsAndDownloadsOfACrashedSender) {
  start_nodes(2);
  nodes_[0].send_blob(nodes_[1], "frame", nodes_[0].store.create_blob("small"));
  nodes_[0].send_blob(nodes_[1], "frame", nodes_[0].store.create_blob("large", body_));
  network_.run_for(milliseconds(2));
  ASSERT_EQ(nodes_[1].transfer.get_entry_count(), 2);
  network_.crash_node(nodes_[0].node);
  EXPECT_TRUE(run_until_released(seconds(5)));
}

TEST_F(TransferTest, SpreadsItsProbesOfIdleSendersAndDropsTheirPins) {
  constexpr size_t kClientCount = 100;
  start_nodes(40);
  std::vector<BlobPtr> blobs;
  for (size_t index = 0; index < kClientCount; ++index) {
    TransferNode& client = nodes_.emplace_back(network_.add_client());
    client.send_blob(nodes_[0], "frame",
                     blobs.emplace_back(client.store.create_blob(std::to_string(index))));
  }
  network_.run_for(seconds(5));
  const Transfer& transfer = nodes_[0].transfer;
  ASSERT_EQ(transfer.get_entry_count(), kClientCount);
  for (TransferNode& node : nodes_) {
    if (node.node.membership.get_self().is_client) network_.crash_node(node.node);
  }
  // A pin is dropped when the probe of its sender fails.
  for (int round = 0; round < 21; ++round) {
    const size_t previous_count = transfer.get_entry_count();
    network_.run_for(seconds(15));
    EXPECT_LE(previous_count - transfer.get_entry_count(), kClientCount / 4);
  }
  EXPECT_EQ(transfer.get_entry_count(), 0);
}

TEST_F(TransferTest, ReleasesABlobThatTwoNodesPinForEachOther) {
  start_nodes(2);
  nodes_[0].send_blob(nodes_[1], "frame", nodes_[0].store.create_blob("code"));
  nodes_[1].send_blob(nodes_[0], "frame", nodes_[1].store.create_blob("code"));
  ASSERT_TRUE(run_until_received(nodes_[0], 1) && run_until_received(nodes_[1], 1));
  EXPECT_TRUE(run_until_released(seconds(6)));
  nodes_[0].send_blob(nodes_[1], "again", nodes_[0].store.create_blob("code"));
  EXPECT_TRUE(run_until_received(nodes_[1], 2));
}

class SeededTransferTest : public TransferTest {
 protected:
  SeededTransferTest() : TransferTest(GetParam()) {}
};

// Two senders build different trees for one blob while a recipient crashes and a pair is cut off.
TEST_P(SeededTransferTest, CrossingBroadcastsCompleteDespiteFaults) {
  start_nodes(10, 2);
  network_.conditions.loss_probability = 0.002;
  network_.conditions.reorder_probability = 0.01;
  std::vector<size_t> order = {2, 3, 4, 5, 6, 7, 8, 9};
  std::mt19937_64 generator(GetParam());
  for (int sender : {0, 1}) {
    const BlobPtr blob = nodes_[sender].store.create_blob("large", body_);
    std::ranges::shuffle(order, generator);
    for (const size_t index : order) nodes_[sender].send_blob(nodes_[index], "frame", blob);
  }
  network_.run_for(network_.draw_duration({}, milliseconds(10)));
  std::ranges::shuffle(order, generator);
  network_.crash_node(nodes_[order.back()].node);
  order.pop_back();
  network_.partition_pair(nodes_[order[0]].node.get_id(), nodes_[order[1]].node.get_id());
  for (const size_t index : order) {
    ASSERT_TRUE(run_until_received(nodes_[index], 2));
    EXPECT_EQ(nodes_[index].last_body_hash, compute_content_hash(body_));
  }
  EXPECT_TRUE(run_until_released(seconds(10)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededTransferTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace alate
