#include "cluster/routing/backlog_replicas.h"

#include "cluster/routing/routing_frames.h"

namespace alate {
namespace {

constexpr std::chrono::seconds kCheckInterval{1};

}  // namespace

BacklogReplicas::BacklogReplicas(Endpoint& endpoint, const Membership& membership,
                                 RequestService& requests, MissedMessages& missed)
    : endpoint_(endpoint), membership_(membership), requests_(requests), missed_(missed) {
  requests.register_method<UpdateBacklogReplicaRequest>([this](const auto& request, auto respond) {
    handle_update(respond.get_requester(), request);
    respond();
  });
}

void BacklogReplicas::record_message(NodeId client, const LostSignal& message) {
  Source& source = sources_[client];
  const auto known = source.notices.find(message.signal.target);
  if (known != source.notices.end() && known->second.is_unconditional()) return;
  if (source.unsent_notices.empty()) schedule_update(client, Duration::zero());
  const auto notice = MissedMessages::make_notice(message, endpoint_.get_node_id());
  MissedMessages::merge_notice(source.notices, notice);
  MissedMessages::merge_notice(source.unsent_notices, notice);
}

void BacklogReplicas::withdraw_notices(NodeId client) {
  const auto source = sources_.extract(client);
  if (source.empty()) return;
  endpoint_.cancel_timer(source.mapped().timer);
  send_withdrawal(source.mapped().backup, client);
}

/// Prefers another machine. Returns kNoNode if there is no other server.
NodeId BacklogReplicas::select_backup() const {
  NodeId backup = kNoNode;
  for (const Member* server : membership_.list_state_hosts()) {
    if (server->id == endpoint_.get_node_id()) continue;
    backup = server->id;
    if (server->machine != membership_.get_self().machine) break;
  }
  return backup;
}

void BacklogReplicas::schedule_update(NodeId client, Duration delay) {
  TimerId& timer = sources_.at(client).timer;
  endpoint_.cancel_timer(timer);
  timer = endpoint_.start_timer(delay, [this, client] { update_backup(client); });
}

void BacklogReplicas::update_backup(NodeId client) {
  Source& source = sources_.at(client);
  schedule_update(client, kCheckInterval);
  if (membership_.is_down(source.backup)) {
    send_withdrawal(std::exchange(source.backup, select_backup()), client);
    source.unsent_notices = source.notices;
  }
  if (source.backup == kNoNode || source.unsent_notices.empty()) return;
  UpdateBacklogReplicaRequest request{client};
  for (const auto& [target, notice] : std::exchange(source.unsent_notices, {}))
    request.notices.push_back(notice);
  requests_.send_request(source.backup, request, [this, client](std::optional<EmptyReply> reply) {
    const auto entry = sources_.find(client);
    if (!reply && entry != sources_.end()) entry->second.unsent_notices = entry->second.notices;
  });
}

void BacklogReplicas::send_withdrawal(NodeId backup, NodeId client) {
  if (backup == kNoNode || endpoint_.is_abandoned(backup)) return;
  requests_.send_request(
      backup, UpdateBacklogReplicaRequest{client},
      [this, backup, client](std::optional<EmptyReply> reply) {
        const auto source = sources_.find(client);
        if (!reply && (source == sources_.end() || source->second.backup != backup))
          send_withdrawal(backup, client);
      });
}

void BacklogReplicas::handle_update(NodeId source, const UpdateBacklogReplicaRequest& request) {
  const ReplicaKey key(source, request.client);
  const auto [replica, is_new] = replicas_.try_emplace(key);
  if (is_new) {
    endpoint_.watch_peer(key.second);
    schedule_check(key);
  }
  if (request.notices.empty()) replica->second.clear();
  for (const MissedMessages::Notice& notice : request.notices)
    MissedMessages::merge_notice(replica->second, notice);
}

void BacklogReplicas::schedule_check(ReplicaKey key) {
  endpoint_.start_timer(kCheckInterval, [this, key] {
    const auto [node, client] = key;
    const NoticesByTarget& notices = replicas_.at(key);
    const bool is_lost =
        endpoint_.has_exited(node) ||
        (membership_.is_down(node) &&
         (endpoint_.is_abandoned(client) ||
          endpoint_.has_answered_since(client, endpoint_.get_now() - 2 * kCheckInterval)));
    if (!is_lost && !notices.empty() && !endpoint_.has_exited(client)) return schedule_check(key);
    for (const auto& [target, notice] : notices) missed_.add_notice(client, notice);
    endpoint_.unwatch_peer(client);
    replicas_.erase(key);
  });
}

}  // namespace alate
