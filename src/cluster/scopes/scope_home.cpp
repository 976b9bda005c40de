#include "cluster/scopes/scope_home.h"

#include "cluster/scopes/cancellation_relay.h"

namespace alate {
namespace {

/// Shorter than the time for which a stopping node waits for acknowledgements.
constexpr std::chrono::milliseconds kDelegationDelay{500};

}  // namespace

std::optional<TaskScope> shorten_path(ScopePath& path, NodeId home) {
  if (path.size() < kMaxCompletePathSize) return std::nullopt;
  for (auto entry = path.end() - 1; entry != path.begin(); --entry) {
    if (entry->scope.node != home) continue;
    const TaskScope enclosing = *entry;
    path.erase(entry);
    return enclosing;
  }
  return std::nullopt;
}

void ScopeHome::open_scope(uint64_t serial, bool is_map, std::optional<TaskScope> enclosing) {
  OpenScope& scope = open_scopes_.try_emplace(open_scopes_.end(), serial)->second;
  scope.is_map = is_map;
  scope.state = is_map ? ScopeState::kRunningMap : ScopeState::kOpen;
  if (!enclosing || !is_enabled(Safeguard::kScopeEnclosure)) return;
  scope.enclosing = enclosing;
  if (const auto outer = open_scopes_.find(enclosing->scope.serial); outer != open_scopes_.end())
    outer->second.nested_serials.insert(serial);
  update_scopes(serial, false);
}

void ScopeHome::end_scope(uint64_t serial, const CancelledTasks& cancelled_tasks,
                          bool may_have_members) {
  const auto entry = open_scopes_.find(serial);
  if (entry == open_scopes_.end()) return;
  OpenScope& scope = entry->second;
  scope.has_ended = true;
  if (may_have_members || !scope.holders.empty())
    return update_scopes(serial, record_cancellation(serial, cancelled_tasks));
  if (scope.enclosing) {
    const auto outer = open_scopes_.find(std::exchange(scope.enclosing, {})->scope.serial);
    if (outer != open_scopes_.end()) outer->second.nested_serials.erase(serial);
  }
  if (!scope.nested_serials.empty()) return update_scopes(serial, false);
  open_scopes_.erase(entry);
}

void ScopeHome::end_scope_later(uint64_t serial) {
  const auto entry = open_scopes_.find(serial);
  if (entry == open_scopes_.end()) return;
  entry->second.end_timer = endpoint_.start_timer(
      kCancellationLifetime, [this, serial] { end_scope(serial, {}, /*may_have_members=*/true); });
}

const CancelledTasks& ScopeHome::find_cancelled_tasks(uint64_t serial) const {
  static const CancelledTasks kNone;
  const auto entry = cancellations_.find(serial);
  return entry != cancellations_.end() ? entry->second : kNone;
}

bool ScopeHome::record_cancellation(uint64_t serial, const CancelledTasks& cancelled_tasks) {
  if (cancelled_tasks.is_empty()) return false;
  const Instant now = endpoint_.get_now();
  for (; !cancellation_times_.empty() &&
         now - cancellation_times_.front().first > kCancellationLifetime;
       cancellation_times_.pop_front())
    cancellations_.erase(cancellation_times_.front().second);
  cancellation_times_.emplace_back(now, serial);
  return cancellations_[serial].advance_to(cancelled_tasks);
}

ScopeState ScopeHome::compute_state(uint64_t serial, const OpenScope& scope) const {
  using enum ScopeState;
  if (find_cancelled_tasks(serial).is_all()) return kClosed;
  const ScopeState running_state = scope.is_map ? kRunningMap : kOpen;
  const ScopeState own_state = scope.has_ended ? kClosed : running_state;
  if (!scope.enclosing) return own_state;
  const auto outer = open_scopes_.find(scope.enclosing->scope.serial);
  return outer != open_scopes_.end() ? std::max(own_state, outer->second.state) : own_state;
}

void ScopeHome::update_scopes(uint64_t serial, bool is_newly_cancelled) {
  // An explicit stack, because the user controls the depth.
  for (std::vector<uint64_t> serials{serial}; !serials.empty(); is_newly_cancelled = false) {
    const auto entry = open_scopes_.find(serial = serials.back());
    serials.pop_back();
    if (entry == open_scopes_.end()) continue;
    OpenScope& scope = entry->second;
    if (scope.enclosing &&
        find_cancelled_tasks(scope.enclosing->scope.serial).has_task(scope.enclosing->task_index))
      is_newly_cancelled |= record_cancellation(serial, CancelledTasks::make_all());
    const ScopeState state = compute_state(serial, scope);
    if (std::exchange(scope.state, state) == state && !is_newly_cancelled) continue;
    for (const NodeId holder : scope.holders) send_status(holder, serial, state);
    serials.insert(serials.end(), scope.nested_serials.begin(), scope.nested_serials.end());
    if (state != ScopeState::kClosed) continue;
    if (scope.enclosing) {
      const auto outer = open_scopes_.find(scope.enclosing->scope.serial);
      if (outer != open_scopes_.end()) outer->second.nested_serials.erase(serial);
    }
    endpoint_.cancel_timer(scope.end_timer);
    open_scopes_.erase(entry);
  }
}

void ScopeHome::register_holder(NodeId holder, uint64_t serial) {
  const auto entry = open_scopes_.find(serial);
  if (entry == open_scopes_.end()) {
    if (!is_enabled(Safeguard::kScopeCancellationRecord)) cancellations_.erase(serial);
    return send_status(holder, serial, ScopeState::kClosed);
  }
  entry->second.holders.insert(holder);
  send_status(holder, serial, entry->second.state);
}

void ScopeHome::send_status(NodeId holder, uint64_t serial, ScopeState state) {
  const ScopeStatusFrame status{
      {endpoint_.get_node_id(), serial}, state, find_cancelled_tasks(serial)};
  const bool is_reachable = !endpoint_.is_unreachable(holder);
  if (is_reachable) ScopeFrames::send(endpoint_, holder, status);
  if (status.cancelled_tasks.is_empty() || holder == endpoint_.get_node_id()) return;
  const auto delegate = [this, holder, status] { relay_.delegate_cancellation({holder, status}); };
  if (!is_reachable) return delegate();
  const TimerId timer = endpoint_.start_timer(kDelegationDelay, delegate);
  endpoint_.call_when_acknowledged(holder, [this, timer](bool is_acknowledged) {
    if (is_acknowledged) endpoint_.cancel_timer(timer);
  });
}

}  // namespace alate
