#pragma once

#include <string>
#include <vector>

#include "etcd/store_directory.h"

namespace alate {

// Forced recovery after the permanent loss of a quorum. The store's supervisor must be stopped.
// Failures throw a std::exception with a message for the user. After one, the call may be repeated.

struct RecoveryReport {
  /// False if etcd's log was corrupt or missing, so that the result has only its database.
  bool is_log_replayed = false;
  /// Of the records that were removed because their checksum does not match.
  std::vector<std::string> corrupt_keys;
};

/// Makes the store's replica of the catalog the only member of a cluster with a new id.
RecoveryReport recover_catalog(const StoreDirectory& directory);

/// Ends the store's membership and keeps its files. It then joins only a recovery of its cluster.
void prepare_to_follow_recovery(const StoreDirectory& directory);

/// If `state` is that of a recovered store that has not run yet, gives it another cluster id and
/// returns true. So a copy of such a disk starts a cluster of its own, not a fork of this one.
bool try_renew_recovered_cluster(const StoreDirectory& directory, SupervisorState& state);

}  // namespace alate
