#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "cluster/routing/routing_context.h"
#include "cluster/routing/signal_sender.h"

namespace alate {

/// Turns lost and refused signals into loss marks, backlogs and failed watches.
class LossReporter {
 public:
  struct UnreportedLoss {
    GlobalId sender;
    GlobalId target;
    SignalKind kind = SignalKind::kMessage;  ///< Or kReply, or kKill.

    auto operator<=>(const UnreportedLoss&) const = default;  // NOLINT(*-use-nullptr)
  };

  explicit LossReporter(RoutingContext& context) : context_(context) {}

  /// Reports or keeps every signal and watch that the ended epoch with `peer` affects.
  void fail_epoch(NodeId peer);
  /// `node` is down, or is that of the pair's loss mark.
  SendResult send_after_failure(const RoutedSignal& signal, NodeId node, ByteView bytes,
                                const Dependencies& dependencies);
  void mark_loss(const LostSignal& lost, NodeId node, bool is_redeliverable = true);
  void handle_removed_backlog(NodeId node, const UndeliveredMessages::ProcessPair& pair,
                              const UndeliveredMessages::Backlog& backlog, bool is_deliverable);
  /// `pid` is at `node`, which is down, and the registry knows no other route.
  void fail_held_signals(GlobalId pid, NodeId node);
  void handle_refusal(NodeId source, uint64_t frame_offset);
  /// The message `first` does not fit at `node`. Fails `sent` and the held signals that follow it.
  void refuse_messages(RoutedSignal first, NodeId node, std::vector<LostSignal> sent = {});
  void fail_watch(const RoutedSignal& watch, NodeId node, SignalFailure failure);
  /// Reports node-down to the watcher, and withdraws the watch at its target once that is
  /// reachable.
  void report_watch_failure(const RoutedSignal& watch, NodeId node, SignalFailure failure);
  /// `sender` has been told of the loss from SignalHost::report_loss().
  void clear_loss_mark(GlobalId sender, GlobalId target);
  /// Forgets the losses of a process that has taken them to another node.
  void remove_departed_sender(GlobalId pid);
  /// Forgets the losses of `pid`, and reports those that it has not been told of.
  void handle_sender_exit(GlobalId pid);
  /// The outboxes have been drained.
  void remove_exited_senders();
  /// `message` was buffered before its pair got a loss mark for `node`, so it is lost too.
  void fail_message_after_gap(const LostSignal& message, NodeId node);
  /// Installs the losses of a process that has arrived.
  void restore_losses(GlobalId pid, const SenderLosses& losses);
  /// `signal` may not have reached `node`, and SignalRetries keeps it or its substitute.
  void record_parked_signal(const RoutedSignal& signal, NodeId node);
  /// A parked `signal` is sent again.
  void record_retry(const RoutedSignal& signal);
  /// This client has spawned `pid` as a process that its exit kills.
  void record_own_process(GlobalId pid);
  /// On a client: the messages, replies and kills that may be lost, unknown to their senders, with
  /// their nodes. A reply or kill is omitted if its target has exited or ends with this client.
  std::map<UnreportedLoss, NodeId> list_unreported_losses() const;
  /// Whether messages wait for the network of this client, which has just woken.
  bool is_reconnecting() const {
    return std::ranges::any_of(reconnecting_nodes_, [this](NodeId node) {
      return context_.undelivered.has_backlogs(node);
    });
  }

 private:
  /// Starts a timer for the next step of WatchTable::continue_failure(), if one is due.
  void schedule_watch_failures();
  /// Reports `watches`, which have one watcher and have ended with `node`, and overwrites them.
  void report_watch_failures(std::span<RoutedSignal> watches, NodeId node);
  /// The failure of a watch tells `sender` what its losses at `node` would.
  void remove_unreported_losses(GlobalId sender, NodeId node);
  /// A client's processes outlast its sleep, so messages to it, and messages and spawns from it
  /// once it has woken, wait instead of failing.
  bool may_defer_loss(const RoutedSignal& signal, NodeId node);
  /// Reports the deferred losses at the server `node` once may_reconnect() is false.
  void check_reconnection(NodeId node);
  /// Marks the pair of each message in `lost`. Removes and returns the held signals of those pairs.
  std::vector<LostSignal> mark_losses(const std::vector<LostSignal>& lost, NodeId node);
  void abandon_unsent_signals(const std::vector<LostSignal>& signals, NodeId node);
  void add_loss_mark(GlobalId sender, GlobalId target, const LossMark& mark);
  void record_unreported_loss(GlobalId sender, GlobalId target, const LossMark& mark);
  void remove_sender(GlobalId pid);
  /// On a server: reports each loss of the exited process `pid` that no backlog can repair.
  void report_exited_sender(GlobalId pid);
  bool is_own_process(GlobalId pid) const;

  RoutingContext& context_;
  std::vector<GlobalId> exited_senders_;  // Their marks apply to what they left in an outbox.
  std::map<UnreportedLoss, NodeId> unreported_losses_;
  std::map<GlobalId, uint64_t> own_pid_ranges_;  // From the first pid to the end serial.
  std::set<NodeId> reconnecting_nodes_;
};

}  // namespace alate
