#pragma once

#include "cluster/storage/storage_context.h"
#include "unit/cluster/fake_blob_store.h"

namespace alate {

/// Stores payloads with their blobs, but without the dependencies of those.
class FakeStorageHost final : public StorageHost {
 public:
  FakeStorageHost(Endpoint& endpoint, FakeBlobStore& blobs) : endpoint_(endpoint), blobs_(blobs) {}

  void encode_dataset(Payload value, EncodeCallback on_done) override {
    Bytes content;
    ByteWriter writer(content);
    writer.write_bytes(value.bytes);
    for (const BlobPtr& blob : value.dependencies.blobs) {
      writer.write_bytes(blob->get_manifest().head);
      writer.write_bytes(FakeBlobStore::get_body(blob));
    }
    endpoint_.start_timer(kDelay, std::bind_front(on_done, share_bytes(std::move(content))));
  }

  void decode_dataset(const std::string& /*name*/, SharedBytes content,
                      ValueCallback on_done) override {
    ByteReader reader(*content);
    Payload value{Bytes(reader.read_bytes())};
    while (!reader.is_at_end()) {
      const Bytes head(reader.read_bytes());
      value.dependencies.blobs.push_back(blobs_.create_blob(head, Bytes(reader.read_bytes())));
    }
    endpoint_.start_timer(kDelay, std::bind_front(on_done, std::move(value)));
  }

  bool is_durable() override { return has_disks; }
  uint64_t get_cluster_id() override { return cluster_id; }
  bool has_idle_worker() override { return is_idle; }
  void collect_garbage(std::function<void()> on_done) override {
    endpoint_.start_timer(collection_time, std::move(on_done));
  }
  int64_t get_catalog_share() override { return catalog_share; }

  bool has_disks = true;
  uint64_t cluster_id = 1;
  bool is_idle = true;
  Duration collection_time = kDelay;
  int64_t catalog_share = INT64_MAX;

 private:
  static constexpr std::chrono::microseconds kDelay{100};

  Endpoint& endpoint_;
  FakeBlobStore& blobs_;
};

}  // namespace alate
