#include "node/components/scope_component.h"

#include "node/components/task_component.h"

namespace alate {
namespace {

void kill_member(const ScopeHolder::Member& member) {
  Owner& owner = *static_cast<Owner*>(member.get());
  get_scheduler().kill_owner(owner);
  if (const std::optional<AttemptId> parent = find_parent_attempt(owner.get_id()))
    get_task_component().get_dispatcher().apply_parent_decision(*parent, false);
}

}  // namespace

std::optional<AttemptId> find_parent_attempt(const OwnerId& owner) {
  if (owner.is_task()) return AttemptId{owner.task, owner.attempt};
  if (owner.enclosing_scopes.empty()) return std::nullopt;
  return AttemptId{owner.enclosing_scopes.back().get_task(), UINT32_MAX};  // No attempt has it.
}

ScopeComponent::ScopeComponent(Node& node)
    : service_(node.get_endpoint(), node.get_membership(), kill_member) {}

void ScopeComponent::add_owner(const OwnerPtr& owner, bool is_in_running_map) {
  if (std::exchange(owner->is_scope_member, true)) return;
  service_.get_holder().add_member(owner->get_id().get_scope_path(), owner, is_in_running_map);
}

OwnerPtr ScopeComponent::intern_remote_owner(const OwnerId& id) {
  OwnerPtr owner = get_scheduler().intern_owner(id);
  if (!id.is_task() && !id.enclosing_scopes.empty()) add_owner(owner);
  return owner;
}

bool ScopeComponent::is_cancelled(const OwnerId& owner) {
  return service_.get_holder().is_cancelled(owner.get_scope_path());
}

void ScopeComponent::forward_cancellations(const OwnerId& owner) {
  service_.get_holder().forward_cancellations(owner.enclosing_scopes, owner.task.node);
}

}  // namespace alate
