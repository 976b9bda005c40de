#include "codec/wire/payload_archive.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>
#include <variant>

#include "codec/wire/blob_assembly.h"
#include "codec/wire/node_blob.h"
#include "objects/bound_object.h"

namespace alate {
namespace {

/// The head of a node-bound object, whose body has its id and descriptor. It is no BlobFormat.
constexpr ByteView kReferenceHead = "\xFF";

class ArchiveWriter {
 public:
  explicit ArchiveWriter(Bytes& output) : writer_(output) {}

  void write_payload(const Payload& payload) {
    // A list of atomic updates is a long chain of blobs, so the search does not recurse.
    for (push_new_blobs(payload.dependencies); !pending_blobs_.empty();) {
      const BlobPtr blob = pending_blobs_.back();
      const Dependencies dependencies = blob->get_dependencies();
      if (push_new_blobs(dependencies)) continue;
      pending_blobs_.pop_back();
      if (indexes_.contains(blob.get())) continue;
      Bytes body;
      for (size_t index = 0; index < blob->get_manifest().chunk_hashes.size(); ++index)
        blob->read_chunk(index, body);
      write_entry(blob.get(), encode_indexes(dependencies), blob->get_manifest().head, body);
    }
    writer_.write_bytes(encode_indexes(payload.dependencies));
    writer_.write_bytes("");
    writer_.write_raw(payload.bytes);
  }

 private:
  /// Returns whether `dependencies` has a blob without an entry.
  bool push_new_blobs(const Dependencies& dependencies) {
    const size_t pending_count = pending_blobs_.size();
    for (const BlobPtr& blob : dependencies.blobs | std::views::reverse) {
      if (!indexes_.contains(blob.get())) pending_blobs_.push_back(blob);
    }
    return pending_blobs_.size() > pending_count;
  }

  /// Writes an entry for each reference that has none.
  Bytes encode_indexes(const Dependencies& dependencies) {
    Bytes indexes;
    for (const BlobPtr& blob : dependencies.blobs)
      ByteWriter(indexes).write_varint(indexes_.at(blob.get()));
    for (const BoundReference& reference : dependencies.references) {
      if (!indexes_.contains(reference.get())) {
        Bytes body;
        ByteWriter(body).write_fixed(get_handle(reference).get_id());
        body += get_handle(reference).get_descriptor();
        write_entry(reference.get(), "", kReferenceHead, body);
      }
      ByteWriter(indexes).write_varint(indexes_.at(reference.get()));
    }
    return indexes;
  }

  void write_entry(const void* key, ByteView indexes, ByteView head, ByteView body) {
    for (const ByteView field : {indexes, head, body}) writer_.write_bytes(field);
    indexes_.emplace(key, indexes_.size());
  }

  ByteWriter writer_;
  std::vector<BlobPtr> pending_blobs_;
  boost::unordered_flat_map<const void*, size_t> indexes_;
};

BlobPtr read_blob(ByteView head, ByteView body, const Dependencies& dependencies,
                  ArchivedBlobs mode) {
  constexpr size_t kChunkSize = BlobManifest::kChunkSize;
  BlobManifest manifest{.head = Bytes(head), .body_size = body.size()};
  // The head ends with the ids of the references, some of which may have been replaced.
  const size_t id_size = dependencies.references.size() * sizeof(GlobalId);
  if (id_size > head.size()) throw DecodeError("the head of an archived blob is too short");
  manifest.head.resize(head.size() - id_size);
  for (const BoundReference& reference : dependencies.references)
    ByteWriter(manifest.head).write_fixed(get_handle(reference).get_id());
  for (const BlobPtr& blob : dependencies.blobs)
    manifest.dependency_hashes.push_back(blob->get_hash());
  for (size_t offset = 0; offset < body.size(); offset += kChunkSize)
    manifest.chunk_hashes.push_back(compute_content_hash(body.substr(offset, kChunkSize)));
  const ContentHash hash = manifest.compute_hash();
  if (mode == ArchivedBlobs::kReuse) {
    if (BlobPtr blob = NodeBlob::find_published(hash)) return blob;
  }
  const auto assembler = make_blob_assembler(hash, manifest);
  for (size_t index = 0; index < manifest.chunk_hashes.size(); ++index)
    assembler->write_chunk(index, body.substr(index * kChunkSize, kChunkSize));
  BlobPtr blob;
  while (!blob) blob = assembler->advance_completion(dependencies);
  // A transfer of the same blob may have ended meanwhile.
  return mode == ArchivedBlobs::kReuse ? NodeBlob::find_published(hash) : blob;
}

BoundReference read_reference(ByteReader body, const ReferenceReplacements& replacements) {
  const auto id = body.read_fixed<GlobalId>();
  if (const auto entry = replacements.find(id); entry != replacements.end()) return entry->second;
  return get_bound_store().intern_reference(id, body.get_remaining());
}

}  // namespace

Bytes write_archive(const Payload& payload) {
  Bytes archive;
  append_archive(archive, payload);
  return archive;
}

void append_archive(Bytes& output, const Payload& payload) {
  ArchiveWriter(output).write_payload(payload);
}

Payload read_archive(ByteView archive, ArchivedBlobs mode,
                     const ReferenceReplacements& replacements) {
  std::vector<std::variant<BlobPtr, BoundReference>> entries;
  for (ByteReader reader(archive);;) {
    Dependencies dependencies;
    for (ByteReader indexes(reader.read_bytes()); !indexes.is_at_end();) {
      const uint64_t index = indexes.read_varint();
      if (index >= entries.size()) throw DecodeError("an index in an archive is out of range");
      if (const BlobPtr* blob = std::get_if<BlobPtr>(&entries[index])) {
        dependencies.blobs.push_back(*blob);
      } else {
        dependencies.references.push_back(std::get<BoundReference>(entries[index]));
      }
    }
    const ByteView head = reader.read_bytes();
    if (head.empty()) return {Bytes(reader.get_remaining()), dependencies};
    const ByteView body = reader.read_bytes();
    if (head == kReferenceHead) {
      entries.emplace_back(std::in_place_index<1>, read_reference(ByteReader(body), replacements));
    } else {
      entries.emplace_back(std::in_place_index<0>, read_blob(head, body, dependencies, mode));
    }
  }
}

}  // namespace alate
