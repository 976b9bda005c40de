#pragma once

#include <map>

#include "cluster/catalog/change_feed.h"

namespace alate {

/// Implements Catalog's watches on ChangeFeeds, whose callbacks it moves out of the current call.
class DeferredWatches {
 public:
  /// Runs a task later, after those deferred before it.
  using DeferFunction = std::function<void(std::function<void()>)>;

  explicit DeferredWatches(DeferFunction defer_task) : defer_task_(std::move(defer_task)) {}
  DeferredWatches(const DeferredWatches&) = delete;
  DeferredWatches& operator=(const DeferredWatches&) = delete;
  ~DeferredWatches();

  /// `feed` must outlive the watch.
  WatchId start_watch(ChangeFeed& feed, std::string prefix, Revision after_revision,
                      Catalog::WatchCallback callback);
  void cancel_watch(WatchId watch);

 private:
  struct Subscription {
    ChangeFeed* feed;
    WatchId id;
  };

  DeferFunction defer_task_;
  std::map<WatchId, Subscription> subscriptions_;
  WatchId watch_count_ = 0;
};

}  // namespace alate
