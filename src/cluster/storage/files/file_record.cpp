#include "cluster/storage/files/file_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr uint8_t kFormatVersion = 1;

FileRecord read_fields(ByteView bytes, Revision revision) {
  ByteReader reader(bytes);
  if (reader.read_byte() != kFormatVersion) throw DecodeError("unknown version of a file record");
  FileRecord record{.id = reader.read_fixed<UploadId>(),
                    .user = std::string(reader.read_bytes()),
                    .size = reader.read_varint(),
                    .metadata = Bytes(reader.read_bytes()),
                    .first_revision = reader.read_varint(),
                    .revision = revision};
  if (record.first_revision % kRevisionsPerHistory == 0) record.first_revision += revision;
  if (record.is_inline()) {
    record.inline_content = reader.read_raw(record.size);
    return record;
  }
  record.hash = reader.read_fixed<ContentHash>();
  for (size_t count = reader.read_count(); count > 0; --count) {
    record.replicas.push_back({reader.read_fixed<StoreId>(), reader.read_fixed<UploadId>()});
  }
  return record;
}

}  // namespace

const Replica* FileRecord::find_replica(StoreId store) const {
  const auto replica = std::ranges::find(replicas, store, &Replica::store);
  return replica == replicas.end() ? nullptr : &*replica;
}

Bytes FileRecord::encode() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_byte(kFormatVersion);
  writer.write_fixed(id);
  writer.write_bytes(user);
  writer.write_varint(size);
  writer.write_bytes(metadata);
  writer.write_varint(first_revision);
  if (is_inline()) return bytes + inline_content;
  writer.write_fixed(hash);
  writer.write_varint(replicas.size());
  for (const Replica& replica : replicas) {
    writer.write_fixed(replica.store);
    writer.write_fixed(replica.upload_id);
  }
  return bytes;
}

std::optional<FileRecord> FileRecord::decode(ByteView bytes, Revision revision) {
  try {
    return read_fields(bytes, revision);
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

void FileRecord::write(ByteWriter& writer) const {
  writer.write_varint(revision);
  writer.write_bytes(encode());
}

FileRecord FileRecord::read(ByteReader& reader) {
  const Revision revision = reader.read_varint();
  return read_fields(reader.read_bytes(), revision);
}

Bytes Tombstone::encode() const {
  Bytes bytes = encode_fields(digest);
  ByteWriter writer(bytes);
  writer.write_varint(first_revision);
  writer.write_bytes(user);
  if (is_replacement || version != NameVersion()) writer.write_byte(is_replacement);
  version.write(writer);
  if (drop_id != 0) writer.write_fixed(drop_id);
  return bytes;
}

std::optional<Tombstone> Tombstone::decode(ByteView bytes) {
  try {
    ByteReader reader(bytes);
    return Tombstone{
        reader.read_fixed<ContentHash>(), reader.read_varint(),
        std::string(reader.read_bytes()), !reader.is_at_end() && reader.read_byte() == 1,
        NameVersion::read(reader),        reader.is_at_end() ? 0 : reader.read_fixed<uint64_t>()};
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

std::string format_upload_id(const UploadId& id) {
  return fmt::format("{:016x}{:016x}", id[0], id[1]);
}

std::string get_upload_key(const UploadId& id) { return kUploadKeyPrefix + format_upload_id(id); }

std::string get_replica_path(const UploadId& id) {
  return fmt::format("{}/{}", kReplicaDirectory, format_upload_id(id));
}

std::optional<UploadId> parse_replica_path(std::string_view path) {
  constexpr size_t kDigitCount = 16;
  if (path.size() < 2 * kDigitCount) return std::nullopt;
  UploadId id{};
  const char* const middle = path.data() + path.size() - kDigitCount;
  std::from_chars(middle - kDigitCount, middle, id[0], 16);
  std::from_chars(middle, middle + kDigitCount, id[1], 16);
  return get_replica_path(id) == path ? std::optional(id) : std::nullopt;
}

}  // namespace alate
