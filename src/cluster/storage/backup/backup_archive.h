#pragma once

#include <array>
#include <map>
#include <optional>

#include "cluster/failure.h"
#include "cluster/storage/files/disk.h"
#include "cluster/storage/files/file_record.h"

// A backup's directory has:
//
//   files/HASH                     the content of each file that is not inline in its record
//   catalog/SEQUENCE-CLUSTER-HASH  a manifest. The last one counts, and all of its files are
//   synced.

namespace alate {

inline constexpr char kArchiveFileDirectory[] = "files";
inline constexpr char kManifestDirectory[] = "catalog";

/// The other keys describe the machines of one cluster.
inline constexpr std::array<std::string_view, 5> kBackedUpPrefixes{
    kFileKeyPrefix, kTombstoneKeyPrefix, "job/", "service/", "shard/"};
bool is_backed_up_key(std::string_view key);

/// The backed-up entries of the catalog at one revision.
struct BackupManifest {
  Revision revision = 0;
  std::map<std::string, CatalogEntry> entries;

  Bytes encode() const;
  /// Throws DecodeError, also for a later version of the format.
  static BackupManifest decode(ByteView bytes);
};

struct ManifestName {
  uint64_t sequence_number = 0;
  uint64_t cluster_id = 0;
  ContentHash hash{};

  std::string get_path() const;
};
/// Returns the last committed manifest in a listing of kManifestDirectory.
std::optional<ManifestName> find_last_manifest(const std::vector<DiskEntry>& entries);

struct ArchivedFile {
  std::string key;  ///< In the FileStore.
  FileRecord record;
};
/// One for each distinct content. Throws DecodeError for a record of a later release.
std::vector<ArchivedFile> list_archived_files(const BackupManifest& manifest);
std::string get_archive_path(const FileRecord& record);

/// No retry can end it.
Failure make_final_failure(std::string message);

struct BackupSummary {
  Revision revision = 0;
  size_t record_count = 0;
  size_t file_count = 0;
  size_t copied_file_count = 0;
  uint64_t copied_bytes = 0;
};

}  // namespace alate
