#pragma once

#include <deque>
#include <memory>
#include <string>
#include <utility>

#include "base/time.h"
#include "cluster/catalog/catalog.h"

namespace alate {

/// A proposal that is lost without a change of leader is noticed after this time.
inline constexpr std::chrono::seconds kAttemptTimeout{2};

/// A request that is attempted until it completes or its deadline passes.
struct PendingRequest {
  CatalogTransaction transaction;     ///< Unless it is a listing.
  std::optional<CatalogRange> range;  ///< For a listing.
  Catalog::Callback callback;         ///< Empty once the request has completed.
  Instant deadline;
  Revision read_revision = 0;  ///< Of a read that a ReadBarrier has ordered.
  bool may_have_applied = false;
  bool was_write_refused = false;
  std::string last_error;

  bool is_complete() const { return !callback; }
  void complete(const CatalogResult& result) {
    if (callback) std::exchange(callback, nullptr)(result);
  }
};
using PendingRequestPtr = std::shared_ptr<PendingRequest>;

/// The requests that wait for an attempt, oldest first.
using RequestQueue = std::deque<PendingRequestPtr>;

inline void discard_completed_requests(RequestQueue& queue) {
  while (!queue.empty() && queue.front()->is_complete()) queue.pop_front();
}

}  // namespace alate
