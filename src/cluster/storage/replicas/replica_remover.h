#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/storage/replicas/replica_deleter.h"
#include "cluster/storage/replicas/replica_verifier.h"

namespace alate {

/// Removes the replicas that no record lists and that no upload can commit. If a file with the
/// same content still exists, one of its listed replicas must verify first. So only a drop removes
/// the last intact copy of a file.
class ReplicaRemover {
 public:
  /// Gets a replica that stays, because it may be the last intact copy of the file `key`.
  using LastCopyCallback = std::function<void(const std::string& key, const UploadId& id)>;

  ReplicaRemover(const StorageContext& context, FileIndex& index, ReplicaVerifier& verifier,
                 LastCopyCallback on_last_copy);

  /// For a replica that the record of `key` has listed until now.
  void remove_replaced_replica(const std::string& path, const std::string& key);
  /// For replicas of unknown files. Call it again only after `on_done`.
  void remove_unreferenced_replicas(std::vector<std::string> paths, std::function<void()> on_done);
  ReplicaDeleter& get_deleter() { return deleter_; }

 private:
  struct Candidate {
    std::string path;
    std::vector<std::string> keys;  // Of the files with its content that are not verified yet.
  };

  void hash_next_replica();
  void match_file(const std::string& key);
  void finish_matching();
  void add_candidate(Candidate candidate);
  void check_next_candidate();

  StorageContext context_;
  const FileIndex& index_;
  ReplicaVerifier& verifier_;
  ReplicaDeleter deleter_;
  LastCopyCallback on_last_copy_;
  std::vector<std::string> unhashed_paths_;
  std::multimap<ContentHash, Candidate> hashed_candidates_;
  IncrementalScan<FileIndex::EntryMap> matching_scan_;
  std::function<void()> on_done_;
  std::deque<Candidate> candidates_;  // The first is being checked.
  CallbackGuard guard_;
};

}  // namespace alate
