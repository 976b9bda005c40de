#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "cluster/storage/files/file_record.h"
#include "cluster/storage/replicas/replica_transfer.h"
#include "cluster/storage/replicas/replica_verifier.h"
#include "cluster/storage/replicas/store_table.h"

namespace alate {

/// Content that is synced on enough machines, but has no key yet. Keep it until the transaction
/// that commits it has completed. Once it is destroyed, uncommitted replicas are collected.
struct Upload {
  FileRecord record;  ///< The writer may set `metadata` and `first_revision`.
  Revision upload_revision = kAbsentRevision;  ///< Inline content has no upload record.

  /// Makes `transaction` commit the file under `key`, unless it has been collected or one of its
  /// stores has been decommissioned. It replaces any file there, so the caller's own conditions
  /// must keep `key` write-once. If the transaction does not commit, the upload may be added to
  /// another.
  void add_commit(CatalogTransaction& transaction, const std::string& key) const {
    transaction.writes.push_back({kFileKeyPrefix + key, record.encode()});
    if (record.is_inline()) return;
    transaction.conditions.push_back({get_upload_key(record.id), upload_revision});
    for (const Replica& replica : record.replicas)
      transaction.conditions.push_back({make_store_key(kDecommissionedPrefix, replica.store)});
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
  using WriteContinuation = std::function<void(const std::vector<StoreId>& preferred_stores)>;
  using ReadCallback = std::function<void(const ReadResult&)>;

  using RecordResult = std::variant<FileRecord, Failure>;
  using RecordCallback = std::function<void(const RecordResult&)>;

  static constexpr Duration kLookupTimeout = kCatalogTimeout + std::chrono::milliseconds(200);
  /// For a lookup that only checks whether a known record has changed.
  static constexpr Duration kRecheckTimeout = std::chrono::milliseconds(700);

  explicit FileStore(const StorageContext& context);

  /// For a client that has met another cluster.
  void clear_caches();

  /// Stores `content` for `user`. `on_done` may run during the call.
  void write_file(const std::string& user, const SharedBytes& content, WriteCallback on_done) {
    prepare_write(user, content, std::move(on_done))({});
  }
  /// Starts the steps of write_file() that use no disk space. The result does the rest, or may be
  /// discarded. It uses other stores in place of those preferred ones that are full or fail.
  WriteContinuation prepare_write(const std::string& user, const SharedBytes& content,
                                  WriteCallback on_done);
  /// If the catalog is slow or has no quorum, this uses a commit marker, so it may return a file
  /// that another node has removed. Never reuse a key for different content.
  void read_file(const std::string& key, ReadCallback on_done);

  /// As Catalog::commit_transaction(). It also tells store leaders of the committed files before
  /// `callback` runs, so that they are found even if the quorum is lost before any watch reports
  /// them.
  void commit_transaction(CatalogTransaction transaction, Catalog::Callback callback);
  /// Returns a failure if a transaction with `needs_second_disk` would fail at once.
  std::optional<Failure> check_second_disk() const;
  /// Sends those announcements: frames of any number of keys, each with a FileRecord::write().
  void flush_announcements();

  /// The two steps of read_file(). The second reads again if the replicas of `record` have moved.
  void find_record(const std::string& key, RecordCallback on_done,
                   Duration timeout = kLookupTimeout);
  void read_content(const std::string& key, const FileRecord& record, const ReadCallback& on_done);

  /// Creates an upload record with a new id. It is not collected while the result exists.
  void begin_upload(SharedBytes content, const WriteCallback& on_done);
  UploadId generate_upload_id();
  ReplicaTransfer& get_transfer() { return transfer_; }
  ReplicaVerifier& get_verifier() { return verifier_; }
  StoreTable& get_store_table() { return stores_; }

 private:
  class Write;
  class Lookup;

  using ContentRead = HedgedRead<FileContent>;
  using RemovalMap = std::map<std::string, Revision>;

  ProgressCheck read_replica(const std::string& key, const FileRecord& record,
                             const Replica& replica, const std::shared_ptr<bool>& is_cancelled,
                             const ReadCallback& on_done);
  void record_removal(const std::string& key, Revision revision);

  StorageContext context_;
  ReplicaTransfer transfer_;
  ReplicaVerifier verifier_;
  StoreTable stores_;
  uint64_t upload_count_ = 0;
  Bytes announcements_;
  RemovalMap removal_revisions_;  // Of the files that this node has removed recently.
  std::deque<RemovalMap::iterator> removal_order_;
};

}  // namespace alate
