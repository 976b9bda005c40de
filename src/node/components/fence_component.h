#pragma once

#include <atomic>

#include "cluster/tasks/fence_service.h"
#include "node/node.h"

namespace alate {

/// Applies the cluster's fences to this node's processes. Every method needs a NodeLock.
class FenceComponent final : private FenceService::Host {
 public:
  explicit FenceComponent(Node& node)
      : service_(node.get_endpoint(), node.get_membership(), *this) {}

  FenceService& get_service() { return service_; }

 private:
  void add_fence(const Fence& fence) override;
  void remove_fence(const Fence& fence) override;

  FenceService service_;
  std::atomic<bool> is_kill_pending_ = false;
};

inline FenceService& get_fence_service() {
  return get_node().get_component<FenceComponent>().get_service();
}

}  // namespace alate
