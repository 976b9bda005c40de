#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/storage/callback_guard.h"
#include "cluster/storage/replicas/replica_verifier.h"

namespace alate {

/// A recovered catalog may have missed a put that replaced a dataset's replicas with another
/// encoding of an `equal?` value. If no replica of its record can be verified, this gives the
/// record the content of a commit marker of the former cluster. The owner and the metadata stay.
class ContentAdopter {
 public:
  /// Gets false if the record may have changed, so that the call must be repeated.
  using Callback = std::function<void(bool is_complete)>;

  ContentAdopter(const StorageContext& context, ReplicaVerifier& verifier)
      : context_(context), verifier_(verifier) {}

  /// Whether `record` depends on replicas, and `marker` says that this store has its value in other
  /// bytes. ReplicaRemover handles a replica with the same bytes.
  bool has_other_encoding(const std::string& key, const FileRecord& marker,
                          const std::optional<FileRecord>& record) const;
  /// `record` is that of `key` in the catalog. `on_done` may run during the call.
  void adopt_content(const std::string& key, const FileRecord& marker,
                     const std::optional<FileRecord>& record, const Callback& on_done);

 private:
  void commit_content(const std::string& key, FileRecord marker, const FileRecord& record,
                      const Callback& on_done);

  StorageContext context_;
  ReplicaVerifier& verifier_;
  CallbackGuard guard_;
};

}  // namespace alate
