#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <utility>

#include "base/ids.h"
#include "cluster/routing/send_gate.h"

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

  explicit RouteTable(SendGate& gate) : gate_(gate) {}

  Route get_route(GlobalId pid) {
    if (entries_.empty()) return {pid.node, 0};
    const auto entry = entries_.find(pid);
    if (entry == entries_.end()) return {pid.node, 0};
    entry->second.was_used = true;
    return entry->second.route;
  }

  /// Creates the entry if necessary. The reference is valid until the next call of this method.
  Entry& get_entry(GlobalId pid) {
    const auto [entry, is_new] = entries_.try_emplace(pid, Entry{{pid.node, 0}});
    if (is_new) gate_.add_exclusion(pid);
    entry->second.was_used = true;
    return entry->second;
  }

  /// Removes the cached entries that were unused since the previous call and satisfy `is_settled`.
  template <typename Predicate>
  void remove_unused_entries(Predicate is_settled) {
    erase_if(entries_, [&](auto& entry) {
      const bool is_removed = !std::exchange(entry.second.was_used, false) &&
                              !entry.second.is_retained &&
                              is_settled(entry.first, entry.second.route);
      if (is_removed) gate_.remove_exclusion(entry.first);
      return is_removed;
    });
  }

 private:
  SendGate& gate_;
  boost::unordered_flat_map<GlobalId, Entry> entries_;
};

}  // namespace alate
