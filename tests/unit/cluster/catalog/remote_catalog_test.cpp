#include "cluster/catalog/remote_catalog.h"

#include <gtest/gtest.h>

#include "cluster/catalog/catalog_frames.h"
#include "cluster/catalog/catalog_session.h"
#include "cluster/catalog/memory_catalog.h"

namespace alate {
namespace {

using Kind = CatalogFailure::Kind;

/// A RemoteCatalog whose session serves a MemoryCatalog that retains three changes.
class RemoteCatalogTest : public testing::Test, public PacketSink, public RemoteCatalog::Link {
 protected:
  void send_packet(NodeId, Lane, ByteView, ByteView) override {}
  void send_message(ByteView message) override { session_->handle_message(message); }

  void connect_session() {
    session_ = std::make_unique<CatalogSession>(
        memory_, std::bind_front(&RemoteCatalog::handle_message, &remote_));
    remote_.handle_connected();
  }
  void disconnect_session() {
    session_.reset();
    remote_.handle_disconnected();
  }
  void run_timers(Duration delay = std::chrono::milliseconds(1)) {
    endpoint_.advance_time(endpoint_.get_now() + delay);
    endpoint_.handle_timeout();
  }
  void put_keys(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) state_.commit_transaction({.writes = {{key, "value"}}});
    run_timers();
  }
  Catalog::Callback make_recorder() {
    return [this](const CatalogResult& result) { results_.push_back(result); };
  }
  WatchId watch_prefix(const std::string& prefix) {
    return remote_.start_watch(prefix, state_.get_revision(), [this](const WatchUpdate& update) {
      for (const CatalogChange& change : update.changes) watched_ += change.key + " ";
      if (update.is_compacted) watched_ += "compacted";
    });
  }
  bool has_failed(size_t index, Kind kind) const {
    const std::optional<CatalogFailure>& failure = results_.at(index).failure;
    return failure && failure->kind == kind;
  }

  Endpoint endpoint_{{.node_id = 1}, *this};
  CatalogState state_{3};
  MemoryCatalog memory_{endpoint_, state_};
  RemoteCatalog remote_{endpoint_, *this, [](const CatalogStatus&) {}};
  std::unique_ptr<CatalogSession> session_;
  std::vector<CatalogResult> results_;
  std::string watched_;
};

TEST_F(RemoteCatalogTest, ConflictReturnsTheCurrentEntry) {
  connect_session();
  remote_.commit_transaction({{{"key"}}, {{"key", "first"}}}, make_recorder());
  remote_.commit_transaction({{{"key"}}, {{"key", "second"}}}, make_recorder());
  EXPECT_TRUE(results_.empty());
  run_timers();
  EXPECT_TRUE(results_.at(0).is_committed);
  EXPECT_FALSE(results_.at(1).is_committed);
  EXPECT_EQ(results_[1].entries.at(0).value, "first");
  EXPECT_EQ(results_[1].entries[0].revision, results_[0].revision);
}

TEST_F(RemoteCatalogTest, UnsentTransactionIsNeverApplied) {
  remote_.commit_transaction({.writes = {{"key", "value"}}}, make_recorder());
  run_timers(kCatalogTimeout);
  EXPECT_TRUE(has_failed(0, Kind::kNotApplied));
  connect_session();
  EXPECT_FALSE(state_.get_entry("key").entries[0].exists());
}

TEST_F(RemoteCatalogTest, DisconnectionFailsATransactionAndRepeatsARead) {
  connect_session();
  remote_.commit_transaction({.writes = {{"key", "value"}}}, make_recorder());
  remote_.get_entry("key", make_recorder());
  disconnect_session();
  connect_session();
  run_timers();
  ASSERT_EQ(results_.size(), 2);
  EXPECT_TRUE(has_failed(0, Kind::kUnknown));
  EXPECT_EQ(results_[1].entries.at(0).value, "value");
}

TEST_F(RemoteCatalogTest, WatchResumesUntilItsHistoryIsCompacted) {
  connect_session();
  watch_prefix("k");
  put_keys({"k1", "other"});
  disconnect_session();
  put_keys({"k2"});
  connect_session();
  put_keys({"k3"});
  disconnect_session();
  put_keys({"k4", "k5", "k6", "k7"});
  connect_session();
  put_keys({"k8"});
  EXPECT_EQ(watched_, "k1 k2 k3 compacted");
}

TEST_F(RemoteCatalogTest, OversizedBacklogEndsAWatchAsCompacted) {
  session_ = std::make_unique<CatalogSession>(
      memory_, std::bind_front(&RemoteCatalog::handle_message, &remote_),
      [] { return CatalogSession::kMaxWatchBacklogBytes; });
  remote_.handle_connected();
  watch_prefix("k");
  put_keys({"k1", "k2"});
  EXPECT_EQ(watched_, "compacted");
}

TEST_F(RemoteCatalogTest, ReadUsesTheNextSessionWhileAWriteWaitsForTheFormerOne) {
  std::vector<Bytes> late_messages;
  session_ = std::make_unique<CatalogSession>(
      memory_, [&](ByteView message) { late_messages.emplace_back(message); });
  remote_.handle_connected();
  remote_.commit_transaction({{{"key"}}, {{"key", "value"}}}, make_recorder());
  remote_.get_entry("key", make_recorder());
  run_timers();
  remote_.close_connection();
  connect_session();
  run_timers();
  ASSERT_EQ(results_.size(), 1);
  EXPECT_EQ(results_[0].entries.at(0).value, "value");
  for (const Bytes& message : late_messages) remote_.handle_late_message(message);
  ASSERT_EQ(results_.size(), 2);
  EXPECT_TRUE(results_[1].is_committed);
}

TEST_F(RemoteCatalogTest, WriteThatTheFormerSessionDidNotApplyUsesTheNextOne) {
  // This catalog never answers.
  struct DisconnectedLink final : RemoteCatalog::Link {
    void send_message(ByteView /*message*/) override {}
  } link;
  RemoteCatalog unreachable{endpoint_, link, [](const CatalogStatus&) {}};
  session_ = std::make_unique<CatalogSession>(unreachable, [](ByteView /*message*/) {});
  remote_.handle_connected();
  remote_.commit_transaction({{{"key"}}, {{"key", "value"}}}, make_recorder());
  remote_.close_connection();
  connect_session();
  remote_.handle_late_message(
      CatalogFrames::encode(CatalogResultFrame{1, {.failure = CatalogFailure{Kind::kNotApplied}}}));
  run_timers();
  ASSERT_EQ(results_.size(), 1);
  EXPECT_TRUE(results_[0].is_committed);
}

TEST_F(RemoteCatalogTest, CancelledWatchGetsNoQueuedChange) {
  connect_session();
  const WatchId watch = watch_prefix("k");
  state_.commit_transaction({.writes = {{"k1", "value"}}});
  remote_.cancel_watch(watch);
  run_timers();
  EXPECT_EQ(watched_, "");
}

TEST_F(RemoteCatalogTest, AnotherClusterIdEndsAWatch) {
  connect_session();
  session_->report_status({.cluster_id = 1});
  watch_prefix("k");
  session_->report_status({.cluster_id = 2});
  put_keys({"k1"});
  EXPECT_EQ(watched_, "compacted");
}

}  // namespace
}  // namespace alate
