// The part of TaskDispatcher that permits and cancels attempts.
#include <algorithm>
#include <utility>

#include "cluster/tasks/task_dispatcher.h"

namespace alate {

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

void TaskDispatcher::handle_late_join(NodeId source, const AttemptId& id, DispatcherFrame type) {
  const auto send = [&](ExecutorFrame decision) {
    send_attempt_frame(services_.endpoint, source, decision, id);
  };
  if (const auto undecided = undecided_attempts_.find(id); undecided != undecided_attempts_.end()) {
    undecided->second.nodes.insert(source);
    if (type == DispatcherFrame::kClaim) std::function(undecided->second.request_parent_claim)();
  } else if (winning_attempts_.has_attempt(id) || !is_enabled(Safeguard::kAttemptOwnership)) {
    send(ExecutorFrame::kPermit);
  } else if (is_cancelled(id)) {
    send(ExecutorFrame::kCancelPermitted);
  } else if (type != DispatcherFrame::kPermittedJoin) {
    send(is_enabled(Safeguard::kWinnerRecord) ? ExecutorFrame::kCancel : ExecutorFrame::kPermit);
  }
}

bool TaskDispatcher::is_cancelled(const AttemptId& id) const {
  if (cancelled_attempts_.has_attempt(id)) return true;
  const auto [group, index, attempt] = find_attempt(id);
  return group && group->is_done && !group->tasks[index].live_attempts.empty();
}

bool TaskDispatcher::may_attempt_continue(const AttemptId& id) const {
  const bool is_job_run = id.number == 0;
  return is_job_run || find_attempt(id).attempt != nullptr || undecided_attempts_.contains(id) ||
         winning_attempts_.has_attempt(id);
}

void TaskDispatcher::handle_join(NodeId source, const AttemptId& id, DispatcherFrame type) {
  Endpoint& endpoint = services_.endpoint;
  const AttemptLocation location = find_attempt(id);
  if (location.attempt == nullptr) return handle_late_join(source, id, type);

  std::vector<NodeId>& joined_nodes = location.attempt->joined_nodes;
  if (source != location.attempt->node && std::ranges::count(joined_nodes, source) == 0) {
    joined_nodes.push_back(source);
    endpoint.watch_peer(source);
    attempts_by_peer_.add_key(source, id);
  }
  TaskGroup& group = *location.group;
  Task& task = group.tasks[location.index];
  if (!task.is_claimed && type == DispatcherFrame::kClaim) {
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
  cancelled_attempts_.add_attempt(id, services_.endpoint.get_now());
}

void TaskDispatcher::release_peers(const AttemptId& id, const TaskAttempt& attempt) {
  if (attempt.is_direct()) attempts_by_peer_.remove_key(attempt.node, id);
  for (const NodeId node : attempt.joined_nodes) {
    services_.endpoint.unwatch_peer(node);
    attempts_by_peer_.remove_key(node, id);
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
  if (nodes.empty()) return;
  if (group.request_parent_claim) {
    dependents_[*group.parent].undecided_attempts.insert(id);
    undecided_attempts_.emplace(
        id, UndecidedAttempt{*group.parent, group.request_parent_claim, std::move(nodes)});
    return;
  }
  winning_attempts_.add_attempt(id, services_.endpoint.get_now());
  for (const NodeId node : nodes) {
    send_attempt_frame(services_.endpoint, node, ExecutorFrame::kPermit, id);
  }
}

void TaskDispatcher::decide_attempt(const AttemptId& id, bool is_permitted) {
  const auto undecided = undecided_attempts_.extract(id);
  if (undecided.empty()) return;
  const auto entry = dependents_.find(undecided.mapped().parent);
  entry->second.undecided_attempts.erase(id);
  if (entry->second.group_serials.empty() && entry->second.undecided_attempts.empty())
    dependents_.erase(entry);
  Endpoint& endpoint = services_.endpoint;
  (is_permitted ? winning_attempts_ : cancelled_attempts_).add_attempt(id, endpoint.get_now());
  const ExecutorFrame decision = is_permitted ? ExecutorFrame::kPermit : ExecutorFrame::kCancel;
  for (const NodeId node : undecided.mapped().nodes)
    send_attempt_frame(endpoint, node, decision, id);
}

void TaskDispatcher::apply_parent_decision(const AttemptId& parent, bool is_permitted) {
  const auto entry = dependents_.find(parent);
  if (entry == dependents_.end()) return;
  const Dependents dependents = entry->second;
  for (const AttemptId& id : dependents.undecided_attempts) decide_attempt(id, is_permitted);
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
