#pragma once

#include <set>
#include <string>

#include "cluster/storage/files/file_index.h"

namespace alate {

/// Deletes the replicas that the index has released, once a forced recovery cannot miss the change
/// that released them: this store's commit markers have it, and so does the catalog's second disk.
///
/// A watch reports a change before either has it. The deleted replicas would then be listed by the
/// recovered catalog, and the file that replaced them would be collected.
class ReplicaDeleter {
 public:
  ReplicaDeleter(const StorageContext& context, FileIndex& index)
      : context_(context), index_(index) {}

  void delete_replica(const std::string& path);
  /// For a replica that a record lists again.
  void cancel_deletion(const std::string& path);

 private:
  void start_batch();
  void confirm_second_disk();
  void finish_batch();

  StorageContext context_;
  FileIndex& index_;
  std::set<std::string> queued_paths_;
  std::set<std::string> batch_paths_;
  bool is_running_ = false;
  CallbackGuard guard_;
};

}  // namespace alate
