#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/storage/files/file_index.h"
#include "cluster/storage/files/file_store.h"

namespace alate {

/// Brings files to their target number of replicas. Each store leader copies only to its own disk.
///
/// 1. A replica enters a record only after it is synced and verified.
/// 2. A replica leaves a record only if the others, on stores that are neither lost nor
///    decommissioned, reach the target without it, or if it is damaged and cannot be restored.
/// 3. It leaves only in exchange for one that has just been written, or after the reachable ones
/// that
///    stay have just been verified.
class ReplicaReconciler {
 public:
  ReplicaReconciler(const StorageContext& context, FileStore& files, FileIndex& index);

  void handle_tick();
  /// This store's replica of `key` is missing, or failed verification.
  void record_damaged_replica(const std::string& key);
  /// Restores the file `key` from a replica on this store's disk that its record does not list.
  void restore_from_unlisted_replica(const std::string& key, const UploadId& id);
  /// As move_replica(), but it waits for its turn among the repairs.
  void request_move(const std::string& key, StoreId source);
  /// Copies the file to this store, and removes the replica in `source` if that is then surplus.
  /// Requires that is_busy() is false. `on_done` gets a get_commit_revision(), and may run during
  /// the call.
  void move_replica(const std::string& key, const FileRecord& record, StoreId source,
                    std::function<void(Revision)> on_done);
  bool is_busy() const { return !queued_keys_.empty() || !active_keys_.empty(); }

  /// The files with too few reachable replicas, or with a damaged one on this store. Between a
  /// change of the stores and the end of its scan, any file may be one, so all count.
  size_t get_under_replicated_count() const {
    return is_count_outdated_ ? index_.get_entries().size() : under_replicated_keys_.size();
  }
  /// Whether that count covers all files.
  bool has_scanned() const { return has_scanned_; }
  bool is_disk_failing() const { return context_.endpoint.get_now() < disk_retry_time_; }

 private:
  enum class Action : uint8_t { kNone, kRestoreReplica, kAddReplica, kRemoveReplicas };
  struct Repair {
    std::string key;
    FileRecord record;
    UploadPtr upload;  // Null when a replica is restored under its existing upload id.
    StoreId replaced_store = 0;
    std::function<void(Revision)> on_done;
    std::vector<Replica> sources;  // The last is tried first.
  };
  struct CopyRequest {
    std::optional<UploadId> unlisted_id;
    StoreId replaced_store = 0;
  };

  Action select_action(const std::string& key, const FileRecord& record) const;
  FileRecord remove_surplus_replicas(FileRecord record) const;
  FileRecord select_kept_replicas(const std::string& key, FileRecord record) const;
  size_t count_reachable_replicas(const FileRecord& record) const;
  void review_file(const std::string& key, const FileRecord* record);
  void review_key(const std::string& key);
  void start_repairs();
  bool has_reachable_source(const Repair& repair) const;
  void start_repair(Repair repair, Action action);
  void remove_replicas(const Repair& repair);
  void copy_replica(Repair repair);
  void commit_addition(const Repair& repair);
  void commit_repair(const Repair& repair, CatalogTransaction transaction);
  void finish_repair(const Repair& repair, Revision revision = kAbsentRevision);

  StorageContext context_;
  FileStore& files_;
  FileIndex& index_;
  StoreTable& stores_;
  uint64_t state_version_ = 0;
  IncrementalScan<FileIndex::EntryMap> scan_;
  Instant next_scan_time_;
  std::set<std::string> under_replicated_keys_;
  std::set<std::string> damaged_keys_;
  std::map<std::string, CopyRequest> copy_requests_;
  std::set<std::string> queued_keys_;
  std::set<std::string> active_keys_;
  uint64_t active_bytes_ = 0;
  Instant next_copy_time_;
  Instant disk_retry_time_;
  std::map<StoreId, Instant> source_avoidance_times_;  // When each ends.
  bool is_ready_ = false;
  bool has_scanned_ = false;
  bool is_count_outdated_ = false;
  CallbackGuard guard_;
};

}  // namespace alate
