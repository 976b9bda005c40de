#include "cluster/catalog/change_feed.h"

#include <algorithm>
#include <iterator>

namespace alate {

WatchId ChangeFeed::subscribe(std::string prefix, Revision after_revision,
                              Catalog::WatchCallback callback) {
  const WatchId subscription = ++subscription_count_;
  if (after_revision < compacted_revision_) {
    callback({.is_compacted = true});
    return subscription;
  }
  const Subscriber& subscriber =
      subscribers_[subscription] = {std::move(prefix), after_revision, std::move(callback)};
  const auto first =
      std::ranges::upper_bound(history_, after_revision, {}, &CatalogChange::revision);
  notify_subscriber(subscriber, first - history_.begin());
  return subscription;
}

void ChangeFeed::publish_changes(std::vector<CatalogChange> changes) {
  if (changes.empty()) return;
  revision_ = changes.back().revision;
  const size_t first_index = history_.size();
  std::ranges::move(changes, std::back_inserter(history_));
  for (const auto& [id, subscriber] : subscribers_) notify_subscriber(subscriber, first_index);
  while (history_.size() > history_limit_) {
    compacted_revision_ = history_.front().revision;
    history_.pop_front();
  }
}

void ChangeFeed::reset_history(Revision revision) {
  std::erase_if(subscribers_, [&](const auto& entry) {
    const Subscriber& subscriber = entry.second;
    const bool has_missed_changes = std::max(subscriber.after_revision, revision_) < revision;
    if (has_missed_changes) subscriber.callback({.is_compacted = true});
    return has_missed_changes;
  });
  history_.clear();
  compacted_revision_ = revision_ = revision;
}

void ChangeFeed::notify_subscriber(const Subscriber& subscriber, size_t first_index) const {
  WatchUpdate update;
  for (size_t index = first_index; index < history_.size(); ++index) {
    const CatalogChange& change = history_[index];
    if (change.revision > subscriber.after_revision && change.key.starts_with(subscriber.prefix))
      update.changes.push_back(change);
  }
  if (!update.changes.empty()) subscriber.callback(update);
}

}  // namespace alate
