#pragma once

#include <list>
#include <memory>

#include "cluster/catalog/catalog.h"
#include "cluster/catalog/catalog_status.h"
#include "etcd/etcd_client.h"

namespace alate {

/// With two machines, one has a majority of the voters and commits alone. This catalog completes a
/// transaction that has `needs_second_disk` only once the etcd of find_second_member() has applied
/// its revision, which etcd does after it has synced the entry.
///
/// It contacts that etcd before the commit too, so that a transaction that could not be confirmed
/// is rarely applied.
class SecondDiskCatalog final : public Catalog {
 public:
  using StoreConnectFunction = std::function<void(StoreId, const StreamConnectionPtr&)>;

  /// `connect` reaches the client socket of a store's etcd.
  SecondDiskCatalog(Reactor& reactor, Catalog& catalog, StoreConnectFunction connect);

  void get_entry(std::string key, Callback callback) override {
    catalog_.get_entry(std::move(key), std::move(callback));
  }
  void list_entries(CatalogRange range, Callback callback) override {
    catalog_.list_entries(std::move(range), std::move(callback));
  }
  void commit_transaction(CatalogTransaction transaction, Callback callback) override;
  WatchId start_watch(std::string prefix, Revision after_revision,
                      WatchCallback callback) override {
    return catalog_.start_watch(std::move(prefix), after_revision, std::move(callback));
  }
  void cancel_watch(WatchId watch) override { catalog_.cancel_watch(watch); }

  /// Also expires requests. Call it at least every 100 ms.
  void handle_status(const CatalogStatus& status);

 private:
  enum class Step : uint8_t { kContact, kCommit, kCopy, kDone };
  struct Request {
    CatalogTransaction transaction;
    Callback callback;
    Instant start_time;
    Step step = Step::kContact;
    bool has_writes = false;
    CatalogResult result;
  };
  using RequestPtr = std::shared_ptr<Request>;

  void start_commit(const RequestPtr& request);
  void fail_request(Request& request, const std::string& reason);
  static void complete_request(Request& request, const CatalogResult& result);
  void schedule_poll(Duration delay);
  void poll_second_member();
  /// The second member had applied `revision` at some time after `poll_time`.
  void advance_requests(Revision revision, Instant poll_time);

  Reactor& reactor_;
  Catalog& catalog_;
  EtcdClient client_;
  std::optional<CatalogStatus::Member> second_member_;
  bool has_quorum_ = false;
  std::list<RequestPtr> requests_;  // By `start_time`.
  bool is_polling_ = false;
};

}  // namespace alate
