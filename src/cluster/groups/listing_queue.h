#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "cluster/catalog/catalog.h"

namespace alate {

/// Identifies, on one node, the account for which a lookup runs. Zero is the node itself.
using RequesterId = uintptr_t;

/// Limits the listings that a node has in flight. A burst then waits here, where nothing times out,
/// and not in the catalog. The failure of a listing also fails those that are waiting, so during
/// an outage each still ends within kCatalogTimeout. Requesters are served in round-robin order.
class ListingQueue {
 public:
  static constexpr size_t kMaxListingCount = 16;

  explicit ListingQueue(Catalog& catalog) : catalog_(catalog) {}

  /// As Catalog::list_entries(), without its time limit.
  void list_entries(RequesterId requester, CatalogRange range, Catalog::Callback callback);

 private:
  using Listing = std::pair<CatalogRange, Catalog::Callback>;

  Listing take_next_listing();
  void send_listings();
  void fail_waiting_listings(const CatalogResult& result);

  Catalog& catalog_;
  std::map<RequesterId, std::deque<Listing>> waiting_listings_;  // None is empty.
  RequesterId last_requester_ = 0;
  size_t listing_count_ = 0;  // In flight.
};

}  // namespace alate
