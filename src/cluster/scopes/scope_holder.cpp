#include "cluster/scopes/scope_holder.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A scope is held for at least this long after its last member has arrived. So a chain of
/// processes that each live for less than a round trip cannot escape a cancellation.
constexpr Duration kCheckInterval = 5s;
/// Bounds one hold of the node's lock.
constexpr size_t kStepSize = 1024;
constexpr Duration kStepInterval = 1ms;

}  // namespace

void ScopeHolder::add_member(std::span<const TaskScope> path, const Member& member,
                             bool is_in_running_map) {
  for (const TaskScope& task : path) {
    HeldScope& scope = obtain_scope(task.scope, is_in_running_map && &task == &path.back());
    scope.was_used = true;
    if (scope.cancelled_tasks.has_task(task.task_index) &&
        is_enabled(Safeguard::kScopeArrivalCheck))
      return kill_member_(member);
    if (scope.state == ScopeState::kClosed) continue;
    if (scope.members.size() > scope.prune_threshold) {
      std::erase_if(scope.members, [](const WeakMember& other) { return other.member.expired(); });
      scope.prune_threshold = 2 * scope.members.size() + 16;
    }
    scope.members.push_back({member, task.task_index});
  }
}

ScopeHolder::HeldScope& ScopeHolder::obtain_scope(GlobalId id, bool is_running_map) {
  const auto [entry, is_new] = scopes_.try_emplace(id);
  HeldScope& scope = entry->second;
  if (!is_new) return scope;
  if (checks_.empty()) endpoint_.start_timer(kCheckInterval, [this] { check_scopes(); });
  checks_.emplace_back(endpoint_.get_now() + kCheckInterval, id);
  if (is_running_map && !endpoint_.has_exited(id.node)) scope.state = ScopeState::kRunningMap;
  endpoint_.watch_peer(id.node);
  if (!endpoint_.is_unreachable(id.node))
    ScopeFrames::send(endpoint_, id.node, RegisterScopeFrame{id.serial});
  return scope;
}

bool ScopeHolder::is_cancelled(std::span<const TaskScope> path) const {
  return std::ranges::any_of(path, [this](const TaskScope& task) {
    const auto entry = scopes_.find(task.scope);
    return entry != scopes_.end() && entry->second.cancelled_tasks.has_task(task.task_index);
  });
}

void ScopeHolder::forward_cancellations(std::span<const TaskScope> path, NodeId peer) {
  if (peer == endpoint_.get_node_id() || endpoint_.is_unreachable(peer)) return;
  for (const TaskScope& task : path) {
    const auto entry = scopes_.find(task.scope);
    if (entry == scopes_.end()) continue;
    HeldScope& scope = entry->second;
    if (scope.cancelled_tasks.has_task(task.task_index) && scope.informed_peers.insert(peer).second)
      ScopeFrames::send(endpoint_, peer,
                        ScopeStatusFrame{task.scope, scope.state, scope.cancelled_tasks});
  }
}

void ScopeHolder::handle_status(NodeId source, const ScopeStatusFrame& status) {
  const auto entry = scopes_.find(status.scope);
  if (entry == scopes_.end()) return;
  HeldScope& scope = entry->second;
  if (scope.cancelled_tasks.advance_to(status.cancelled_tasks)) {
    scope.informed_peers.clear();
    kill_members(scope, scope.cancelled_tasks);
  }
  if (source != status.scope.node || scope.state == ScopeState::kClosed) return;
  if (status.state == ScopeState::kClosed) return close_scope(status.scope, scope);
  scope.state = status.state;
}

void ScopeHolder::renew_registrations(NodeId home) {
  const bool is_reachable = !endpoint_.is_unreachable(home);
  const bool is_abandoned = endpoint_.is_abandoned(home);
  if (!is_reachable && !is_abandoned) return;
  // The scopes of a home that has exited stay open, because another server may relay a
  // cancellation.
  const bool is_final = endpoint_.get_unreachable_duration(home) > kCancellationLifetime;
  for (auto entry = scopes_.lower_bound({home, 0});
       entry != scopes_.end() && entry->first.node == home; ++entry) {
    auto& [id, scope] = *entry;
    if (scope.state == ScopeState::kClosed) continue;
    if (is_reachable && is_enabled(Safeguard::kScopeRenewal))
      ScopeFrames::send(endpoint_, home, RegisterScopeFrame{id.serial});
    if (is_abandoned && scope.state == ScopeState::kRunningMap &&
        is_enabled(Safeguard::kScopeAbandonment)) {
      // This is no cancellation: if the home is alive, it may run the tasks again, also here.
      scope.state = ScopeState::kOpen;
      kill_members(scope, CancelledTasks::make_all());
    }
    if (is_final) close_scope(id, scope);
  }
}

void ScopeHolder::close_scope(GlobalId id, HeldScope& scope) {
  if (std::exchange(scope.state, ScopeState::kClosed) != ScopeState::kClosed)
    endpoint_.unwatch_peer(id.node);
  scope.members = std::vector<WeakMember>();
}

void ScopeHolder::kill_members(HeldScope& scope, const CancelledTasks& tasks) {
  const bool was_idle = cancelled_members_.empty();
  std::erase_if(scope.members, [&](const WeakMember& member) {
    if (!tasks.has_task(member.task_index)) return false;
    cancelled_members_.push_back(member.member);
    return true;
  });
  scope.was_used = true;
  if (was_idle && !cancelled_members_.empty())
    endpoint_.start_timer({}, [this] { continue_killing(); });
}

void ScopeHolder::continue_killing() {
  for (size_t count = 0; count < kStepSize && !cancelled_members_.empty(); ++count) {
    if (const Member member = cancelled_members_.front().lock()) kill_member_(member);
    cancelled_members_.pop_front();
  }
  if (!cancelled_members_.empty())
    endpoint_.start_timer(kStepInterval, [this] { continue_killing(); });
}

void ScopeHolder::check_scopes() {
  const Instant now = endpoint_.get_now();
  for (size_t count = 0; count < kStepSize && !checks_.empty() && checks_.front().first <= now;
       ++count) {
    const GlobalId id = checks_.front().second;
    checks_.pop_front();
    HeldScope& scope = scopes_.at(id);
    while (!scope.members.empty() && scope.members.back().member.expired())
      scope.members.pop_back();
    // The members that wait to be killed may ask for is_cancelled().
    if (std::exchange(scope.was_used, false) || !scope.members.empty() ||
        !cancelled_members_.empty()) {
      checks_.emplace_back(now + kCheckInterval, id);
    } else {
      close_scope(id, scope);
      scopes_.erase(id);
    }
  }
  if (checks_.empty()) return;
  // Scopes that are due within 100 ms share a step.
  const Duration delay = checks_.front().first - now;
  endpoint_.start_timer(delay > Duration() ? delay + 100ms : kStepInterval,
                        [this] { check_scopes(); });
}

}  // namespace alate
