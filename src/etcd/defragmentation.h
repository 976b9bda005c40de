#pragma once

#include <cstdint>

#include "etcd/store_directory.h"

namespace alate {

struct DefragmentationReport {
  uint64_t previous_bytes = 0;
  uint64_t current_bytes = 0;
};

/// Rewrites the database of a store that has stopped cleanly, without its free pages. A running
/// etcd 3.4 can corrupt a database that it defragments during a snapshot (its issue 20659).
/// Throws a std::exception with a message for the user. A failure or a crash loses no record.
DefragmentationReport defragment_catalog(const StoreDirectory& directory);

}  // namespace alate
