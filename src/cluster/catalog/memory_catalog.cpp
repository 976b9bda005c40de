#include "cluster/catalog/memory_catalog.h"

namespace alate {

MemoryCatalog::MemoryCatalog(Endpoint& endpoint, CatalogState& state)
    : endpoint_(endpoint),
      state_(state),
      watches_(std::bind_front(&Endpoint::start_timer, &endpoint, Duration::zero())) {}

void MemoryCatalog::get_entry(std::string key, Callback callback) {
  defer_callback(std::move(callback), state_.get_entry(key));
}

void MemoryCatalog::list_entries(CatalogRange range, Callback callback) {
  defer_callback(std::move(callback), state_.list_entries(range));
}

void MemoryCatalog::commit_transaction(CatalogTransaction transaction, Callback callback) {
  defer_callback(std::move(callback), state_.commit_transaction(transaction));
}

WatchId MemoryCatalog::start_watch(std::string prefix, Revision after_revision,
                                   WatchCallback callback) {
  return watches_.start_watch(state_.get_feed(), std::move(prefix), after_revision,
                              std::move(callback));
}

void MemoryCatalog::defer_callback(Callback callback, CatalogResult result) {
  endpoint_.start_timer(
      {}, [callback = std::move(callback), result = std::move(result)] { callback(result); });
}

}  // namespace alate
