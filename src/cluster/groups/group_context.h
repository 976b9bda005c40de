#pragma once

#include <functional>

#include "cluster/catalog/catalog.h"
#include "cluster/catalog/catalog_status.h"
#include "cluster/membership/membership.h"
#include "cluster/request_service.h"

namespace alate {

/// What the parts of ProcessGroups share. The services must outlive them.
struct GroupContext {
  Endpoint& endpoint;
  Membership& membership;
  RequestService& requests;
  Catalog& catalog;
  uint64_t run_id = 0;  ///< See HostRecord.
  /// Whether a request to the catalog is known to be futile.
  std::function<bool()> is_quorum_lost = [] { return false; };
  /// As CatalogStatus::cluster_id.
  std::function<ClusterId()> get_cluster_id = [] { return 0; };
};

}  // namespace alate
