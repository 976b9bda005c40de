#pragma once

#include <variant>

#include "cluster/storage/backup/backup_archive.h"

namespace alate {

struct RestoredRecord {
  std::string key;  ///< In the catalog.
  /// A file that is not inline still has the replicas of the former cluster.
  std::variant<Bytes, FileRecord> value;
};

/// The records of `manifest` as a new cluster needs them, each after those that it refers to. The
/// result depends only on `manifest`, so an index in it can resume a restore. Throws DecodeError.
std::vector<RestoredRecord> plan_restore(BackupManifest manifest);

}  // namespace alate
