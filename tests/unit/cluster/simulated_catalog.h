#pragma once

#include <deque>
#include <map>

#include "cluster/catalog/catalog_state.h"
#include "unit/cluster/simulated_network.h"

namespace alate {

/// The voters of a simulated cluster's catalog. Consensus is modelled, not run: there is one state,
/// and a node either has access to it or has not.
class SimulatedQuorum {
 public:
  explicit SimulatedQuorum(SimulatedNetwork& network) : network_(network) {}

  /// No node has access for `duration`.
  void start_outage(Duration duration);
  void end_outage() { outage_end_time_ = {}; }
  /// Outside an outage, a server has access if it is connected to a majority of the servers that
  /// have not crashed, and a client if it is connected to such a server.
  bool has_access(const SimulatedNode& node) const;

  SimulatedNetwork& get_network() { return network_; }
  CatalogState& get_state() { return state_; }

  Duration max_delay = std::chrono::milliseconds(2);  ///< Of a request, and again of its reply.
  /// The default leaves room for the last retry and for clock drift.
  Duration request_timeout = kCatalogTimeout - std::chrono::seconds(1);
  /// That a request or its reply is lost although the node has access.
  double failure_probability = 0;
  /// Transactions with `needs_second_disk` are applied, but then fail.
  bool is_second_disk_stalled = false;
  /// When the caller of the last request that was lost in that way sees it fail.
  Instant last_failure_time;

 private:
  SimulatedNetwork& network_;
  CatalogState state_{/*history_limit=*/64};  // Short, so that watches are compacted.
  Instant outage_end_time_;
};

/// One node's access to a SimulatedQuorum. A transaction that fails with kUnknown has committed,
/// commits up to kMaxCommitDelay later, also after a crash of the node, or never does.
class SimulatedCatalog final : public Catalog {
 public:
  static constexpr std::chrono::seconds kMaxCommitDelay{8};

  SimulatedCatalog(SimulatedQuorum& quorum, SimulatedNode& node) : quorum_(quorum), node_(node) {}
  ~SimulatedCatalog() override;

  void get_entry(std::string key, Callback callback) override;
  void list_entries(CatalogRange range, Callback callback) override;
  void commit_transaction(CatalogTransaction transaction, Callback callback) override;
  WatchId start_watch(std::string prefix, Revision after_revision, WatchCallback callback) override;
  void cancel_watch(WatchId watch) override;

  uint64_t get_request_count() const { return request_count_; }

 private:
  struct Request {
    std::function<CatalogResult()> apply;
    Callback callback;
    bool is_write = false;
    bool needs_second_disk = false;
    Instant deadline;
  };
  struct Watch {
    WatchCallback callback;
    WatchId subscription = 0;
    std::deque<WatchUpdate> queued_updates;
  };

  void send_request(Request request);
  void deliver_request(const Request& request);
  void fail_request(const Request& request, bool was_sent);
  void complete_request(const Request& request, const CatalogResult& result, Duration delay);
  void schedule_watch_delivery(WatchId id, Duration delay);
  Duration draw_delay() { return network_.draw_duration({}, quorum_.max_delay); }

  SimulatedQuorum& quorum_;
  SimulatedNode& node_;
  SimulatedNetwork& network_ = quorum_.get_network();
  CatalogState& state_ = quorum_.get_state();
  std::map<WatchId, Watch> watches_;
  WatchId watch_count_ = 0;
  uint64_t request_count_ = 0;
};

}  // namespace alate
