#include "node/components/catalog_component.h"

#include "etcd/store_directory.h"
#include "node/components/statistics_component.h"
#include "node/gateway_link.h"

namespace alate {

CatalogComponent::CatalogComponent(Node& node)
    : service_(node.get_endpoint(), node.get_membership()) {
  const NodeOptions& options = node.get_options();
  if (!options.state_directory.empty()) {
    const StoreDirectory directory(options.state_directory);
    const StoreIdentity identity = directory.read_identity();
    data_directory_ = directory.get_files_path();
    store_id_ = identity.store_id;
    gateway_link_ = std::make_unique<GatewayLink>(directory.get_gateway_socket_path());
    gateway_catalog_ = &service_.use_link(*gateway_link_, identity.cluster_id);
  } else if (options.catalog_host == node.get_id()) {
    service_.use_memory();
  } else if (options.is_client || options.is_ephemeral) {
    service_.use_any_server();
  } else {
    service_.use_host(options.catalog_host);
  }

  auto& statistics = node.get_component<StatisticsComponent>();
  const CatalogStatus& status = get_status();
  statistics.add_statistic("catalog-quorum", [&] { return status.has_quorum; });
  statistics.add_statistic("catalog-voter-count", [&] { return status.count_voters(); });
  statistics.add_statistic("catalog-live-voter-count", [&] { return status.count_live_voters(); });
  statistics.add_statistic("catalog-bytes", [&] { return status.database_bytes; });
}

CatalogComponent::~CatalogComponent() = default;

void CatalogComponent::start_thread() {
  if (gateway_link_ != nullptr) gateway_link_->start_thread(*gateway_catalog_);
}

void CatalogComponent::stop_thread() {
  if (gateway_link_ != nullptr) gateway_link_->stop_thread();
}

}  // namespace alate
