#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <utility>

#include "base/ids.h"

namespace alate {

/// Where a process is, or was. Each version of a pid has one node, and the highest is current.
struct Route {
  NodeId node = kNoNode;
  uint64_t version = 0;
};

/// The wire form of a route.
struct Location {
  GlobalId pid;
  Route route;
};

/// The routes of migrated processes. Any other pid is at its home node with version zero.
class RouteTable {
 public:
  struct Entry {
    Route route;
    /// The process lives or lived here, and has not exited. Otherwise the entry is only a cache.
    bool is_retained = false;
    bool was_used = true;
    uint8_t bounce_count = 0;  ///< Rounds of bounces since the last request for a pin.
  };

  Route get_route(GlobalId pid) {
    if (entries_.empty()) return {pid.node, 0};
    const auto entry = entries_.find(pid);
    if (entry == entries_.end()) return {pid.node, 0};
    entry->second.was_used = true;
    return entry->second.route;
  }

  /// Creates the entry if necessary. The reference is valid until the next call of this method.
  Entry& get_entry(GlobalId pid) {
    Entry& entry = entries_.try_emplace(pid, Entry{{pid.node, 0}}).first->second;
    entry.was_used = true;
    return entry;
  }

  /// Removes the cached entries that were unused since the previous call and satisfy `is_settled`.
  template <typename Predicate>
  void remove_unused_entries(Predicate is_settled) {
    erase_if(entries_, [&](auto& entry) {
      return !std::exchange(entry.second.was_used, false) && !entry.second.is_retained &&
             is_settled(entry.first, entry.second.route);
    });
  }

 private:
  boost::unordered_flat_map<GlobalId, Entry> entries_;
};

}  // namespace alate
