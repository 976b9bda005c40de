#pragma once

#include "cluster/proxy/cell_liveness.h"
#include "cluster/proxy/cycle_collector.h"
#include "cluster/proxy/references.h"
#include "net/node_id.h"
#include "node/node.h"
#include "objects/proxy.h"

namespace alate {

/// Runs reference listing and cycle collection for this node's objects and proxies. Guarded by the
/// NodeLock.
class ReferenceComponent {
 public:
  explicit ReferenceComponent(Node& node)
      : service_(node.get_endpoint(), get_bound_store()),
        cycle_collector_(node.get_endpoint(), node.get_membership(), node.get_requests(), service_,
                         is_bound_object_idle_since),
        cell_liveness_(node.get_endpoint(), node.get_membership(), node.get_requests(),
                       is_cell_collected) {
    service_.set_exit_listener([this](NodeId peer) {
      if (is_client_id(peer)) cell_liveness_.handle_client_exit(peer);
    });
    Proxy::set_collection_listener([this](GlobalId id) {
      const NodeLock lock;
      service_.handle_proxy_collected(id);
    });
  }
  ~ReferenceComponent() { Proxy::set_collection_listener(nullptr); }

  ReferenceService& get_service() { return service_; }
  CycleCollector& get_cycle_collector() { return cycle_collector_; }
  CellLiveness& get_cell_liveness() { return cell_liveness_; }

 private:
  ReferenceService service_;
  CycleCollector cycle_collector_;
  CellLiveness cell_liveness_;
};

}  // namespace alate
