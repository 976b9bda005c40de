#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/content_hash.h"
#include "base/ids.h"
#include "cluster/catalog/catalog.h"
#include "cluster/catalog/catalog_status.h"
#include "cluster/storage/recovery/name_version.h"

namespace alate {

/// Random. It names one attempt to write a file, and the disk files that the attempt creates.
using UploadId = std::array<uint64_t, 2>;

/// Catalog keys: a FileRecord by the file's key, and an UploadRecord by its id.
inline constexpr char kFileKeyPrefix[] = "file/";
inline constexpr char kUploadKeyPrefix[] = "upload/";
/// An entry with this prefix and the key of a file records that the file was removed on purpose.
inline constexpr char kTombstoneKeyPrefix[] = "tombstone/";
/// While a file with this prefix exists, no replica is removed. See BackupWriter.
inline constexpr char kBackupHoldPrefix[] = "backup/";
inline constexpr char kReplicaDirectory[] = "replicas";

/// Content up to this size is stored in the record, so writing it takes a single transaction.
inline constexpr size_t kMaxInlineFileSize = 2048;
inline constexpr size_t kTargetReplicaCount = 3;

/// Exceeds every revision of a catalog.
inline constexpr Revision kRevisionsPerHistory = Revision{1} << 48;

struct UploadRecord {
  UploadId id{};
  NodeId writer = kNoNode;
};

struct Replica {
  StoreId store = 0;
  UploadId upload_id{};

  bool operator==(const Replica&) const = default;
};

/// What the catalog stores for a committed file.
struct FileRecord {
  UploadId id{};  ///< Of the first upload. Identifies the content for as long as the file exists.
  std::string user;
  uint64_t size = 0;
  Bytes inline_content;           ///< Only if is_inline().
  ContentHash hash{};             ///< Only if not is_inline().
  std::vector<Replica> replicas;  ///< Only if not is_inline(). In distinct stores.
  Bytes metadata;                 ///< Belongs to the writer.
  /// Of the first commit, plus a CatalogHistory::get_revision_base(). The base alone stands for the
  /// commit that writes this record.
  Revision first_revision = kAbsentRevision;
  Revision revision = kAbsentRevision;  ///< Of the catalog entry. Not part of encode().

  bool is_inline() const { return size <= kMaxInlineFileSize; }
  const Replica* find_replica(StoreId store) const;

  Bytes encode() const;
  /// Returns nothing if `bytes` are malformed or have a later format version.
  static std::optional<FileRecord> decode(ByteView bytes, Revision revision);

  /// For frames and commit markers: with `revision`. read() throws DecodeError.
  void write(ByteWriter& writer) const;
  static FileRecord read(ByteReader& reader);
};

/// Keeps a name bound after a drop. It stays if an equal value is put again. Every drop writes it,
/// so a put can tell from its revision that no drop has intervened.
struct Tombstone {
  ContentHash digest{};
  Revision first_revision = kAbsentRevision;
  std::string user;
  bool is_replacement = false;  ///< Of an earlier tombstone.
  NameVersion version;          ///< Of a dataset: the successor of the dropped record's.
  /// Random. By it a drop of a dataset recognizes its own earlier attempt. Needs a `version`.
  uint64_t drop_id = 0;

  Bytes encode() const;
  static std::optional<Tombstone> decode(ByteView bytes);
};

std::string format_upload_id(const UploadId& id);
std::string get_upload_key(const UploadId& id);
/// The path of a replica on its store's Disk.
std::string get_replica_path(const UploadId& id);
/// The inverse of get_replica_path(). Returns nothing for another path.
std::optional<UploadId> parse_replica_path(std::string_view path);

}  // namespace alate
