#pragma once

#include <memory>
#include <optional>

#include "cluster/storage/backup/restore_fence.h"
#include "cluster/storage/datasets/dataset_store.h"
#include "cluster/storage/recovery/adoption_registry.h"
#include "cluster/storage/replicas/server_registry.h"
#include "cluster/storage/replicas/store_leader.h"
#include "cluster/storage/retirement/dataset_retirer.h"

namespace alate {

/// Replicated files and datasets on one node: see docs/storage.md. It only connects their parts.
class StorageService final : public Service {
 public:
  /// The arguments must outlive the service.
  StorageService(Endpoint& endpoint, Membership& membership, RequestService& requests,
                 PayloadRequests& payload_requests, Catalog& catalog, Disk& disk,
                 StorageQuota& quota, StorageHost& host);

  /// For a server, and for a client that is the whole cluster.
  void start_serving();
  /// Makes this store count in every write. `on_done` also runs after a failure, which the store's
  /// leader then corrects.
  void register_store(const std::function<void()>& on_done);
  /// See FileIndex::flush_markers().
  bool flush_markers() { return !leader_ || leader_->get_index().flush_markers(); }
  /// For a client that has met another cluster.
  void discard_caches();

  const StorageContext& get_context() const { return context_; }
  FileStore& get_files() { return files_; }
  ServerRegistry& get_server_registry() { return server_registry_; }
  AdoptionRegistry& get_adoption_registry() { return adoption_registry_; }
  DatasetLocator& get_locator() { return locator_; }
  DatasetStore& get_datasets() { return datasets_; }
  DatasetRetirer& get_retirer() { return retirer_; }
  const ClusterQuota& get_cluster_quota() const { return cluster_quota_; }
  const ServerView& get_server_view() const { return placement_.get_servers(); }

  /// Nothing unless this node leads its store and has caught up with the catalog.
  std::optional<StoreUsage> get_store_usage() const;

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_flush() override { files_.flush_announcements(); }
  void handle_epoch_end(NodeId peer) override { writer_.handle_epoch_end(peer); }
  void handle_peer_exit(NodeId peer) override { datasets_.forget_node(peer); }
  void handle_member_change(const Member& member) override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  void handle_tick();
  void update_leadership();

  Placement placement_;
  RestoreFence restore_fence_;
  StorageContext context_;
  FileStore files_{context_};
  ServerRegistry server_registry_{context_, files_.get_store_table()};
  DatasetLocator locator_{context_, files_};
  DatasetLoader loader_{context_, files_};
  LoadLimiter load_limiter_{context_};
  DatasetHolder holder_{context_, locator_, loader_, load_limiter_};
  ClusterQuota cluster_quota_{context_};
  CatalogHistory history_{context_};
  AdoptionRegistry adoption_registry_{context_, history_, files_.get_store_table()};
  DatasetWriter writer_{context_, files_, locator_, holder_, cluster_quota_, history_};
  ExtraHolders extra_holders_{context_, locator_, holder_};
  DatasetStore datasets_{context_,      files_,  locator_,      loader_,
                         load_limiter_, holder_, extra_holders_};
  DatasetRetirer retirer_{context_, files_, locator_, holder_};
  std::unique_ptr<StoreLeader> leader_;
  std::optional<size_t> dependent_file_count_;
  uint64_t dependent_count_version_ = 0;  // The Placement::get_version() of that count.
  bool is_counting_dependent_files_ = false;
};

}  // namespace alate
