// The part of TaskDispatcher that chooses nodes for first attempts, reruns and hedges.
#include <algorithm>
#include <utility>

#include "cluster/tasks/task_dispatcher.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 10ms;
constexpr Duration kTickTimePerGroup = 2us;
constexpr size_t kGroupsPerTickStep = 512;
// After a pause of the caller, every node seems down for a moment. With the failure timeout, this
// stays under the 5 s within which a failure must be reported.
constexpr Duration kPlacementTimeout = 600ms;
constexpr size_t kMaxLiveAttemptCount = 4;
// Together these limit a caller's tied attempts to one core on average.
constexpr size_t kMaxTiedTaskCount = 4;
constexpr Duration kTieDuration = 50ms;
constexpr Duration kMinTieInterval = 200ms;

/// Keeps only the `nodes` that satisfy `is_preferred`, unless none does.
template <typename Predicate>
void prefer_nodes(std::vector<NodeId>& nodes, const Predicate& is_preferred) {
  if (std::ranges::any_of(nodes, is_preferred)) std::erase_if(nodes, std::not_fn(is_preferred));
}

}  // namespace

std::vector<NodeId> TaskDispatcher::list_candidates(TaskGroup& group,
                                                    const std::string& dataset_name) {
  const ServerView& servers = services_.servers;
  std::vector<NodeId> nodes;
  if (group.pinned_node != kNoNode) {
    nodes = {group.pinned_node};
  } else if (dataset_name.empty()) {
    for (const Member* server : servers.list_reachable_servers()) nodes.push_back(server->id);
  } else if (const DatasetLocation* location = services_.locator.find_location(dataset_name)) {
    group.targets[dataset_name].dataset_hash = location->hash;
    nodes = location->holders;
  }
  std::erase_if(nodes, [&](NodeId node) { return services_.membership.is_down(node); });
  prefer_nodes(nodes, [&](NodeId node) { return !executors_.is_suspect(node); });
  prefer_nodes(nodes, [&](NodeId node) { return !servers.is_draining(node); });
  for (size_t count = nodes.size(); count > 1; --count) {
    std::swap(nodes[count - 1], nodes[services_.endpoint.generate_random() % count]);
  }
  return nodes;
}

void TaskDispatcher::start_attempt(TaskGroup& group, size_t index, NodeId node) {
  Task& task = group.tasks[index];
  task.live_attempts.push_back({.number = ++task.attempt_count, .node = node});
  executors_.add_attempt(node);
  pacer_.add_attempt(group.level, task, task.live_attempts.back());
  unsent_attempts_[node].push_back(get_attempt_id(group, index, task.live_attempts.back()));
  nodes_to_flush_.insert(node);
  services_.endpoint.request_flush(ServiceId::kTaskDispatcher);
}

void TaskDispatcher::release_attempt(const TaskGroup& group, TaskAttempt attempt) {
  executors_.remove_attempt(attempt.node);
  pacer_.remove_attempt(group.level, attempt);
}

void TaskDispatcher::handle_start_report(ByteReader& reader) {
  while (!reader.is_at_end()) {
    const AttemptLocation location =
        find_attempt(read_attempt_id(reader, services_.endpoint.get_node_id()));
    if (location.attempt != nullptr)
      pacer_.remove_attempt(location.group->level, *location.attempt);
  }
}

bool TaskDispatcher::place_target_tasks(const TaskGroupPtr& group,
                                        const std::string& dataset_name) {
  std::vector<NodeId> candidates = list_candidates(*group, dataset_name);
  if (candidates.empty()) return false;
  TaskTarget& target = group->targets[dataset_name];
  target.blocked_since.reset();
  const auto is_full = [&](NodeId node) { return !pacer_.has_room(group->level, node); };
  std::erase_if(candidates, is_full);
  for (; !target.unplaced_indexes.empty(); target.unplaced_indexes.pop_back()) {
    if (candidates.empty() || pacer_.is_step_full()) {
      pacer_.defer_group(group);
      break;
    }
    const NodeId node = executors_.select_node(candidates);
    start_attempt(*group, target.unplaced_indexes.back(), node);
    if (is_full(node)) std::erase(candidates, node);
  }
  return true;
}

void TaskDispatcher::place_tasks(const TaskGroupPtr& group) {
  const bool was_deferred = std::exchange(group->is_deferred, false);
  for (auto& [dataset_name, target] : group->targets) {
    if (group->is_done || (group->is_deferred && pacer_.is_step_full())) return;
    if (target.unplaced_indexes.empty() || place_target_tasks(group, dataset_name)) continue;
    if (const NodeId node = group->pinned_node; node != kNoNode) {
      fail_group(group, 0,
                 Failure{FailureKind::kNodeDownNotApplied,
                         "node " + services_.membership.get_name(node) + " is down", node});
    } else if (dataset_name.empty()) {
      handle_blocked_target(group, target,
                            {FailureKind::kNodeDownNotApplied, "no server is reachable"});
    } else {
      // A silent registrar can delay the lookup, so a loss starts the timeout by itself.
      if (target.lost_node != kNoNode) {
        handle_blocked_target(group, target, make_holders_lost_failure(dataset_name, kNoNode));
      }
      look_up_holders(group, dataset_name);
    }
  }
  if (was_deferred && !group->is_deferred) pacer_.remove_group(*group);
}

void TaskDispatcher::look_up_holders(const TaskGroupPtr& group, const std::string& dataset_name) {
  if (std::exchange(group->targets[dataset_name].is_lookup_in_flight, true)) return;
  services_.locator.refresh_location(dataset_name, [=, this](std::optional<Failure> failure) {
    TaskTarget& target = group->targets[dataset_name];
    target.is_lookup_in_flight = false;
    if (group->is_done || target.unplaced_indexes.empty()) return;
    if (!failure) {
      place_target_tasks(group, dataset_name);
    } else if (failure->kind == FailureKind::kHoldersLost) {
      handle_blocked_target(group, target, std::move(*failure));
    } else {
      fail_group(group, target.unplaced_indexes.back(), std::move(failure));
    }
  });
}

void TaskDispatcher::handle_blocked_target(const TaskGroupPtr& group, TaskTarget& target,
                                           Failure failure) {
  const Instant now = services_.endpoint.get_now();
  if (!target.blocked_since) target.blocked_since = now;
  if (now - *target.blocked_since < kPlacementTimeout || is_reconnecting()) return;
  if (target.lost_node != kNoNode) failure.node = target.lost_node;
  fail_group(group, target.unplaced_indexes.back(), std::move(failure));
}

// A tick visits every group, so its interval grows with their number.
void TaskDispatcher::schedule_tick(Instant latest_time) {
  if (groups_.empty()) return;
  const Instant now = services_.endpoint.get_now();
  const Duration newest_age = now - groups_.rbegin()->second->start_time;
  const Duration delay =
      std::min<Duration>(std::clamp<Duration>(newest_age / 16, kTickInterval, 100ms),
                         latest_time - now) +
      groups_.size() * kTickTimePerGroup;
  if (tick_timer_ && tick_timer_->first <= now + delay) return;
  if (tick_timer_) services_.endpoint.cancel_timer(*tick_timer_);
  tick_timer_ = services_.endpoint.start_timer(delay, [this] { handle_tick(); });
}

void TaskDispatcher::handle_tick() {
  pacer_.retry_groups();
  continue_tick(0, executors_.probe_silent_nodes());
}

void TaskDispatcher::continue_tick(uint64_t first_serial, bool has_suspect) {
  const Instant now = services_.endpoint.get_now();
  std::vector<TaskGroupPtr> groups;
  auto next = groups_.lower_bound(first_serial);
  for (; next != groups_.end() && groups.size() < kGroupsPerTickStep; ++next) {
    groups.push_back(next->second);
  }
  tick_timer_.reset();
  if (next != groups_.end()) {
    tick_timer_ = services_.endpoint.start_timer(
        kGroupsPerTickStep * kTickTimePerGroup,
        std::bind_front(&TaskDispatcher::continue_tick, this, next->first, has_suspect));
  }
  for (const TaskGroupPtr& group : groups) {
    if (group->is_deferred) continue;  // A hedge would only displace a first attempt.
    place_tasks(group);
    if (group->is_done || group->pinned_node != kNoNode) continue;
    const bool checks_stragglers = now >= group->next_straggler_check;
    if (checks_stragglers) group->next_straggler_check = now + (now - group->start_time) / 8;
    if ((checks_stragglers || has_suspect) && is_enabled(Safeguard::kHedging))
      hedge_tasks(*group, checks_stragglers);
  }
  schedule_tick();
}

// A short map would be over before a straggler could be found, so each of its tasks also starts on
// a holder of another machine.
void TaskDispatcher::start_tied_attempts(const TaskGroupPtr& group) {
  if (!is_enabled(Safeguard::kHedging)) return;
  const Instant now = services_.endpoint.get_now();
  if (group->tasks.size() > kMaxTiedTaskCount || group->parent || now < next_tie_time_) return;
  const uint64_t initial_count = counters_.hedged_count;
  for (size_t index = 0; index < group->tasks.size(); ++index) {
    const Task& task = group->tasks[index];
    if (task.target->first.empty() || task.live_attempts.empty()) continue;
    std::vector<NodeId> candidates = list_candidates(*group, task.target->first);
    std::erase_if(candidates, [&](NodeId node) {
      return executors_.is_on_same_machine(node, task.live_attempts.front().node);
    });
    if (candidates.empty()) continue;
    start_attempt(*group, index, executors_.select_node(candidates));
    ++counters_.hedged_count;
  }
  if (counters_.hedged_count == initial_count) return;
  next_tie_time_ = now + kMinTieInterval;
  services_.endpoint.start_timer(kTieDuration, [this, weak_group = std::weak_ptr(group)] {
    if (const TaskGroupPtr tied_group = weak_group.lock()) cancel_tied_attempts(tied_group);
  });
}

void TaskDispatcher::cancel_tied_attempts(const TaskGroupPtr& group) {
  for (size_t index = 0; index < group->tasks.size(); ++index) {
    auto& attempts = group->tasks[index].live_attempts;
    if (attempts.size() != 2) continue;
    const bool is_first_silent = executors_.has_unanswered_probe(attempts.front().node) &&
                                 !executors_.has_unanswered_probe(attempts.back().node);
    remove_attempt({group, index, is_first_silent ? &attempts.front() : &attempts.back()});
  }
}

// Tasks are visited backwards: a node runs its queue forwards, so both copies of a backlog meet in
// the middle, and the first result of each task cancels its other attempt.
void TaskDispatcher::hedge_tasks(TaskGroup& group, bool checks_stragglers) {
  // The longer a task has run, the longer a silence it takes to start it again.
  const Duration min_overdue = std::max<Duration>(
      (services_.endpoint.get_now() - group.start_time - 500ms) / 8, Duration(1));
  const auto is_silent = [&](const TaskAttempt& attempt) {
    return executors_.get_overdue_duration(attempt.node) >= min_overdue;
  };
  std::map<const void*, std::vector<NodeId>> candidates_by_target;
  std::vector<NodeId> candidates;
  // About as many as can finish before the next check.
  size_t straggler_budget = checks_stragglers ? std::max<size_t>(group.tasks.size() / 16, 16) : 0;
  for (size_t index = group.tasks.size(); index-- > 0;) {
    const Task& task = group.tasks[index];
    const auto& attempts = task.live_attempts;
    if (attempts.empty() || attempts.size() >= kMaxLiveAttemptCount) continue;
    if (task.exclusivity != Exclusivity::kNone ||
        (task.is_claimed && is_enabled(Safeguard::kClaimedHedgeCheck)))
      continue;
    const bool is_stalled = std::ranges::all_of(attempts, is_silent);
    if (!is_stalled && !(straggler_budget > 0 && attempts.size() == 1)) continue;

    const auto [entry, is_new] = candidates_by_target.try_emplace(task.target);
    if (is_new) entry->second = list_candidates(group, task.target->first);
    candidates = entry->second;
    for (const TaskAttempt& attempt : attempts) std::erase(candidates, attempt.node);
    if (candidates.empty()) continue;
    const NodeId node = executors_.select_node(candidates);
    const bool has_less_work =
        2 * executors_.get_attempt_count(node) < executors_.get_attempt_count(attempts[0].node);
    if (executors_.is_suspect(node) || !(is_stalled || has_less_work)) continue;
    start_attempt(group, index, node);
    ++counters_.hedged_count;
    if (!is_stalled) --straggler_budget;
  }
}

}  // namespace alate
