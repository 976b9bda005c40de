#include "base/payload.h"

#include <algorithm>

namespace alate {
namespace {

void write_hashes(ByteWriter& writer, const std::vector<ContentHash>& hashes) {
  writer.write_varint(hashes.size());
  for (const ContentHash& hash : hashes) writer.write_fixed(hash);
}

std::vector<ContentHash> read_hashes(ByteReader& reader) {
  std::vector<ContentHash> hashes;
  for (size_t count = reader.read_count(); count > 0; --count) {
    hashes.push_back(reader.read_fixed<ContentHash>());
  }
  return hashes;
}

void write_head_prefix(ByteWriter writer, const BlobManifest& manifest) {
  write_hashes(writer, manifest.dependency_hashes);
  writer.write_varint(manifest.head.size());
}

void write_head_suffix(ByteWriter writer, const BlobManifest& manifest) {
  writer.write_varint(manifest.body_size);
  write_hashes(writer, manifest.chunk_hashes);
}

}  // namespace

size_t BlobManifest::get_chunk_size(size_t chunk_index) const {
  return std::min<uint64_t>(kChunkSize, body_size - chunk_index * kChunkSize);
}

ContentHash BlobManifest::compute_hash() const {
  Bytes prefix;
  Bytes suffix;
  write_head_prefix(ByteWriter(prefix), *this);
  write_head_suffix(ByteWriter(suffix), *this);
  return compute_joined_hash({prefix, head, suffix});
}

void BlobManifest::write(ByteWriter& writer) const {
  write_head_prefix(writer, *this);
  writer.write_raw(head);
  write_head_suffix(writer, *this);
}

BlobManifest BlobManifest::read(ByteReader& reader) {
  BlobManifest manifest;
  manifest.dependency_hashes = read_hashes(reader);
  manifest.head = reader.read_bytes();
  manifest.body_size = reader.read_varint();
  manifest.chunk_hashes = read_hashes(reader);
  const uint64_t chunk_count =
      manifest.body_size / kChunkSize + (manifest.body_size % kChunkSize != 0);
  if (manifest.chunk_hashes.size() != chunk_count) {
    throw DecodeError("the number of chunk hashes does not match the blob's body size");
  }
  return manifest;
}

}  // namespace alate
