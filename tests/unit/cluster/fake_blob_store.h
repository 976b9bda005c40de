#pragma once

#include <map>
#include <memory>

#include "base/blob_store.h"

namespace alate {

/// A store of blobs with arbitrary bytes and no node-bound references.
class FakeBlobStore : public BlobStore {
 public:
  BlobPtr create_blob(Bytes head, Bytes body = {}, Dependencies dependencies = {}) {
    BlobManifest manifest{.head = std::move(head), .body_size = body.size()};
    for (const BlobPtr& blob : dependencies.blobs) {
      manifest.dependency_hashes.push_back(blob->get_hash());
    }
    for (size_t index = 0; index * BlobManifest::kChunkSize < body.size(); ++index) {
      manifest.chunk_hashes.push_back(compute_content_hash(get_chunk(body, index)));
    }
    return store_blob(manifest, std::move(body), std::move(dependencies));
  }

  /// Frees the blobs that no BlobPtr refers to, and returns the number that remain.
  size_t collect_blobs() {
    const auto is_unused = [](const auto& entry) { return entry.second->reference_count == 1; };
    while (std::erase_if(blobs_, is_unused) != 0) continue;
    return blobs_.size();
  }

  static const Bytes& get_body(const BlobPtr& blob) {
    return static_cast<const FakeBlob&>(*blob).body;
  }

  BlobPtr find_blob(const ContentHash& hash) override {
    return blobs_.contains(hash) ? blobs_.at(hash) : nullptr;
  }
  bool contains_blob(const ContentHash& hash) override { return blobs_.contains(hash); }
  Admission admit_blob(NodeId /*sender*/, const BlobManifest& manifest,
                       Duration /*wait_time*/) override {
    return manifest.body_size == 0 ? small_blob_admission : body_admission;
  }
  Admission admit_pushed_blob(NodeId /*sender*/) override { return small_blob_admission; }
  uint64_t get_pin_limit(NodeId /*sender*/) override { return pin_limit; }
  Admission small_blob_admission = Admission::kAccept;
  Admission body_admission = Admission::kAccept;
  uint64_t pin_limit = UINT64_MAX;

  std::unique_ptr<BlobAssembler> begin_blob(NodeId /*sender*/, const ContentHash& /*hash*/,
                                            const BlobManifest& manifest) override {
    return std::make_unique<FakeAssembler>(*this, manifest);
  }
  void write_reference(ByteWriter&, NodeId, const BoundReference&) override {}
  BoundReference read_reference(ByteReader&, NodeId) override {
    throw DecodeError("FakeBlobStore has no references");
  }

 private:
  static ByteView get_chunk(ByteView body, size_t index) {
    return body.substr(index * BlobManifest::kChunkSize, BlobManifest::kChunkSize);
  }

  struct FakeBlob final : Blob {
    void add_reference() const override { ++reference_count; }
    void remove_reference() const override {
      if (--reference_count == 0) delete this;
    }
    const ContentHash& get_hash() const override { return hash; }
    const BlobManifest& get_manifest() const override { return manifest; }
    Dependencies get_dependencies() const override { return dependencies; }
    void read_chunk(size_t index, Bytes& output) const override {
      output += get_chunk(body, index);
    }

    ContentHash hash;
    BlobManifest manifest;
    Bytes body;
    Dependencies dependencies;
    mutable size_t reference_count = 0;
  };

  struct FakeAssembler final : BlobAssembler {
    FakeAssembler(FakeBlobStore& store, const BlobManifest& manifest)
        : store(store), manifest(manifest) {}
    void write_chunk(size_t /*index*/, ByteView bytes) override { body += bytes; }
    void read_chunk(size_t index, Bytes& output) const override {
      output += get_chunk(body, index);
    }
    BlobPtr advance_completion(const Dependencies& dependencies) override {
      if (!body.empty() && ++step_count < 3) return nullptr;  // As a real body takes several steps.
      return store.store_blob(manifest, std::move(body), dependencies);
    }

    FakeBlobStore& store;
    const BlobManifest& manifest;
    Bytes body;
    int step_count = 0;
  };

  BlobPtr store_blob(const BlobManifest& manifest, Bytes body, Dependencies dependencies) {
    const boost::intrusive_ptr<FakeBlob> blob(new FakeBlob);
    blob->hash = manifest.compute_hash();
    blob->manifest = manifest;
    blob->body = std::move(body);
    blob->dependencies = std::move(dependencies);
    return blobs_.emplace(blob->hash, blob).first->second;
  }

  std::map<ContentHash, boost::intrusive_ptr<FakeBlob>> blobs_;
};

}  // namespace alate
