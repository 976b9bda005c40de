// The part of TaskDispatcher that permits and cancels attempts.
#include <algorithm>
#include <utility>

#include "cluster/tasks/task_dispatcher.h"

namespace alate {
namespace {

// A node repeats its join of an undecided attempt for at most kAbandonmentTimeout.
constexpr std::chrono::hours kAttemptCancellationLifetime{1};

}  // namespace

void TaskDispatcher::adopt_attempt(const AttemptId& id, NodeId executor, bool is_permitted) {
  const AttemptLocation location = find_attempt(id);
  const auto send = [&](ExecutorFrame type) {
    send_attempt_frame(services_.endpoint, executor, type, id);
  };
  if (location.attempt == nullptr) return send(ExecutorFrame::kCancel);
  if (!relay_.make_route_direct(id, executor)) {
    send(ExecutorFrame::kCancel);
    return handle_lost_attempt(location, ResultKind::kAbandoned, kNoNode);
  }
  location.attempt->node = executor;
  attempts_by_peer_.add_key(executor, id);
  // A process on another node may have obtained a decision first.
  Task& task = location.group->tasks[location.index];
  if (task.exclusivity != Exclusivity::kNone) send(ExecutorFrame::kExclusive);
  location.attempt->is_permit_confirmed = is_permitted;
  if (task.is_claimed && !location.group->request_parent_claim) send_permits(id, *location.attempt);
  task.is_claimed |= is_permitted;
  location.group->has_had_claim |= is_permitted;
}

void TaskDispatcher::handle_join(NodeId source, const AttemptId& id, bool is_claim) {
  Endpoint& endpoint = services_.endpoint;
  const AttemptLocation location = find_attempt(id);
  if (location.attempt == nullptr) {
    const auto undecided = undecided_attempts_.find(id);
    if (undecided == undecided_attempts_.end()) {
      const bool must_cancel = is_cancelled(id) && is_enabled(Safeguard::kAttemptOwnership);
      return send_attempt_frame(
          endpoint, source, must_cancel ? ExecutorFrame::kCancelPermitted : ExecutorFrame::kPermit,
          id);
    }
    undecided->second.nodes.insert(source);
    if (is_claim) std::function(undecided->second.request_parent_claim)();
    return;
  }

  std::vector<NodeId>& joined_nodes = location.attempt->joined_nodes;
  if (source != location.attempt->node && std::ranges::count(joined_nodes, source) == 0) {
    joined_nodes.push_back(source);
    endpoint.watch_peer(source);
    attempts_by_peer_.add_key(source, id);
  }
  TaskGroup& group = *location.group;
  Task& task = group.tasks[location.index];
  if (!task.is_claimed && is_claim) {
    const TaskAttempt& claimant = is_enabled(Safeguard::kClaimCancellation)
                                      ? cancel_other_attempts(location)
                                      : *location.attempt;
    task.is_claimed = task.is_bound = group.has_had_claim = true;
    if (group.request_parent_claim && is_enabled(Safeguard::kParentClaim))
      return std::function(group.request_parent_claim)();
    send_permits(id, claimant);
  } else if (task.is_claimed && !group.request_parent_claim) {
    if (!location.attempt->is_permit_confirmed) return send_permits(id, *location.attempt);
    send_attempt_frame(endpoint, source, ExecutorFrame::kPermit, id);
  }
}

void TaskDispatcher::send_permits(const AttemptId& id, const TaskAttempt& attempt) {
  if (attempt.joined_nodes.empty() || attempt.is_permit_confirmed ||
      !is_enabled(Safeguard::kPermitConfirmation)) {
    send_decision(id, attempt, ExecutorFrame::kPermit);
  } else if (attempt.is_direct()) {
    send_attempt_frame(services_.endpoint, attempt.node, ExecutorFrame::kConfirmPermit, id);
  }
}

void TaskDispatcher::handle_permit_confirmation(NodeId source, const AttemptId& id) {
  const AttemptLocation location = find_attempt(id);
  if (location.attempt == nullptr || location.attempt->node != source ||
      !location.group->tasks[location.index].is_claimed)
    return;
  if (!std::exchange(location.attempt->is_permit_confirmed, true))
    send_permits(id, *location.attempt);
}

std::optional<AttemptId> TaskDispatcher::make_exclusive(const AttemptId& id, Exclusivity reason) {
  const AttemptLocation location = find_attempt(id);
  if (location.attempt == nullptr) {
    const auto undecided = undecided_attempts_.find(id);
    if (undecided == undecided_attempts_.end()) return std::nullopt;
    return undecided->second.parent;
  }
  const TaskGroupPtr& group = location.group;
  group->may_have_caused_effects |= reason == Exclusivity::kDatasetPut;
  group->tasks[location.index].is_bound = true;
  Exclusivity& exclusivity = group->tasks[location.index].exclusivity;
  if (std::exchange(exclusivity, std::max(exclusivity, reason)) == Exclusivity::kNone) {
    const NodeId executor = cancel_other_attempts(location).node;
    if (executor != kNoNode)
      send_attempt_frame(services_.endpoint, executor, ExecutorFrame::kExclusive, id);
  }
  return group->request_parent_claim ? group->parent : std::nullopt;
}

void TaskDispatcher::send_decision(const AttemptId& id, const TaskAttempt& attempt,
                                   ExecutorFrame decision) {
  const auto send = [&](NodeId node) {
    if (!services_.endpoint.has_exited(node)) {
      send_attempt_frame(services_.endpoint, node, decision, id);
    }
  };
  if (attempt.is_direct()) send(attempt.node);
  std::ranges::for_each(attempt.joined_nodes, send);
}

void TaskDispatcher::cancel_attempt(TaskGroup& group, size_t index, const TaskAttempt& attempt) {
  const AttemptId id = get_attempt_id(group, index, attempt);
  release_peers(id, attempt);
  relay_.remove_attempt(id);
  const bool is_claimed = group.tasks[index].is_claimed;
  send_decision(id, attempt, is_claimed ? ExecutorFrame::kCancelPermitted : ExecutorFrame::kCancel);
  record_cancellation(id);
}

void TaskDispatcher::release_peers(const AttemptId& id, const TaskAttempt& attempt) {
  if (attempt.is_direct()) attempts_by_peer_.remove_key(attempt.node, id);
  for (const NodeId node : attempt.joined_nodes) {
    services_.endpoint.unwatch_peer(node);
    attempts_by_peer_.remove_key(node, id);
  }
}

void TaskDispatcher::record_cancellation(const AttemptId& id) {
  const Instant now = services_.endpoint.get_now();
  cancelled_attempts_.insert(id);
  cancellation_times_.emplace_back(now, id);
  while (now - cancellation_times_.front().first > kAttemptCancellationLifetime) {
    cancelled_attempts_.erase(cancellation_times_.front().second);
    cancellation_times_.pop_front();
  }
}

TaskAttempt& TaskDispatcher::cancel_other_attempts(const AttemptLocation& location) {
  auto& attempts = location.group->tasks[location.index].live_attempts;
  if (location.attempt != &attempts.front()) std::swap(*location.attempt, attempts.front());
  for (; attempts.size() > 1; attempts.pop_back()) {
    cancel_attempt(*location.group, location.index, attempts.back());
  }
  return attempts.front();
}

void TaskDispatcher::permit_survivors(const TaskGroup& group, const AttemptId& id,
                                      std::set<NodeId> nodes) {
  if (group.request_parent_claim && !nodes.empty()) {
    dependents_[*group.parent].undecided_attempts.push_back(id);
    undecided_attempts_.emplace(
        id, UndecidedAttempt{*group.parent, group.request_parent_claim, std::move(nodes)});
    return;
  }
  for (const NodeId node : nodes) {
    send_attempt_frame(services_.endpoint, node, ExecutorFrame::kPermit, id);
  }
}

void TaskDispatcher::apply_parent_decision(const AttemptId& parent, bool is_permitted) {
  const auto entry = dependents_.find(parent);
  if (entry == dependents_.end()) return;
  const Dependents dependents = entry->second;
  entry->second.undecided_attempts.clear();
  if (dependents.group_serials.empty()) dependents_.erase(entry);

  const ExecutorFrame decision = is_permitted ? ExecutorFrame::kPermit : ExecutorFrame::kCancel;
  for (const AttemptId& id : dependents.undecided_attempts) {
    if (!is_permitted) record_cancellation(id);
    const auto undecided = undecided_attempts_.extract(id);
    for (const NodeId node : undecided.mapped().nodes) {
      send_attempt_frame(services_.endpoint, node, decision, id);
    }
  }
  for (const uint64_t serial : dependents.group_serials) {
    const auto found = groups_.find(serial);
    if (found == groups_.end()) continue;
    const TaskGroupPtr group = found->second;
    if (!is_permitted) {
      cancel_group(group);
    } else if (std::exchange(group->request_parent_claim, nullptr)) {
      for (size_t index = 0; index < group->tasks.size(); ++index) {
        const Task& task = group->tasks[index];
        if (!task.is_claimed || task.live_attempts.empty()) continue;
        const TaskAttempt& claimant = task.live_attempts.front();
        send_permits(get_attempt_id(*group, index, claimant), claimant);
      }
    }
  }
}

}  // namespace alate
