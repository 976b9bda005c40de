#include "cluster/groups/listing_queue.h"

namespace alate {

void ListingQueue::list_entries(RequesterId requester, CatalogRange range,
                                Catalog::Callback callback) {
  waiting_listings_[requester].emplace_back(std::move(range), std::move(callback));
  send_listings();
}

ListingQueue::Listing ListingQueue::take_next_listing() {
  auto entry = waiting_listings_.upper_bound(last_requester_);
  if (entry == waiting_listings_.end()) entry = waiting_listings_.begin();
  last_requester_ = entry->first;
  Listing listing = std::move(entry->second.front());
  entry->second.pop_front();
  if (entry->second.empty()) waiting_listings_.erase(entry);
  return listing;
}

void ListingQueue::send_listings() {
  while (!waiting_listings_.empty() && listing_count_ < kMaxListingCount) {
    auto [range, callback] = take_next_listing();
    ++listing_count_;
    catalog_.list_entries(std::move(range),
                          [this, on_done = std::move(callback)](const CatalogResult& result) {
                            --listing_count_;
                            if (result.failure) fail_waiting_listings(result);
                            on_done(result);
                            send_listings();
                          });
  }
}

void ListingQueue::fail_waiting_listings(const CatalogResult& result) {
  for (const auto& [requester, listings] : std::exchange(waiting_listings_, {})) {
    for (const auto& [range, callback] : listings) callback(result);
  }
}

}  // namespace alate
