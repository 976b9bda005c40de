#pragma once

#include "cluster/proxy/cycle_collector.h"
#include "cluster/proxy/references.h"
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
                         is_bound_object_idle_since) {
    Proxy::set_collection_listener([this](GlobalId id) {
      const NodeLock lock;
      service_.handle_proxy_collected(id);
    });
  }
  ~ReferenceComponent() { Proxy::set_collection_listener(nullptr); }

  ReferenceService& get_service() { return service_; }
  CycleCollector& get_cycle_collector() { return cycle_collector_; }

 private:
  ReferenceService service_;
  CycleCollector cycle_collector_;
};

}  // namespace alate
