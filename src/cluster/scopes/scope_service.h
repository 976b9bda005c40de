#pragma once

#include "cluster/scopes/cancellation_relay.h"
#include "cluster/scopes/scope_holder.h"
#include "cluster/scopes/scope_home.h"

namespace alate {

/// Each map and each `async` is a scope, and a process belongs to every scope around its start,
/// wherever it runs. A node that has such processes registers with the home of each scope, which
/// then tells it of a cancellation. So a cancellation is one record, however wide the map is, and
/// a scope without effects costs no frame.
class ScopeService final : public Service {
 public:
  ScopeService(Endpoint& endpoint, const Membership& membership,
               ScopeHolder::KillMember kill_member)
      : relay_(endpoint, membership),
        home_(endpoint, relay_),
        holder_(endpoint, std::move(kill_member)) {
    endpoint.register_service(ServiceId::kScopes, *this);
  }

  ScopeHome& get_home() { return home_; }
  ScopeHolder& get_holder() { return holder_; }

  void handle_frame(NodeId source, ByteView payload) override {
    const auto check_status = [](const ScopeStatusFrame& status) {
      if (!std::ranges::is_sorted(status.cancelled_tasks.boundaries))
        throw DecodeError("the boundaries of cancelled tasks must ascend");
    };
    ScopeFrames::dispatch(
        payload, [&](RegisterScopeFrame frame) { home_.register_holder(source, frame.serial); },
        [&](const ScopeStatusFrame& frame) {
          check_status(frame);
          holder_.handle_status(source, frame);
        },
        [&](const RelayCancellationFrame& frame) {
          check_status(frame.status);
          relay_.add_cancellation(frame);
        });
  }
  void handle_epoch_end(NodeId peer) override { holder_.renew_registrations(peer); }
  void handle_peer_exit(NodeId peer) override { holder_.renew_registrations(peer); }
  void handle_peer_reachable(NodeId peer) override {
    holder_.renew_registrations(peer);
    relay_.send_cancellations(peer);
  }

 private:
  CancellationRelay relay_;
  ScopeHome home_;
  ScopeHolder holder_;
};

}  // namespace alate
