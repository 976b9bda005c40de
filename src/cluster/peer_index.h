#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "base/ids.h"

namespace alate {

/// The keys of a table's entries, by the peer that they depend on. Hundreds of epochs can end at
/// once, so a service must not scan a whole table for each.
template <typename Key, typename Hasher = boost::hash<Key>>
class PeerIndex {
 public:
  void add_key(NodeId peer, const Key& key) { keys_[peer].insert(key); }

  /// Does nothing if `key` is absent.
  void remove_key(NodeId peer, const Key& key) {
    const auto entry = keys_.find(peer);
    if (entry == keys_.end()) return;
    entry->second.erase(key);
    if (entry->second.empty()) keys_.erase(entry);
  }

  /// In ascending order.
  std::vector<Key> list_keys(NodeId peer) const {
    const auto entry = keys_.find(peer);
    if (entry == keys_.end()) return {};
    std::vector<Key> keys(entry->second.begin(), entry->second.end());
    std::ranges::sort(keys);
    return keys;
  }

 private:
  boost::unordered_flat_map<NodeId, boost::unordered_flat_set<Key, Hasher>> keys_;
};

}  // namespace alate
