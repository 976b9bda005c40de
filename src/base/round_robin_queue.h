#pragma once

#include <cstdint>
#include <map>

namespace alate {

/// Entries that are served in rotation. Their keys increase with arrival, so the first is the
/// oldest.
template <typename Entry>
struct RoundRobinQueue {
  /// Returns the entry after the one that was last returned. `entries` is not empty.
  auto select_next() {
    auto next = entries.upper_bound(last_key);
    if (next == entries.end()) next = entries.begin();
    last_key = next->first;
    return next;
  }

  std::map<uint64_t, Entry> entries;
  uint64_t last_key = 0;
};

}  // namespace alate
