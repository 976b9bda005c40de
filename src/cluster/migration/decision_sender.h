#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "cluster/routing/signal_service.h"

namespace alate {

/// Delivers the commit or abort of each migration to its destination. A decision is resent,
/// directly and through other servers, until the destination acknowledges it or ends, so a
/// partition of the two nodes alone cannot strand a process. A draining node delegates the
/// decisions for a destination that is down to another server.
class DecisionSender final : public Service {
 public:
  DecisionSender(Endpoint& endpoint, Membership& membership, SignalService& signal_service);

  /// `decision` is the route of the process after the attempt.
  void send_decision(NodeId destination, const Location& decision);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_peer_exit(NodeId peer) override { pending_decisions_.erase(peer); }
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  struct PendingDecision {
    Route route;
    bool is_overdue = false;  ///< It was already pending at the previous resend.
  };

  void schedule_resend();
  void resend_decisions();
  void delegate_decisions(NodeId destination);
  void remove_decision(NodeId destination, const Location& decision);

  Endpoint& endpoint_;
  Membership& membership_;
  SignalService& signal_service_;
  std::map<NodeId, std::map<GlobalId, PendingDecision>> pending_decisions_;
  bool is_resend_scheduled_ = false;
  uint64_t resend_count_ = 0;
};

}  // namespace alate
