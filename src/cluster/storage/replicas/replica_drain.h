#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/storage/files/file_index.h"
#include "cluster/storage/files/file_store.h"

namespace alate {

/// While all servers of this store drain, finds the files that would be unreadable without it. A
/// file needs two replicas on stores that are not draining, or one that has been verified.
class ReplicaDrain {
 public:
  ReplicaDrain(const StorageContext& context, FileIndex& index, FileStore& files);

  /// Whether this store is draining, and another one that is not could take its files.
  static bool is_needed(const StorageContext& context);
  /// Continues the check. Returns nothing until it has covered every file.
  std::optional<size_t> count_dependent_files();

 private:
  void handle_change(const std::string& key, const FileRecord* old_record,
                     const FileRecord* new_record);
  FileRecord select_remaining_replicas(FileRecord record) const;
  void review_file(const std::string& key);
  void start_checks();
  void request_move(const std::string& key, const FileRecord& record);

  StorageContext context_;
  FileIndex& index_;
  FileStore& files_;
  IncrementalScan<FileIndex::EntryMap> scan_;
  std::optional<uint64_t> placement_version_;  // Of the latest scan.
  std::set<std::string> dependent_keys_;
  std::string checked_key_;  // The current pass has checked the dependent keys up to this one.
  Instant next_pass_time_;
  std::set<std::string> active_keys_;
  std::map<std::string, Replica> verified_replicas_;
  CallbackGuard guard_;
};

}  // namespace alate
