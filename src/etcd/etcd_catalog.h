#pragma once

#include <set>
#include "cluster/catalog/catalog_status.h"
#include "cluster/catalog/deferred_watches.h"
#include "etcd/page_reader.h"
#include "etcd/read_barrier.h"
#include "etcd/transaction_batcher.h"
#include "etcd/watch_streams.h"

namespace alate {

/// Which transactions with writes the catalog accepts. The others fail with kNoSpace.
enum class SpaceLeft : uint8_t { kNone, kForDeletions, kForAll };

/// Whether `space` admits `transaction`.
bool has_space_for(const CatalogTransaction& transaction, SpaceLeft space);

/// The catalog in etcd, as one machine reaches it. Not thread-safe: it runs on `reactor`, which
/// must not be driven after it is destroyed.
class EtcdCatalog final : public Catalog {
 public:
  /// `connect` reaches the current voter. `random_id` differs for each catalog of `store_id`.
  EtcdCatalog(Reactor& reactor, ConnectFunction connect, StoreId store_id, uint64_t random_id);

  void get_entry(std::string key, Callback callback) override;
  void list_entries(CatalogRange range, Callback callback) override;
  void commit_transaction(CatalogTransaction transaction, Callback callback) override;
  WatchId start_watch(std::string prefix, Revision after_revision, WatchCallback callback) override;
  void cancel_watch(WatchId watch) override { watches_.cancel_watch(watch); }

  /// Expires and retries requests. Call it at least every 100 ms.
  void handle_tick();
  /// The voter or the leader has changed, so attempts in flight may never be answered.
  void restart_attempts() { route_.client.close_connections(); }
  void set_quorum(bool has_quorum) { route_.has_quorum = has_quorum; }
  void set_space_left(SpaceLeft space) { space_left_ = space; }
  /// Whether a checksum has failed since the last call.
  bool take_corruption_flag() { return std::exchange(route_.has_returned_corrupt_record, false); }
  /// A request that times out names these as a cause.
  void set_full_disk_machines(std::set<std::string> machines) {
    full_disk_machines_ = std::move(machines);
  }
  /// Such a request also reports this, unless it is empty.
  void set_restart_notice(std::string notice) { restart_notice_ = std::move(notice); }

 private:
  PendingRequestPtr register_request(PendingRequest request);
  void queue_ordered_read(PendingRequestPtr request);
  void send_requests();

  Reactor& reactor_;
  EtcdRoute route_;
  TransactionBatcher batcher_;
  PageReader page_reader_{route_};
  ReadBarrier read_barrier_;
  WatchStreams streams_{route_};
  DeferredWatches watches_;
  RequestQueue requests_;  // By deadline.
  bool is_send_scheduled_ = false;
  std::set<std::string> full_disk_machines_;
  std::string restart_notice_;
  SpaceLeft space_left_ = SpaceLeft::kForAll;
};

}  // namespace alate
