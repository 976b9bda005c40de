#pragma once

#include <algorithm>
#include <random>

#include "codec/wire/blob_assembly.h"

// An archive is a payload together with its blobs, each after its dependencies. Reading one builds
// every blob again, as a node that has none of them would.

namespace alate {

/// Writes those of `dependencies` that are not in `written`, and returns the list of their indexes.
inline Bytes archive_dependencies(const Dependencies& dependencies, std::vector<BlobPtr>& written,
                                  ByteWriter& writer) {
  Bytes indexes;
  for (const BlobPtr& blob : dependencies.blobs) {
    if (std::ranges::count(written, blob) == 0) {
      const Bytes own_indexes = archive_dependencies(blob->get_dependencies(), written, writer);
      Bytes body;
      for (size_t index = 0; index < blob->get_manifest().chunk_hashes.size(); ++index) {
        blob->read_chunk(index, body);
      }
      for (const Bytes& field : {own_indexes, blob->get_manifest().head, body}) {
        writer.write_bytes(field);
      }
      written.push_back(blob);
    }
    indexes.push_back(static_cast<char>(std::ranges::find(written, blob) - written.begin()));
  }
  return indexes;
}

inline Bytes write_archive(const Payload& payload) {
  Bytes archive;
  ByteWriter writer(archive);
  std::vector<BlobPtr> written;
  writer.write_bytes(archive_dependencies(payload.dependencies, written, writer));
  writer.write_bytes("");  // No blob has an empty head.
  writer.write_raw(payload.bytes);
  return archive;
}

inline BlobPtr assemble_blob(ByteView head, ByteView body, const Dependencies& dependencies) {
  constexpr size_t kChunkSize = BlobManifest::kChunkSize;
  BlobManifest manifest{.head = Bytes(head), .body_size = body.size()};
  for (const BlobPtr& blob : dependencies.blobs) {
    manifest.dependency_hashes.push_back(blob->get_hash());
  }
  for (size_t offset = 0; offset < body.size(); offset += kChunkSize) {
    manifest.chunk_hashes.push_back(compute_content_hash(body.substr(offset, kChunkSize)));
  }
  const auto assembler = make_blob_assembler(manifest.compute_hash(), manifest);
  for (size_t index = 0; index < manifest.chunk_hashes.size(); ++index) {
    assembler->write_chunk(index, body.substr(index * kChunkSize, kChunkSize));
  }
  BlobPtr blob;
  while (!blob) blob = assembler->advance_completion(dependencies);
  return blob;
}

/// Throws DecodeError.
inline Payload read_archive(ByteView archive) {
  std::vector<BlobPtr> blobs;
  for (ByteReader reader(archive);;) {
    Dependencies dependencies;
    for (const uint8_t index : reader.read_bytes()) {
      if (index >= blobs.size()) throw DecodeError("a blob index is out of range");
      dependencies.blobs.push_back(blobs[index]);
    }
    const ByteView head = reader.read_bytes();
    if (head.empty()) return {Bytes(reader.get_remaining()), dependencies};
    blobs.push_back(assemble_blob(head, reader.read_bytes(), dependencies));
  }
}

/// Calls `decode` with copies of `bytes` that have up to three damaged bytes each. Returns how many
/// it has rejected.
size_t count_rejected_mutations(const Bytes& bytes, size_t count, const auto& decode) {
  std::mt19937_64 random(bytes.size());
  size_t rejected_count = 0;
  for (; count > 0; --count) {
    Bytes damaged = bytes;
    for (uint64_t flip_count = 1 + random() % 3; flip_count > 0; --flip_count) {
      char& byte = damaged[random() % damaged.size()];
      byte = static_cast<char>(byte ^ (1 << random() % 8));
    }
    try {
      decode(damaged);
    } catch (const DecodeError&) {
      ++rejected_count;
    }
  }
  return rejected_count;
}

}  // namespace alate
