#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>

#include "base/scope.h"
#include "cluster/scopes/scope_frames.h"

namespace alate {

/// The scopes that have members on this node. A *member* stands for processes with one ScopePath
/// that may cause outside effects. Others need no scope, because they wait for a permit.
///
/// Invariants:
/// 1. While a scope with a member is open, this node is registered with its home in the current
///    epoch, or registers as soon as the home is reachable.
/// 2. A member is killed only if a home has cancelled one of its tasks, or if the home of a map
///    is abandoned and the map was running when this node last heard of it.
class ScopeHolder {
 public:
  /// The object exists for as long as it has processes or may get some.
  using Member = std::shared_ptr<void>;
  using KillMember = std::function<void(const Member&)>;

  ScopeHolder(Endpoint& endpoint, KillMember kill_member)
      : endpoint_(endpoint), kill_member_(std::move(kill_member)) {}

  /// Kills `member` during the call if `path` is known to be cancelled. `is_in_running_map` says
  /// that the innermost scope is a map that has not ended.
  void add_member(std::span<const TaskScope> path, const Member& member, bool is_in_running_map);
  /// True also while a member with `path` waits for its turn to be killed.
  bool is_cancelled(std::span<const TaskScope> path) const;
  /// Tells `peer`, ahead of later frames, of any cancellation that covers `path`.
  void forward_cancellations(std::span<const TaskScope> path, NodeId peer);

  void handle_status(NodeId source, const ScopeStatusFrame& status);
  /// Call at the end of an epoch with `home`, and when it exits or becomes reachable.
  void renew_registrations(NodeId home);
  size_t get_scope_count() const { return scopes_.size(); }

 private:
  struct WeakMember {
    std::weak_ptr<void> member;
    uint32_t task_index = 0;
  };
  struct HeldScope {
    ScopeState state = ScopeState::kOpen;  // Its home is watched unless it is closed.
    CancelledTasks cancelled_tasks;
    std::vector<WeakMember> members;
    size_t prune_threshold = 0;
    bool was_used = true;  // Since its last check.
    std::set<NodeId> informed_peers;
  };

  HeldScope& obtain_scope(GlobalId id, bool is_running_map);
  void close_scope(GlobalId id, HeldScope& scope);
  void kill_members(HeldScope& scope, const CancelledTasks& tasks);
  void continue_killing();
  void check_scopes();

  Endpoint& endpoint_;
  const KillMember kill_member_;
  std::map<GlobalId, HeldScope> scopes_;
  std::deque<std::pair<Instant, GlobalId>> checks_;    // A timer is running unless it is empty.
  std::deque<std::weak_ptr<void>> cancelled_members_;  // Likewise.
};

}  // namespace alate
