#pragma once

#include "cluster/proxy/references.h"
#include "node/node.h"
#include "objects/proxy.h"

namespace alate {

/// Runs reference listing for this node's objects and proxies. Guarded by the NodeLock.
class ReferenceComponent {
 public:
  explicit ReferenceComponent(Node& node) : service_(node.get_endpoint(), get_bound_store()) {
    Proxy::set_collection_listener([this](GlobalId id) {
      const NodeLock lock;
      service_.handle_proxy_collected(id);
    });
  }
  ~ReferenceComponent() { Proxy::set_collection_listener(nullptr); }

  ReferenceService& get_service() { return service_; }

 private:
  ReferenceService service_;
};

}  // namespace alate
