#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace alate {

/// A cluster id, and the ids that the cluster had before its forced recoveries.
struct ClusterLineage {
  uint64_t id = 0;                     ///< Zero while unknown.
  std::vector<uint64_t> ancestor_ids;  ///< Oldest first.

  bool has_ancestor(uint64_t other_id) const {
    return std::ranges::count(ancestor_ids, other_id) != 0;
  }
  bool shares_ancestor(const ClusterLineage& other) const {
    return std::ranges::find_first_of(ancestor_ids, other.ancestor_ids) != ancestor_ids.end();
  }
  /// Whether the owner is in the cluster `other`, or may join it. One with ancestors and no id
  /// joins only a recovery of one of them.
  bool accepts_cluster(const ClusterLineage& other) const {
    if (id != 0) return id == other.id;
    return ancestor_ids.empty() || (shares_ancestor(other) && !has_ancestor(other.id));
  }
};

}  // namespace alate
