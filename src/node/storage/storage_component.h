#pragma once

#include <memory>

#include "cluster/storage/storage_service.h"
#include "codec/segments/segment_kind.h"
#include "codec/stored/stored_format.h"
#include "node/components/catalog_component.h"
#include "process/workers/background_pool.h"

namespace alate {

/// Owns the node's disk, its storage quota and the StorageService. Every method needs a NodeLock.
class StorageComponent final : private StorageHost {
 public:
  explicit StorageComponent(Node& node);

  StorageService& get_service() { return service_; }
  PayloadRequests& get_payload_requests() { return payload_requests_; }
  StorageQuota& get_quota() { return quota_; }

  /// Registers the store, once the start of this server can no longer fail. Call it without the
  /// NodeLock. It waits for the catalog, if that has a quorum.
  void finish_start();
  /// Waits briefly for the catalog, so the caller must not hold the NodeLock.
  std::vector<Member> list_down_servers();
  /// Flushes the commit markers. No callback of the disk runs after this. Call it without the
  /// NodeLock.
  void stop_threads();

 private:
  void encode_dataset(Payload value, EncodeCallback on_done) override;
  void decode_dataset(const std::string& name, SharedBytes content, ValueCallback on_done) override;
  bool is_durable() override { return catalog_.get_data_directory().has_value(); }
  bool has_started() override { return has_started_; }
  uint64_t get_cluster_id() override { return catalog_.get_cluster_id(); }
  std::span<const CatalogStatus::Member> get_catalog_members() override;
  bool has_idle_worker() override;
  void collect_garbage(std::function<void()> on_done) override;
  int64_t get_catalog_share() override;
  void report_store_usage(const std::optional<StoreUsage>& usage) override {
    catalog_.report_store_usage(usage);
  }
  std::unique_ptr<Disk> create_disk();
  void add_statistics();

  Node& node_;
  CatalogComponent& catalog_;
  BackgroundPool disk_threads_{BackgroundPool::WorkKind::kBlocking};
  BackgroundPool hash_threads_;
  std::unique_ptr<Disk> disk_;
  StorageQuota quota_;
  PayloadRequests payload_requests_;
  StorageService service_;
  bool has_started_ = false;
};

inline StorageComponent& get_storage_component() {
  return get_node().get_component<StorageComponent>();
}

/// These convert to and from the stored format on a background thread, and run `on_done` under the
/// NodeLock.
void encode_in_background(Payload value, StoredStamps stamps, StorageHost::EncodeCallback on_done);
void decode_in_background(SharedBytes content, SegmentKind kind, ValueCallback on_done);

}  // namespace alate
