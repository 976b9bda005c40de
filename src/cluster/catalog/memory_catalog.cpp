#include "cluster/catalog/memory_catalog.h"

#include <memory>

namespace alate {

MemoryCatalog::~MemoryCatalog() {
  for (const auto& [watch, subscription] : subscriptions_)
    state_.get_feed().unsubscribe(subscription);
}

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
  const WatchId watch = ++watch_count_;
  const auto shared_callback = std::make_shared<WatchCallback>(std::move(callback));
  subscriptions_[watch] = state_.get_feed().subscribe(
      std::move(prefix), after_revision, [this, watch, shared_callback](const WatchUpdate& update) {
        endpoint_.start_timer({}, [this, watch, shared_callback, update] {
          if (!subscriptions_.contains(watch)) return;
          if (update.is_compacted) cancel_watch(watch);
          (*shared_callback)(update);
        });
      });
  return watch;
}

void MemoryCatalog::cancel_watch(WatchId watch) {
  if (const auto entry = subscriptions_.extract(watch))
    state_.get_feed().unsubscribe(entry.mapped());
}

void MemoryCatalog::defer_callback(Callback callback, CatalogResult result) {
  endpoint_.start_timer(
      {}, [callback = std::move(callback), result = std::move(result)] { callback(result); });
}

}  // namespace alate
