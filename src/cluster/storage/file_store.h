#pragma once

#include <functional>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "cluster/directory/failure.h"
#include "cluster/storage/disk.h"
#include "cluster/storage/file_record.h"

namespace alate {

/// Content that is synced on enough machines, but has no key yet. Keep it until the transaction
/// that commits it has completed. Once it is destroyed, uncommitted replicas are collected.
struct Upload {
  FileRecord record;  ///< The writer may set `metadata` and `first_revision`.
  Revision upload_revision = kAbsentRevision;  ///< Inline content has no upload record.

  /// Makes `transaction` commit the file under `key`, with at most one condition and two writes. It
  /// replaces any file there, so the caller's own conditions must keep `key` write-once. If the
  /// transaction does not commit, the upload may be added to another.
  void add_commit(CatalogTransaction& transaction, const std::string& key) const {
    transaction.writes.push_back({kFileKeyPrefix + key, record.encode()});
    if (record.is_inline()) return;
    transaction.conditions.push_back({get_upload_key(record.id), upload_revision});
    transaction.writes.push_back({get_upload_key(record.id), std::nullopt});
  }
};
using UploadPtr = std::shared_ptr<Upload>;

/// Makes `transaction` remove the file `key`, if it exists. Its replicas are then collected.
inline void add_file_removal(CatalogTransaction& transaction, const std::string& key) {
  transaction.writes.push_back({kFileKeyPrefix + key, std::nullopt});
}

struct FileContent {
  FileRecord record;
  SharedBytes bytes;
};

/// Immutable replicated files, named by keys such as "dataset/NAME". Clients and servers use it.
///
/// 1. A file is committed only after its content is synced on min(3, a majority) of the machines,
///    or is inline in its catalog record.
/// 2. Content is verified against the record's hash whenever it is written to or read from a disk.
/// 3. Only the catalog reports that a key is absent. Without it, commit markers find existing
/// files.
class FileStore {
 public:
  /// A Failure has the kind kMemoryLimit if disks are full, and otherwise kNodeDownNotApplied.
  using WriteResult = std::variant<UploadPtr, Failure>;
  /// A Failure has the kind kInvalidName if there is no such key, kNodeDownNotApplied if that
  /// cannot be determined, and kHoldersLost if no replica is readable.
  using ReadResult = std::variant<FileContent, Failure>;
  using WriteCallback = std::function<void(const WriteResult&)>;
  using ReadCallback = std::function<void(const ReadResult&)>;

  virtual ~FileStore() = default;

  /// Stores `content` for `user`, on `preferred_machines` if possible, and on others in place of
  /// those that are full or fail. `on_done` may run during the call.
  virtual void write_file(const std::string& user, SharedBytes content, WriteCallback on_done,
                          std::vector<std::string> preferred_machines = {}) = 0;
  /// If the catalog is slow or has no quorum, this uses a commit marker, so it may return a file
  /// that has been removed. Never reuse a key for different content.
  virtual void read_file(const std::string& key, ReadCallback on_done) = 0;
};

}  // namespace alate
