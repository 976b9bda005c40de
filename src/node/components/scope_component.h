#pragma once

#include "cluster/scopes/scope_service.h"
#include "cluster/tasks/task_frames.h"
#include "node/node.h"
#include "process/accounting/owner.h"

namespace alate {

/// Makes this node's owners members of their scopes. Every method needs a NodeLock.
class ScopeComponent {
 public:
  explicit ScopeComponent(Node& node);

  ScopeHome& get_home() { return service_.get_home(); }
  /// Call when the attempt of `owner` is permitted. See ScopeHolder::add_member.
  void add_owner(const OwnerPtr& owner, bool is_in_running_map = false);
  /// Interns the owner of a process that starts for another node. Outside a task it needs no
  /// permit, and so becomes a member at once.
  OwnerPtr intern_remote_owner(const OwnerId& id);
  bool is_cancelled(const OwnerId& owner);
  /// Call before the kill of an attempt is reported, because its caller may be cancelled too.
  void forward_cancellations(const OwnerId& owner);

 private:
  ScopeService service_;
};

inline ScopeComponent& get_scope_component() { return get_node().get_component<ScopeComponent>(); }

/// The TaskGroup::parent of the groups that `owner` starts, by which its kill cancels them.
std::optional<AttemptId> find_parent_attempt(const OwnerId& owner);

}  // namespace alate
