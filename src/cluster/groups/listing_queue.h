#pragma once

#include <deque>
#include <utility>

#include "cluster/catalog/catalog.h"

namespace alate {

/// Limits the listings that a node has in flight. A burst then waits here, where nothing times out,
/// and not in the catalog. The failure of a listing also fails those that are waiting, so during
/// an outage each still ends within kCatalogTimeout.
class ListingQueue {
 public:
  static constexpr size_t kMaxListingCount = 16;

  explicit ListingQueue(Catalog& catalog) : catalog_(catalog) {}

  /// As Catalog::list_entries(), without its time limit.
  void list_entries(CatalogRange range, Catalog::Callback callback);

 private:
  void send_listings();

  Catalog& catalog_;
  std::deque<std::pair<CatalogRange, Catalog::Callback>> waiting_listings_;
  size_t listing_count_ = 0;  // In flight.
};

}  // namespace alate
