#include "node/components/fence_component.h"

#include "process/runtime.h"

namespace alate {

void FenceComponent::add_fence(const Fence& fence) {
  get_runtime().owners.add_fence(fence);
  if (is_kill_pending_.exchange(true)) return;
  // Visiting every owner may take too long for the node's lock.
  get_runtime().urgent_background.submit_work(this, [this] {
    is_kill_pending_ = false;
    get_scheduler().kill_owners(std::bind_front(&OwnerTable::is_fenced, &get_runtime().owners));
  });
}

void FenceComponent::remove_fence(const Fence& fence) { get_runtime().owners.remove_fence(fence); }

}  // namespace alate
