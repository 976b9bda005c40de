#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "cluster/catalog/catalog_service.h"
#include "node/node.h"

namespace alate {

class GatewayLink;

/// The node's catalog and data directory.
class CatalogComponent {
 public:
  explicit CatalogComponent(Node& node);
  ~CatalogComponent();

  // Called by Node, without the NodeLock, so that no callback meets a partly built node.
  void start_thread();
  void stop_thread();

  // The rest needs a NodeLock.

  Catalog& get_catalog() { return service_.get_catalog(); }
  const CatalogStatus& get_status() const { return service_.get_status(); }
  bool is_needed_by_remote_job() const { return service_.is_needed_by_remote_job(); }
  bool is_undrain_pending() const { return service_.is_undrain_pending(); }

  /// Zero until a new machine or a client has learned it. It changes again only on a client.
  ClusterId get_cluster_id() const { return get_status().cluster_id; }
  void add_cluster_id_listener(std::function<void()> listener) {
    service_.add_cluster_id_listener(std::move(listener));
  }

  /// The directory for stored values, which the nodes of one router share. A client and a temporary
  /// server have none.
  const std::optional<std::filesystem::path>& get_data_directory() const { return data_directory_; }
  /// Zero without a data directory.
  StoreId get_store_id() const { return store_id_; }
  /// For `alate cluster status`. One node of a store reports it, and the others nothing.
  void report_store_usage(const std::optional<StoreUsage>& usage) {
    if (gateway_catalog_ != nullptr) gateway_catalog_->set_store_usage(usage);
  }

 private:
  std::unique_ptr<GatewayLink> gateway_link_;
  RemoteCatalog* gateway_catalog_ = nullptr;
  CatalogService service_;
  std::optional<std::filesystem::path> data_directory_;
  StoreId store_id_ = 0;
};

}  // namespace alate
