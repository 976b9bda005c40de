#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace alate {

/// Names one catalog and its history. Random, and zero while unknown.
using ClusterId = uint64_t;
/// Names one data directory. Random: a directory that was emptied has a new id.
using StoreId = uint64_t;

/// What one machine knows about the catalog's replication.
struct CatalogStatus {
  enum class Role : uint8_t { kLearner, kVoter, kLeader };
  struct Member {
    StoreId store_id = 0;
    std::string machine;
    Role role = Role::kLearner;
    bool is_up = false;

    bool operator==(const Member&) const = default;
  };

  ClusterId cluster_id = 0;
  bool has_quorum = false;
  /// No change of members or leader that this machine's start or drain causes is outstanding.
  bool is_settled = false;
  bool is_draining = false;  ///< Echoes the last report of the node that receives this status.
  uint64_t database_bytes = 0;
  std::vector<Member> members;  ///< Empty for an in-memory catalog.

  bool operator==(const CatalogStatus&) const = default;
};

}  // namespace alate
