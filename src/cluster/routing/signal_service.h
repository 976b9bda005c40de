#pragma once

#include "cluster/routing/hold_table.h"
#include "cluster/routing/hosting_tracker.h"
#include "cluster/routing/loss_reporter.h"
#include "cluster/routing/retained_signals.h"
#include "cluster/routing/route_resolver.h"
#include "cluster/routing/signal_receiver.h"
#include "cluster/routing/signal_retries.h"
#include "cluster/routing/signal_sender.h"

namespace alate {

/// Carries signals to processes wherever they are. It owns the parts that do so, and passes the
/// endpoint's events to them. docs/internals/protocols.md explains the rules.
///
/// Invariants:
/// 1. The signals of a (sender, target) pair are applied in send order, each at most once.
/// 2. No message is applied after a gap that its sender has not been told of.
/// 3. Every link, monitor and request ends with an answer, a withdrawal or a failure.
class SignalService final : public Service {
 public:
  SignalService(Endpoint& endpoint, Membership& membership, RequestService& requests,
                SignalHost& host);

  SignalSender& get_sender() { return sender_; }
  RouteResolver& get_resolver() { return resolver_; }
  HoldTable& get_hold_table() { return holds_; }
  RetainedSignals& get_retained_signals() { return retained_; }
  const UndeliveredMessages& get_undelivered_messages() const { return context_.undelivered; }
  LossReporter& get_loss_reporter() { return reporter_; }
  HostingTracker& get_hosting_tracker() { return hosting_; }
  const LossTable& get_loss_table() const { return context_.losses; }
  const SendGate& get_gate() const { return context_.gate; }
  WatchTable& get_watches() { return context_.watches; }
  LocationRegistry& get_registry() { return context_.registry; }
  Route get_route(GlobalId pid) { return context_.routes.get_route(pid); }

  /// Returns whether every signal that must precede this node's exit has been applied or has
  /// failed.
  bool continue_exit();
  /// The servers that are down but may return, for which only this node has a message or a kill.
  std::vector<NodeId> list_awaited_servers() const;
  /// Ends the monitors and calls of this node's processes at their targets, just before it exits.
  void withdraw_monitors();
  /// Only servers are told of every exit of a client. Asks one, and reports an exit to the
  /// endpoint.
  void query_client_exit(
      NodeId client, const std::function<void()>& on_no_exit = [] {});

  void handle_frame(NodeId source, ByteView payload) override {
    receiver_.handle_signal_frame(source, payload);
  }
  void finish_frames() override { context_.host.finish_all_deliveries(); }
  void handle_epoch_end(NodeId peer) override { reporter_.fail_epoch(peer); }
  void handle_peer_exit(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override { retries_.retry_lost_signals(peer); }
  void handle_member_change(const Member& member) override {
    context_.gate.close_node(member.id);
    retries_.retry_lost_signals(member.id);
  }
  void handle_writable(NodeId peer) override { sender_.wake_blocked_senders(peer); }
  void handle_flush() override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  void fail_unconfirmed_watch(const RoutedSignal& watch, NodeId node);
  void abandon_early_signal(const RoutedSignal& signal);
  void handle_lookup_end();
  /// Returns whether each client at which a reply or kill was lost is known not to have exited.
  bool check_unreachable_clients();
  void report_missed_message(const MissedMessages::Notice& notice);

  std::map<NodeId, bool> exit_queries_;  // By client: whether the query has found no exit.
  RoutingContext context_;
  RouteResolver resolver_{context_};
  SignalSender sender_{context_};
  SignalReceiver receiver_{context_};
  HoldTable holds_{context_};
  RetainedSignals retained_{context_};
  LossReporter reporter_{context_};
  SignalRetries retries_{context_};
  HostingTracker hosting_{context_};
};

}  // namespace alate
