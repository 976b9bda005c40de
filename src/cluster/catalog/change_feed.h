#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "cluster/catalog/catalog.h"

namespace alate {

/// The recent changes of a catalog, and the subscribers to them. Callbacks run inside subscribe(),
/// publish_changes() and reset_history(), and must not call the feed.
class ChangeFeed {
 public:
  /// Retains at least the last `history_limit` changes.
  explicit ChangeFeed(size_t history_limit) : history_limit_(history_limit) {}

  /// Replays the retained changes after `after_revision`, or reports that they are compacted.
  WatchId subscribe(std::string prefix, Revision after_revision, Catalog::WatchCallback callback);
  void unsubscribe(WatchId subscription) { subscribers_.erase(subscription); }

  /// `changes` are whole revisions in ascending order, later than those published before.
  void publish_changes(std::vector<CatalogChange> changes);
  /// Discards the history. The changes up to `revision` that were not published never will be.
  void reset_history(Revision revision);

  /// Of the last published change or reset.
  Revision get_revision() const { return revision_; }

 private:
  struct Subscriber {
    std::string prefix;
    Revision after_revision;
    Catalog::WatchCallback callback;
  };

  void notify_subscriber(const Subscriber& subscriber, size_t first_index) const;

  size_t history_limit_;
  std::deque<CatalogChange> history_;  // Every change after compacted_revision_.
  Revision compacted_revision_ = 0;
  Revision revision_ = 0;
  std::map<WatchId, Subscriber> subscribers_;
  WatchId subscription_count_ = 0;
};

}  // namespace alate
