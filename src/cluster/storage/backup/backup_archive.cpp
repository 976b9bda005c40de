#include "cluster/storage/backup/backup_archive.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "cluster/storage/files/file_index.h"

namespace alate {
namespace {

constexpr ByteView kManifestHeader = "alate backup 1\n";

std::optional<ManifestName> parse_manifest_path(const std::string& path) {
  ManifestName name;
  if (path.size() != name.get_path().size()) return std::nullopt;
  const char* cursor = path.data() + std::string_view(kManifestDirectory).size();
  for (uint64_t* field : {&name.sequence_number, &name.cluster_id}) {
    std::from_chars(cursor + 1, cursor + 17, *field, 16);
    cursor += 17;
  }
  for (uint8_t& byte : name.hash) {
    std::from_chars(cursor + 1, cursor + 3, byte, 16);
    cursor += 2;
  }
  return name.get_path() == path ? std::optional(name) : std::nullopt;
}

}  // namespace

bool is_backed_up_key(std::string_view key) {
  static const std::string kBarrierKey = FileIndex::make_barrier().writes.front().key;
  static const std::string kHoldPrefix = std::string(kFileKeyPrefix) + kBackupHoldPrefix;
  return key != kBarrierKey && !key.starts_with(kHoldPrefix) &&
         std::ranges::any_of(kBackedUpPrefixes,
                             [&](std::string_view prefix) { return key.starts_with(prefix); });
}

Bytes BackupManifest::encode() const {
  Bytes bytes(kManifestHeader);
  ByteWriter writer(bytes);
  writer.write_varint(revision);
  for (const auto& [key, entry] : entries) {
    writer.write_bytes(key);
    writer.write_bytes(entry.value);
    writer.write_varint(entry.revision);
  }
  return bytes;
}

BackupManifest BackupManifest::decode(ByteView bytes) {
  if (!bytes.starts_with(kManifestHeader)) throw DecodeError("a later release has written it");
  ByteReader reader(bytes.substr(kManifestHeader.size()));
  BackupManifest manifest{reader.read_varint()};
  while (!reader.is_at_end()) {
    const CatalogEntry entry{std::string(reader.read_bytes()), Bytes(reader.read_bytes()),
                             reader.read_varint()};
    if (!is_backed_up_key(entry.key)) throw DecodeError("it has the unknown key " + entry.key);
    manifest.entries[entry.key] = entry;
  }
  return manifest;
}

std::string ManifestName::get_path() const {
  return fmt::format("{}/{:016x}-{:016x}-{}", kManifestDirectory, sequence_number, cluster_id,
                     format_hex(hash));
}

std::optional<ManifestName> find_last_manifest(const std::vector<DiskEntry>& entries) {
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (const auto name = parse_manifest_path(entry->path); name && !entry->is_partial) return name;
  }
  return std::nullopt;
}

std::vector<ArchivedFile> list_archived_files(const BackupManifest& manifest) {
  const std::string_view prefix = kFileKeyPrefix;
  std::vector<ArchivedFile> files;
  std::set<ContentHash> hashes;
  for (const auto& [key, entry] : manifest.entries) {
    if (!key.starts_with(prefix)) continue;
    const std::optional<FileRecord> record = FileRecord::decode(entry.value, entry.revision);
    if (!record) throw DecodeError("this release cannot read the record " + key);
    if (!record->is_inline() && hashes.insert(record->hash).second)
      files.push_back({key.substr(prefix.size()), *record});
  }
  return files;
}

std::string get_archive_path(const FileRecord& record) {
  return fmt::format("{}/{}", kArchiveFileDirectory, format_hex(record.hash));
}

Failure make_final_failure(std::string message) {
  return {FailureKind::kInvalidName, std::move(message)};
}

}  // namespace alate
