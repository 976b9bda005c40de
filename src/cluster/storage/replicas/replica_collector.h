#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/storage/replicas/replica_remover.h"

namespace alate {

/// Compares a store's disk with the catalog. It removes abandoned uploads and unreferenced
/// replicas, and reports missing ones.
///
/// 1. A replica is written only after its upload record exists, and enters a file record only in
///    the transaction that deletes that upload record.
/// 2. So an upload id that has no upload record, and after that is in no file record, is never
///    referenced again. Only the replicas of such ids go to the ReplicaRemover.
/// 3. Deleting the upload record of a writer that is still running only makes its commit fail.
class ReplicaCollector {
 public:
  ReplicaCollector(const StorageContext& context, FileIndex& index, ReplicaRemover& remover,
                   std::function<void(const std::string& key)> on_missing_replica);

  void handle_tick();
  /// Of the replicas that the catalog assigns to this store.
  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  struct LocalReplica {
    std::string key;
    uint64_t size;
    uint64_t sweep_number;        // Of the last sweep in which it was added, or found on the disk.
    uint64_t first_sweep_number;  // Its listing of the disk may precede the end of the write.
  };
  using ReplicaMap = std::map<std::string, LocalReplica>;  // By path.

  void handle_record_change(const std::string& key, const FileRecord* old_record,
                            const FileRecord* new_record);
  void compare_entries(const std::shared_ptr<std::vector<DiskEntry>>& entries);
  void list_uploads();
  /// Removes the holds of backups that have ended, and then has the kept replicas swept.
  void check_backup_holds();
  /// Unless its writer still uses it, removes the upload record `entry`, together with `writes`.
  void collect_upload(const CatalogEntry& entry, std::vector<CatalogTransaction::Write> writes);
  void finish_sweep();

  StorageContext context_;
  FileIndex& index_;
  ReplicaRemover& remover_;
  std::function<void(const std::string& key)> on_missing_replica_;
  ReplicaMap replicas_;
  uint64_t used_bytes_ = 0;
  IncrementalScan<ReplicaMap> missing_replica_scan_;
  uint64_t sweep_number_ = 0;
  Instant next_sweep_time_;
  Instant next_hold_check_time_;
  bool has_kept_replicas_ = false;  // They were released during a backup.
  std::set<std::string> unreferenced_paths_;
  std::optional<Revision> barrier_revision_;
  std::set<std::string> previous_upload_keys_;
  CallbackGuard guard_;
};

}  // namespace alate
