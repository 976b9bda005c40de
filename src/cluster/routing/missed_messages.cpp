#include "cluster/routing/missed_messages.h"

#include "cluster/routing/routing_frames.h"

namespace alate {
namespace {

/// A sender has between one and two of these to send again, once the client has returned.
constexpr std::chrono::seconds kCheckInterval{2};
constexpr LostSignal::Position kUnsentPosition{UINT64_MAX, 0};

}  // namespace

MissedMessages::MissedMessages(Endpoint& endpoint, const Membership& membership,
                               RequestService& requests, const UndeliveredMessages& undelivered,
                               Callback on_missed)
    : endpoint_(endpoint), membership_(membership), requests_(requests) {
  requests.register_method<MissedMessagesRequest>(
      [&undelivered, on_missed = std::move(on_missed)](const auto& request, auto respond) {
        for (const Notice& notice : request.notices) {
          if (!undelivered.was_applied_here(notice.sender_node, notice.position)) on_missed(notice);
        }
        respond();
      });
  requests.register_method<HandOverMissedMessagesRequest>(
      [this](const auto& request, auto respond) {
        for (const Notice& notice : request.notices) add_notice(request.node, notice);
        respond();
      });
}

void MissedMessages::record_failure(NodeId node, const LostSignal& message) {
  const RoutedSignal& signal = message.signal;
  if (signal.kind > SignalKind::kAcknowledgedMessage || signal.is_loss_silent || node == kNoNode)
    return;
  if (is_client_node(membership_, node))
    add_notice(node, make_notice(message, endpoint_.get_node_id()));
}

MissedMessages::Notice MissedMessages::make_notice(const LostSignal& message, NodeId sender_node) {
  return {message.signal.target, message.signal.sender, sender_node,
          message.position.value_or(kUnsentPosition)};
}

void MissedMessages::forward_notice(NodeId node, Notice notice) {
  // Stale routes to a process that has exited can form a cycle.
  if (++notice.forward_count > uint64_t{kRedeliveryTimeout / kCheckInterval}) return;
  notice.position = kUnsentPosition;
  add_notice(node, notice);
}

void MissedMessages::add_notice(NodeId node, const Notice& notice) {
  if (has_expired(node)) return;
  const auto [notices, is_new] = notices_.try_emplace(node);
  if (is_new) schedule_check(node, /*was_reachable=*/false);
  merge_notice(notices->second, notice);
}

bool MissedMessages::has_expired(NodeId node) const {
  if (!is_client_node(membership_, node)) return endpoint_.is_abandoned(node);
  return endpoint_.has_exited(node) || endpoint_.get_unreachable_duration(node) >= kNoticeRetention;
}

void MissedMessages::merge_notice(NoticesByTarget& notices, const Notice& notice) {
  Notice& merged = notices.try_emplace(notice.target, notice).first->second;
  if (merged.sender != notice.sender) merged.sender.serial = 0;
  // The frames that were applied in an epoch are a prefix, so the last one decides.
  if (merged.sender_node != notice.sender_node || merged.position.epoch != notice.position.epoch)
    merged.position = kUnsentPosition;
  merged.position.offset = std::max(merged.position.offset, notice.position.offset);
}

void MissedMessages::remove_notice(NodeId node, const RoutedSignal& message) {
  auto& notices = notices_.at(node);
  const auto notice = notices.find(message.target);
  if (notice != notices.end() && notice->second.sender == message.sender) notices.erase(notice);
}

void MissedMessages::schedule_check(NodeId node, bool was_reachable) {
  endpoint_.start_timer(kCheckInterval, [this, node, was_reachable] {
    const bool is_reachable = !membership_.is_down(node);
    if (has_expired(node) || notices_.at(node).empty()) {
      notices_.erase(node);
    } else if (is_reachable && was_reachable) {
      send_notices(node, node);
      notices_.erase(node);
    } else {
      schedule_check(node, is_reachable);
    }
  });
}

size_t MissedMessages::hand_over_notices() {
  const std::vector<const Member*> successors = membership_.list_state_hosts();
  for (const auto& [node, notices] : notices_) {
    if (!successors.empty() && !notices.empty()) send_notices(node, successors.front()->id);
  }
  return in_flight_count_;
}

void MissedMessages::send_notices(NodeId node, NodeId recipient) {
  TrailingList<Notice> notices;
  for (const auto& [target, notice] : std::exchange(notices_.at(node), {}))
    notices.push_back(notice);
  in_flight_count_ += notices.size();
  const auto handle_reply = [this, node, notices](std::optional<EmptyReply> reply) {
    in_flight_count_ -= notices.size();
    if (reply) return;
    for (const Notice& notice : notices) add_notice(node, notice);
  };
  if (recipient == node)
    return requests_.send_request(node, MissedMessagesRequest{notices}, handle_reply);
  requests_.send_request(recipient, HandOverMissedMessagesRequest{node, notices}, handle_reply);
}

}  // namespace alate
