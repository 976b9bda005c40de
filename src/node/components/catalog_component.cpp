#include "node/components/catalog_component.h"

namespace alate {

CatalogComponent::CatalogComponent(Node& node)
    : service_(node.get_endpoint(), node.get_membership()) {
  const NodeOptions& options = node.get_options();
  if (options.catalog_host == node.get_id()) {
    service_.use_memory();
  } else if (options.is_client) {
    service_.use_any_server();
  } else {
    service_.use_host(options.catalog_host);
  }
}

}  // namespace alate
