#include "cluster/migration/decision_sender.h"

#include "base/format_count.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr auto kResendInterval = std::chrono::milliseconds(250);
/// Only every this many resends include a destination that gossip reports as down.
constexpr uint64_t kDownResendPeriod = 16;

/// In the last two the NodeId of the migration's destination follows the Envelope.
enum class FrameType : uint8_t { kDecision, kAcknowledgement, kDelegation, kAdoption };

/// Follows the frame type. Any node but `receiver` passes the frame on.
struct Envelope {
  NodeId origin;
  NodeId receiver;
  Location decision;
};

}  // namespace

DecisionSender::DecisionSender(Endpoint& endpoint, Membership& membership,
                               SignalService& signal_service)
    : endpoint_(endpoint), membership_(membership), signal_service_(signal_service) {
  endpoint.register_service(ServiceId::kDecisions, *this);
}

void DecisionSender::send_decision(NodeId destination, const Location& decision) {
  if (endpoint_.has_exited(destination)) return;
  const Envelope envelope{endpoint_.get_node_id(), destination, decision};
  endpoint_.send_frame(destination, ServiceId::kDecisions,
                       encode_fields(FrameType::kDecision, envelope));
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
  for (auto& [destination, decisions] : pending_decisions_) {
    if (const Member* member = membership_.find_member(destination);
        member == nullptr || !member->is_live()) {
      if (membership_.get_self().is_draining) delegate_decisions(destination);
      if (resend_count_ % kDownResendPeriod != 0) continue;
    }
    const NodeId relay =
        is_enabled(Safeguard::kDecisionRelay) ? membership_.select_random_server() : kNoNode;
    for (auto& [pid, decision] : decisions) {
      if (!std::exchange(decision.is_overdue, true)) continue;
      const Envelope envelope{endpoint_.get_node_id(), destination, {pid, decision.route}};
      const Bytes frame = encode_fields(FrameType::kDecision, envelope);
      for (const NodeId node : {destination, relay}) {
        if (node == kNoNode || endpoint_.is_unreachable(node)) continue;
        endpoint_.send_frame(node, ServiceId::kDecisions, frame);
      }
    }
  }
}

void DecisionSender::delegate_decisions(NodeId destination) {
  std::vector<NodeId> servers;
  for (const Member* server : membership_.get_servers()) {
    if (!server->is_draining && !membership_.is_down(server->id)) servers.push_back(server->id);
  }
  if (servers.empty()) return;
  const NodeId delegate = servers[endpoint_.generate_random() % servers.size()];
  for (const auto& [pid, decision] : pending_decisions_.at(destination)) {
    const Envelope envelope{endpoint_.get_node_id(), delegate, {pid, decision.route}};
    endpoint_.send_frame(delegate, ServiceId::kDecisions,
                         encode_fields(FrameType::kDelegation, envelope, destination));
  }
}

void DecisionSender::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const auto type = reader.read_fixed<FrameType>();
  const auto [origin, receiver, decision] = reader.read_fixed<Envelope>();
  if (receiver != endpoint_.get_node_id()) {
    return endpoint_.send_frame(receiver, ServiceId::kDecisions, payload);
  }
  const Envelope answer{receiver, origin, decision};
  switch (type) {
    case FrameType::kDecision:
      signal_service_.get_resolver().update_route(decision.pid, decision.route);
      return endpoint_.send_frame(source, ServiceId::kDecisions,
                                  encode_fields(FrameType::kAcknowledgement, answer));
    case FrameType::kAcknowledgement:
      return remove_decision(origin, decision);
    case FrameType::kDelegation: {
      if (membership_.get_self().is_draining) return;
      const auto destination = reader.read_fixed<NodeId>();
      send_decision(destination, decision);
      return endpoint_.send_frame(source, ServiceId::kDecisions,
                                  encode_fields(FrameType::kAdoption, answer, destination));
    }
    case FrameType::kAdoption:
      return remove_decision(reader.read_fixed<NodeId>(), decision);
  }
  throw DecodeError("unknown decision frame type");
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
