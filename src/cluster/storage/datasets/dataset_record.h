#pragma once

#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "cluster/failure.h"
#include "cluster/storage/files/file_record.h"

namespace alate {

/// A dataset is the file with this prefix and its name as the key.
inline constexpr char kDatasetFilePrefix[] = "dataset/";
inline constexpr size_t kDefaultHolderCount = 2;

/// The FileRecord::metadata of a dataset.
struct DatasetMetadata {
  ContentHash digest{};            ///< The same for values that are `equal?`.
  bool has_content = true;         ///< If false, the file is empty: see StorageHost::is_durable().
  bool has_fixed_holders = false;  ///< The user chose `holder_names`.
  bool has_tombstone = false;      ///< The value was put again after a drop.
  std::vector<NodeId> extra_holders;      ///< Added because of load.
  std::vector<std::string> holder_names;  ///< The holders whenever they are available.
  std::vector<NodeId> full_substitutes;   ///< They had no memory to replace a holder.
  NameVersion version;      ///< With `has_tombstone`, the successor of Tombstone::version.
  uint64_t value_size = 0;  ///< In memory. Zero if the file is inline, or was put by 0.3.0.

  Bytes encode() const;
  static DatasetMetadata read(ByteReader& reader);
};

struct DatasetRecord;
using DatasetRecordPtr = std::shared_ptr<const DatasetRecord>;

struct DatasetRecord {
  std::string name;
  FileRecord file;
  DatasetMetadata metadata;

  /// These return null if the entry does not exist or cannot be decoded.
  static DatasetRecordPtr decode(const std::string& name, const FileRecord& file);
  static DatasetRecordPtr decode(const std::string& name, ByteView bytes, Revision revision);
  /// Also returns null if `file_key` is not that of a dataset.
  static DatasetRecordPtr decode_file(const std::string& file_key, const FileRecord& file);

  void write(ByteWriter& writer) const;
  static DatasetRecordPtr read(ByteReader& reader);

  /// Replaces the metadata if the record is unchanged.
  CatalogTransaction make_update(const DatasetMetadata& new_metadata) const;
  /// Roughly what a node uses for this record and its entries in tables.
  size_t estimate_memory_size() const;
  /// What a load reserves for the value.
  int64_t get_value_size() const {
    return static_cast<int64_t>(metadata.value_size != 0 ? metadata.value_size : file.size);
  }
};

inline std::string get_dataset_key(const std::string& name) {
  return kFileKeyPrefix + (kDatasetFilePrefix + name);
}
inline std::string get_tombstone_key(const std::string& name) {
  return kTombstoneKeyPrefix + (kDatasetFilePrefix + name);
}

Failure make_dropped_failure(const std::string& name);
Failure make_unreadable_record_failure(const std::string& name);
Failure make_holders_lost_failure(const std::string& name, NodeId holder);

}  // namespace alate
