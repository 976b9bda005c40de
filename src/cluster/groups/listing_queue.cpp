#include "cluster/groups/listing_queue.h"

namespace alate {

void ListingQueue::list_entries(CatalogRange range, Catalog::Callback callback) {
  waiting_listings_.emplace_back(std::move(range), std::move(callback));
  send_listings();
}

void ListingQueue::send_listings() {
  for (; !waiting_listings_.empty() && listing_count_ < kMaxListingCount;
       waiting_listings_.pop_front()) {
    auto& [range, callback] = waiting_listings_.front();
    ++listing_count_;
    catalog_.list_entries(std::move(range),
                          [this, on_done = std::move(callback)](const CatalogResult& result) {
                            --listing_count_;
                            if (result.failure) {
                              for (const auto& listing : std::exchange(waiting_listings_, {}))
                                listing.second(result);
                            }
                            on_done(result);
                            send_listings();
                          });
  }
}

}  // namespace alate
