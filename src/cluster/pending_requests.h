#pragma once

#include <map>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace alate {

/// The callbacks of unanswered requests, by peer and serial.
template <typename Callback>
using PendingRequests = std::map<std::pair<NodeId, uint64_t>, Callback>;

/// Returns a copy, so that failing these requests does not fail those that their callbacks send.
template <typename Callback>
std::vector<uint64_t> list_pending_serials(const PendingRequests<Callback>& requests, NodeId peer) {
  std::vector<uint64_t> serials;
  for (auto entry = requests.lower_bound({peer, 0});
       entry != requests.end() && entry->first.first == peer; ++entry) {
    serials.push_back(entry->first.second);
  }
  return serials;
}

}  // namespace alate
