#pragma once

#include "cluster/storage/backup/backup_archive.h"
#include "cluster/storage/storage_context.h"

namespace alate {

using SnapshotCallback = std::function<void(std::variant<BackupManifest, Failure>)>;

/// Reads the backed-up entries as of one revision after `start_revision`, which must have been
/// committed. The pages of a listing have different revisions, so it then applies the changes from
/// `start_revision` to a barrier.
void read_catalog_snapshot(const StorageContext& context, Revision start_revision,
                           SnapshotCallback on_done);

}  // namespace alate
