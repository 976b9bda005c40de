#pragma once

#include "cluster/catalog/catalog.h"
#include "cluster/catalog/catalog_state.h"
#include "cluster/catalog/deferred_watches.h"
#include "cluster/channel/endpoint.h"

namespace alate {

/// One node's access to a CatalogState in this OS process. A request takes effect during the call,
/// and its callback runs from a timer of `endpoint`. Several catalogs may share a state.
class MemoryCatalog final : public Catalog {
 public:
  /// `state` must outlive the catalog, and `endpoint` must not be driven after it is destroyed.
  MemoryCatalog(Endpoint& endpoint, CatalogState& state);

  void get_entry(std::string key, Callback callback) override;
  void list_entries(CatalogRange range, Callback callback) override;
  void commit_transaction(CatalogTransaction transaction, Callback callback) override;
  WatchId start_watch(std::string prefix, Revision after_revision, WatchCallback callback) override;
  void cancel_watch(WatchId watch) override { watches_.cancel_watch(watch); }

 private:
  void defer_callback(Callback callback, CatalogResult result);

  Endpoint& endpoint_;
  CatalogState& state_;
  DeferredWatches watches_;
};

}  // namespace alate
