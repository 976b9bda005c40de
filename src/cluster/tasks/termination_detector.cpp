#include "cluster/tasks/termination_detector.h"

#include <algorithm>
#include <utility>

#include "base/completion_barrier.h"

namespace alate {

void TerminationDetector::detect_terminations(const ClusterServices& services,
                                              const std::vector<Attempt>& attempts,
                                              Callback on_done) {
  const std::shared_ptr<TerminationDetector> detector(
      new TerminationDetector(services, std::move(on_done)));
  for (const Attempt& attempt : attempts) {
    Candidate& candidate = detector->candidates_[attempt.id] = {attempt};
    for (const NodeId node : attempt.nodes) {
      const bool is_proved =
          attempt.proved_event_counts && attempt.proved_event_counts->contains(node);
      if (!is_proved || node == attempt.executor) detector->add_participant(candidate, node);
    }
  }
  detector->start_round();
}

void TerminationDetector::add_participant(Candidate& candidate, NodeId node) {
  const Endpoint& endpoint = services_.endpoint;
  if (!(candidate.attempt.is_finished ? endpoint.is_abandoned(node) : endpoint.has_exited(node))) {
    candidate.needs_round |= candidate.event_counts.try_emplace(node).second;
  } else if (candidate.failed_nodes.insert(node).second) {
    // It can no longer name its destinations, whose joins may be in transit.
    for (const Member* server : services_.servers.list_reachable_servers())
      add_participant(candidate, server->id);
    for (const NodeId joined_node : candidate.attempt.nodes)
      add_participant(candidate, joined_node);
  }
}

void TerminationDetector::start_round() {
  if (candidates_.empty()) return on_done_(status_, terminated_ids_);
  std::map<NodeId, DescribeAttemptsRequest> requests;
  for (auto& [id, candidate] : candidates_) {
    candidate.needs_round = false;
    for (const auto& [node, count] : candidate.event_counts) requests[node].ids.push_back(id);
  }
  const auto arrive = make_completion_barrier(
      requests.size(), [self = shared_from_this()] { self->finish_round(); });
  for (const auto& [node, request] : requests) {
    const auto handle_reply = [this, arrive, peer = node, ids = request.ids](
                                  const std::optional<DescribeAttemptsRequest::Reply>& reply) {
      for (size_t index = 0; index < ids.size(); ++index) {
        if (reply && reply->size() == ids.size()) {
          record_activity(peer, ids[index], (*reply)[index]);
        } else if (is_enabled(Safeguard::kSilentParticipantCheck)) {
          reject_candidate(ids[index], TerminationStatus::kUnknown);
        }
      }
      arrive();
    };
    if (services_.endpoint.is_unreachable(node)) {
      handle_reply(std::nullopt);
    } else {
      services_.requests.send_request(node, request, handle_reply);
    }
  }
}

void TerminationDetector::record_activity(NodeId node, const AttemptId& id,
                                          const AttemptActivity& activity) {
  const auto entry = candidates_.find(id);
  if (entry == candidates_.end()) return;
  Candidate& candidate = entry->second;
  const std::optional<uint64_t> previous_count =
      std::exchange(candidate.event_counts.at(node), activity.event_count);
  if (activity.is_active || (previous_count && *previous_count != activity.event_count))
    return reject_candidate(id, TerminationStatus::kActive);
  candidate.needs_round |= !previous_count && is_enabled(Safeguard::kTerminationSecondRound);
  if (!is_enabled(Safeguard::kTerminationDestinations)) return;
  const EventCounts* proved_counts = candidate.attempt.proved_event_counts.get();
  const uint64_t proved_count =
      proved_counts != nullptr && proved_counts->contains(node) ? proved_counts->at(node) : 0;
  for (const AttemptDestination& destination : activity.destinations) {
    if (destination.event_count > proved_count) add_participant(candidate, destination.node);
  }
}

void TerminationDetector::reject_candidate(const AttemptId& id, TerminationStatus status) {
  candidates_.erase(id);
  status_ = std::max(status_, status);
}

void TerminationDetector::record_proof(const Candidate& candidate) {
  EventCounts* proved_counts = candidate.attempt.proved_event_counts.get();
  if (proved_counts == nullptr) return;
  for (const auto& [node, count] : candidate.event_counts)
    (*proved_counts)[node] = count.value_or(0);
  for (const NodeId node : candidate.failed_nodes) proved_counts->try_emplace(node);
}

void TerminationDetector::finish_round() {
  std::erase_if(candidates_, [this](const auto& entry) {
    if (entry.second.needs_round) return false;
    terminated_ids_.push_back(entry.first);
    record_proof(entry.second);
    return true;
  });
  start_round();
}

}  // namespace alate
