#include "cluster/migration/decision_sender.h"

#include "base/format_count.h"
#include "cluster/migration/migration_frames.h"

namespace alate {
namespace {

constexpr auto kResendInterval = std::chrono::milliseconds(250);
/// Only every this many resends include a destination that gossip reports as down.
constexpr uint64_t kDownResendPeriod = 16;

}  // namespace

DecisionSender::DecisionSender(Endpoint& endpoint, Membership& membership,
                               SignalService& signal_service)
    : endpoint_(endpoint), membership_(membership), signal_service_(signal_service) {
  endpoint.register_service(ServiceId::kDecisions, *this);
}

void DecisionSender::send_decision(NodeId destination, const Location& decision) {
  if (endpoint_.has_exited(destination)) return;
  DecisionFrames::send(endpoint_, destination,
                       DecisionFrame{{endpoint_.get_node_id(), destination, decision}});
  if (!is_enabled(Safeguard::kDecisionRetention)) return;
  PendingDecision& pending = pending_decisions_[destination][decision.pid];
  if (pending.route.version < decision.route.version) pending = {decision.route};
  schedule_resend();
}

void DecisionSender::schedule_resend() {
  if (pending_decisions_.empty() || std::exchange(is_resend_scheduled_, true)) return;
  endpoint_.start_timer(kResendInterval, [this] {
    is_resend_scheduled_ = false;
    resend_decisions();
    schedule_resend();
  });
}

void DecisionSender::resend_decisions() {
  ++resend_count_;
  std::erase_if(pending_decisions_, [this](const auto& entry) {
    return membership_.has_ended(entry.first) ||
           endpoint_.get_unreachable_duration(entry.first) >= kNoticeRetention;
  });
  for (auto& [destination, decisions] : pending_decisions_) {
    const Member* member = membership_.find_member(destination);
    // Gossip never reports a client as down.
    const bool is_down = member == nullptr || !member->is_live();
    if (membership_.get_self().is_draining && (is_down || endpoint_.is_unreachable(destination)))
      delegate_decisions(destination);
    if ((is_down || endpoint_.is_abandoned(destination)) && resend_count_ % kDownResendPeriod != 0)
      continue;
    const NodeId relay =
        is_enabled(Safeguard::kDecisionRelay) ? membership_.select_random_server() : kNoNode;
    for (auto& [pid, decision] : decisions) {
      if (!std::exchange(decision.is_overdue, true)) continue;
      const DecisionFrame frame{{endpoint_.get_node_id(), destination, {pid, decision.route}}};
      for (const NodeId node : {destination, relay}) {
        if (node == kNoNode || endpoint_.is_unreachable(node)) continue;
        DecisionFrames::send(endpoint_, node, frame);
      }
    }
  }
}

void DecisionSender::delegate_decisions(NodeId destination) {
  const std::vector<const Member*> servers = membership_.list_state_hosts();
  if (servers.empty()) return;
  const NodeId delegate = servers[endpoint_.generate_random() % servers.size()]->id;
  for (const auto& [pid, decision] : pending_decisions_.at(destination)) {
    const DecisionEnvelope envelope{endpoint_.get_node_id(), delegate, {pid, decision.route}};
    DecisionFrames::send(endpoint_, delegate, DelegationFrame{envelope, destination});
  }
}

void DecisionSender::handle_frame(NodeId source, ByteView payload) {
  const auto reverse_envelope = [](const DecisionEnvelope& envelope) {
    return DecisionEnvelope{envelope.receiver, envelope.origin, envelope.decision};
  };
  const OverloadSet handle_own_frame{
      [&](const DecisionFrame& frame) {
        const auto& [pid, route] = frame.envelope.decision;
        signal_service_.get_resolver().update_route(pid, route);
        DecisionFrames::send(endpoint_, source,
                             DecisionReceiptFrame{reverse_envelope(frame.envelope)});
      },
      [&](const DecisionReceiptFrame& frame) {
        remove_decision(frame.envelope.origin, frame.envelope.decision);
      },
      [&](const DelegationFrame& frame) {
        if (membership_.get_self().is_draining) return;
        send_decision(frame.destination, frame.envelope.decision);
        DecisionFrames::send(
            endpoint_, source,
            DelegationReceiptFrame{reverse_envelope(frame.envelope), frame.destination});
      },
      [&](const DelegationReceiptFrame& frame) {
        remove_decision(frame.destination, frame.envelope.decision);
      }};
  DecisionFrames::dispatch(payload, [&](const auto& frame) {
    if (frame.envelope.receiver == endpoint_.get_node_id()) return handle_own_frame(frame);
    DecisionFrames::send(endpoint_, frame.envelope.receiver, frame);
  });
}

void DecisionSender::remove_decision(NodeId destination, const Location& decision) {
  auto& decisions = pending_decisions_[destination];
  const auto pending = decisions.find(decision.pid);
  if (pending != decisions.end() && pending->second.route.version == decision.route.version) {
    decisions.erase(pending);
  }
  if (decisions.empty()) pending_decisions_.erase(destination);
}

void DecisionSender::continue_drain(std::vector<std::string>& remaining) {
  if (!is_enabled(Safeguard::kDecisionDrainWait)) return;
  for (const auto& [destination, decisions] : pending_decisions_) {
    remaining.push_back(format_count(decisions.size(), "migration") + " that " +
                        membership_.get_name(destination) + " has not confirmed");
  }
}

}  // namespace alate
