#include "cluster/storage/datasets/dataset_record.h"

#include <algorithm>

#include "cluster/wire_format.h"

namespace alate {
namespace {

/// Keeps sums of sizes from overflowing.
constexpr uint64_t kMaxValueSize = uint64_t{1} << 40;

}  // namespace

Bytes DatasetMetadata::encode() const {
  Bytes bytes = encode_fields(digest, has_content, has_fixed_holders, has_tombstone);
  ByteWriter writer(bytes);
  write_fixed_list(writer, extra_holders);
  writer.write_varint(holder_names.size());
  for (const std::string& name : holder_names) writer.write_bytes(name);
  if (!full_substitutes.empty() || version != NameVersion() || value_size != 0)
    write_fixed_list(writer, full_substitutes);
  version.write(writer, value_size == 0);
  if (value_size != 0) writer.write_varint(value_size);
  return bytes;
}

DatasetMetadata DatasetMetadata::read(ByteReader& reader) {
  DatasetMetadata metadata{.digest = reader.read_fixed<ContentHash>(),
                           .has_content = reader.read_byte() != 0,
                           .has_fixed_holders = reader.read_byte() != 0,
                           .has_tombstone = reader.read_byte() != 0,
                           .extra_holders = read_fixed_list<NodeId>(reader)};
  for (size_t count = reader.read_count(); count > 0; --count) {
    metadata.holder_names.emplace_back(reader.read_bytes());
  }
  if (!reader.is_at_end()) metadata.full_substitutes = read_fixed_list<NodeId>(reader);
  metadata.version = NameVersion::read(reader);
  if (!reader.is_at_end()) metadata.value_size = std::min(reader.read_varint(), kMaxValueSize);
  return metadata;
}

DatasetRecordPtr DatasetRecord::decode(const std::string& name, const FileRecord& file) {
  try {
    ByteReader reader(file.metadata);
    DatasetMetadata metadata = DatasetMetadata::read(reader);
    return std::make_shared<DatasetRecord>(DatasetRecord{name, file, std::move(metadata)});
  } catch (const DecodeError&) {
    return nullptr;
  }
}

DatasetRecordPtr DatasetRecord::decode(const std::string& name, ByteView bytes, Revision revision) {
  const std::optional<FileRecord> file = FileRecord::decode(bytes, revision);
  return file ? decode(name, *file) : nullptr;
}

DatasetRecordPtr DatasetRecord::decode_file(const std::string& file_key, const FileRecord& file) {
  const std::string_view prefix = kDatasetFilePrefix;
  return file_key.starts_with(prefix) ? decode(file_key.substr(prefix.size()), file) : nullptr;
}

void DatasetRecord::write(ByteWriter& writer) const {
  writer.write_bytes(name);
  file.write(writer);
}

DatasetRecordPtr DatasetRecord::read(ByteReader& reader) {
  const std::string name(reader.read_bytes());
  DatasetRecordPtr record = decode(name, FileRecord::read(reader));
  if (!record) throw DecodeError("the metadata of a dataset is malformed");
  return record;
}

CatalogTransaction DatasetRecord::make_update(const DatasetMetadata& new_metadata) const {
  FileRecord updated = file;
  updated.metadata = new_metadata.encode();
  const std::string key = get_dataset_key(name);
  return {{{key, file.revision}}, {{key, updated.encode()}}};
}

size_t DatasetRecord::estimate_memory_size() const {
  constexpr size_t kOverheadBytes = 1024;
  return kOverheadBytes + 3 * name.size() + file.inline_content.size();
}

Failure make_dropped_failure(const std::string& name) {
  return {FailureKind::kInvalidName, "dataset " + name + " was dropped"};
}

Failure make_unreadable_record_failure(const std::string& name) {
  return {FailureKind::kHoldersLost,
          "the catalog record of dataset " + name + " has a format that this release cannot read"};
}

Failure make_holders_lost_failure(const std::string& name, NodeId holder) {
  return {FailureKind::kHoldersLost,
          "every holder of dataset " + name +
              " is lost or unreachable; it is usable again once a node with a copy in memory or on "
              "disk is reachable, or after a put of the same value",
          holder};
}

}  // namespace alate
