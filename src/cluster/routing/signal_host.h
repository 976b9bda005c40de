#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/payload.h"
#include "cluster/routing/routed_signal.h"

namespace alate {

/// What signal routing needs from the scheduler and the transfer protocol. The simulator
/// substitutes model processes. Only a delivery may call the signal_service.
class SignalHost {
 public:
  virtual ~SignalHost() = default;

  /// Applies a signal to a local process. Returns false if the target
  /// does not exist. Throws DecodeError.
  virtual bool deliver_signal(const RoutedSignal& signal, ByteView bytes,
                              const Dependencies& dependencies) = 0;
  /// As deliver_signal() for each length-prefixed kMessage in `payloads`. If it returns false, it
  /// has delivered none, and the signal_service passes them singly.
  virtual bool deliver_burst(const RoutedSignal& /*signal*/, ByteView /*payloads*/) {
    return false;
  }
  /// As deliver_signal() for each of `answers`, which have one target and one failed node.
  virtual void deliver_failures(std::span<const RoutedSignal> answers) {
    for (const RoutedSignal& answer : answers) deliver_signal(answer, {}, {});
  }
  /// Starts `signal.target`, with the link or monitor of an is_spawn() kind. Throws DecodeError.
  virtual void spawn_process(const RoutedSignal& signal, ByteView bytes,
                             const Dependencies& dependencies, bool accepts_direct_delivery) = 0;
  /// Offers a plain message for a target that has been spawned. If it returns true, it delivers the
  /// message soon, in order, and at the latest in one of the next two calls.
  virtual bool enqueue_message(const RoutedSignal& /*signal*/, ByteView /*bytes*/) { return false; }
  virtual void finish_deliveries(GlobalId /*target*/) {}
  virtual void finish_all_deliveries() {}
  /// Calls SignalSender::send_buffered_signal() for every signal that the SendGate has admitted.
  virtual void drain_outboxes() {}
  virtual bool has_process(GlobalId pid) = 0;
  /// The client on whose behalf the local process `pid` runs, or kNoNode.
  virtual NodeId find_client(GlobalId pid) = 0;
  /// The clients that may have a process on this node.
  virtual std::set<NodeId> list_hosted_clients() = 0;
  /// On a client: its own local processes that a process on another node may send to.
  virtual std::vector<GlobalId> list_exported_processes() = 0;
  /// Whether the sender of `watch` is a local process that still holds it.
  virtual bool is_watch_held(const RoutedSignal& watch) = 0;
  /// `sender` got SendResult::kBlocked, and should try again.
  virtual void wake_sender(GlobalId sender) = 0;
  /// A message from `sender` to `target` on `node` may have been lost. If `node` is kNoNode, the
  /// message was refused for its size.
  virtual void report_loss(GlobalId sender, GlobalId target, NodeId node) = 0;
  /// `sender` has exited without learning that its message to `target` was refused for its size.
  /// `client` is that of `sender`, or kNoNode.
  virtual void report_unraised_refusal(GlobalId /*sender*/, GlobalId /*target*/,
                                       NodeId /*client*/) {}
  /// `sender` has exited without learning that its message to `target` on `node` may be lost.
  virtual void report_unraised_loss(GlobalId sender, GlobalId target, NodeId node) = 0;
  /// Whether local senders may bypass the signal_service for the local process `pid`.
  virtual void set_direct_delivery(GlobalId pid, bool is_enabled) = 0;

  /// Returns the first of `count` consecutive unused pid serials.
  virtual uint64_t lease_serials(uint32_t count) = 0;

  /// Starts putting `dependencies` at `node`. Returns whether a frame sent now will find them;
  /// otherwise HoldTable::handle_dependencies_ready() or the end of the epoch follows.
  virtual bool prepare_dependencies(NodeId node, const Dependencies& dependencies) = 0;
  virtual bool are_dependencies_refused(NodeId node, const Dependencies& dependencies) = 0;
  virtual Bytes encode_dependencies(NodeId node, const Dependencies& dependencies) = 0;
  /// Called exactly once for each encode_dependencies() whose frame arrives. Throws DecodeError.
  virtual Dependencies decode_dependencies(NodeId source, ByteView bytes) = 0;
};

}  // namespace alate
