#include "cluster/catalog/deferred_watches.h"

#include <memory>

namespace alate {

DeferredWatches::~DeferredWatches() {
  while (!subscriptions_.empty()) cancel_watch(subscriptions_.begin()->first);
}

WatchId DeferredWatches::start_watch(ChangeFeed& feed, std::string prefix, Revision after_revision,
                                     Catalog::WatchCallback callback) {
  const WatchId watch = ++watch_count_;
  const auto shared_callback = std::make_shared<Catalog::WatchCallback>(std::move(callback));
  const auto defer_update = [this, watch, shared_callback](const WatchUpdate& update) {
    defer_task_([this, watch, shared_callback, update] {
      if (!subscriptions_.contains(watch)) return;
      if (update.is_compacted) cancel_watch(watch);
      (*shared_callback)(update);
    });
  };
  subscriptions_[watch] = {&feed, feed.subscribe(std::move(prefix), after_revision, defer_update)};
  return watch;
}

void DeferredWatches::cancel_watch(WatchId watch) {
  if (const auto entry = subscriptions_.extract(watch))
    entry.mapped().feed->unsubscribe(entry.mapped().id);
}

}  // namespace alate
