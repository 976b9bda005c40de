// What happens to a direct attempt at the end of an epoch:
// - Running, not permitted. The executor kills it. The caller reruns it.
// - Only child processes, not permitted. The executor keeps them, and repeats its join or claim for
//   5 minutes. The caller reruns an unclaimed task, and answers the join.
// - Permitted, for a client. The executor lets it run, and keeps an unacknowledged result for 6
//   minutes. In a drain, it sends that to a reachable client unasked. The caller asks to resume it
//   if the executor is reachable, or if the client woke in the last 30 s and gossip lists the
//   executor. An executor that is a client has 7 s from the wake, or from the return of the
//   network. The answer is the result, not found (never permitted, so it may run again) or lost.
// - Permitted, for a server. The executor lets it run, and drops the result. The caller fails it
//   with the outcome `unknown`, or reruns an `idempotent` one. Only its scopes end it.

// The part of TaskExecutor that carries attempts and results past the end of an epoch.
#include <algorithm>
#include <utility>

#include "cluster/tasks/task_executor.h"

namespace alate {
namespace {

/// Bounds one hold of the node's lock.
constexpr size_t kAttemptsPerStep = 1024;
constexpr std::chrono::milliseconds kStepInterval{1};

}  // namespace

// ResultKind::kNotFound is a proof only if no permitted attempt of a client is ever forgotten.
bool TaskExecutor::may_be_client(NodeId peer) const {
  const Member* member = services_.membership.find_member(peer);
  return member == nullptr || member->is_client;
}

void TaskExecutor::handle_epoch_end(NodeId peer) {
  Endpoint& endpoint = services_.endpoint;
  if (may_be_client(peer) && !endpoint.has_exited(peer)) keep_unacknowledged_results(peer);
  for (const Result& result : unsent_results_[peer]) {
    if (result.is_relayed)
      relay_.report_attempts({AttemptSet(result.id), ResultKind::kLost, endpoint.get_node_id()});
  }
  unsent_results_.erase(peer);

  // After a pause of this node, the epochs of hundreds of peers end in one hold of its lock.
  if (!direct_attempt_counts_.contains(peer)) return;
  const bool is_review_running = unreviewed_ids_.contains(peer);
  std::deque<AttemptId>& ids = unreviewed_ids_[peer];
  ids.clear();
  for (const auto& [id, attempt] : attempts_) {
    if (id.task.node == peer && attempt.is_direct) ids.push_back(id);
  }
  // A caller must not meet an attempt that is about to be cancelled.
  if (!endpoint.is_unreachable(peer)) return review_attempts(peer, SIZE_MAX);
  if (!is_review_running) review_attempts(peer, kAttemptsPerStep);
}

void TaskExecutor::handle_peer_reachable(NodeId peer) { review_attempts(peer, SIZE_MAX); }

void TaskExecutor::review_attempts(NodeId caller, size_t max_count) {
  const auto entry = unreviewed_ids_.find(caller);
  if (entry == unreviewed_ids_.end()) return;
  std::deque<AttemptId>& ids = entry->second;
  for (size_t count = 0; count < max_count && !ids.empty(); ++count) {
    const AttemptId id = ids.front();
    ids.pop_front();
    if (attempts_.contains(id)) review_attempt(id);
  }
  if (ids.empty()) {
    unreviewed_ids_.erase(entry);
  } else {
    services_.endpoint.start_timer(kStepInterval,
                                   [=, this] { review_attempts(caller, max_count); });
  }
}

void TaskExecutor::review_attempt(const AttemptId& id) {
  Endpoint& endpoint = services_.endpoint;
  const NodeId peer = id.task.node;
  const bool is_client = may_be_client(peer);
  const Attempt& attempt = attempts_.at(id);
  if (attempt.is_permitted && (!is_client || endpoint.has_exited(peer))) {
    forget_attempt(id);  // It runs on, so that its effects are not cut short.
  } else if (!attempt.is_permitted && (attempt.batch || endpoint.is_abandoned(peer))) {
    cancel_attempt(id);
  } else {
    // The join or the decision may have been lost.
    const bool is_claim = attempt.has_requested_claim;
    send_attempt_frame(endpoint, peer, is_claim ? DispatcherFrame::kClaim : DispatcherFrame::kJoin,
                       id);
  }
}

bool TaskExecutor::awaits_review(const AttemptId& id) const {
  const auto entry = unreviewed_ids_.find(id.task.node);
  return entry != unreviewed_ids_.end() && std::ranges::binary_search(entry->second, id);
}

void TaskExecutor::handle_peer_exit(NodeId peer) {
  clients_with_expired_results_.erase(peer);
  std::erase_if(kept_results_, [&](const auto& entry) {
    if (entry.first.task.node != peer) return false;
    services_.endpoint.cancel_timer(entry.second.expiry_timer);
    return true;
  });
}

void TaskExecutor::keep_unacknowledged_results(NodeId client) {
  const Endpoint& endpoint = services_.endpoint;
  const auto keep_results = [this](std::vector<Result>& results) {
    for (Result& result : results) {
      if (result.is_irreplaceable) keep_result(std::move(result));
    }
  };
  keep_results(unsent_results_[client]);
  endpoint.for_each_retained_frame(
      client, ServiceId::kTaskDispatcher, [&](ByteView, uint64_t offset) {
        if (const auto results = endpoint.find_retained_frame(client, offset).value().attachment)
          keep_results(*static_cast<std::vector<Result>*>(results.get()));
      });
}

void TaskExecutor::keep_result(Result result) {
  const AttemptId id = result.id;
  result.charge.reset();  // It would delay the client's tasks, also if the client has given up.
  const TimerId expiry_timer = services_.endpoint.start_timer(kRedeliveryTimeout, [this, id] {
    kept_results_.erase(id);
    clients_with_expired_results_.insert(id.task.node);
  });
  kept_results_.emplace(id, KeptResult{std::move(result), expiry_timer});
}

bool TaskExecutor::resend_kept_result(const AttemptId& id) {
  auto kept = kept_results_.extract(id);
  if (!kept) return false;
  services_.endpoint.cancel_timer(kept.mapped().expiry_timer);
  queue_result(std::move(kept.mapped().result));
  return true;
}

// A client that has given an attempt up never asks for its result, and ignores it.
void TaskExecutor::resend_results_to_reachable_clients() {
  std::vector<AttemptId> ids;
  for (const auto& [id, kept] : kept_results_) {
    if (!services_.endpoint.is_unreachable(id.task.node)) ids.push_back(id);
  }
  for (const AttemptId& id : ids) resend_kept_result(id);
}

// A result that was sent in this epoch arrives first, and the client then ignores the answer.
void TaskExecutor::handle_resume(NodeId client, ByteReader& reader) {
  std::set<AttemptId> queued_ids;
  for (const Result& result : unsent_results_[client]) queued_ids.insert(result.id);
  while (!reader.is_at_end()) {
    const AttemptId id = read_attempt_id(reader, client);
    if (resend_kept_result(id)) continue;
    if (const auto entry = attempts_.find(id);
        (entry == attempts_.end() || !entry->second.batch) && !queued_ids.contains(id)) {
      // A process of a killed attempt may have arrived here since, and may get the permit.
      const bool is_lost =
          entry != attempts_.end() || clients_with_expired_results_.contains(client);
      queue_result({.id = id,
                    .kind = is_lost ? ResultKind::kLost : ResultKind::kNotFound,
                    .is_irreplaceable = is_lost});
    }
  }
  // At once, so that no later join obtains a permit for an attempt that was not found.
  flush_results(client);
  handle_flush();
}

}  // namespace alate
