#pragma once

#include <functional>
#include <map>

#include "cluster/routing/undelivered_messages.h"

namespace alate {

/// Tells the processes of a client that has been unreachable about the sends to them that failed.
/// The senders have been told, but a `recv` that expects one of those messages would never end.
///
/// Invariants:
/// 1. Only a process that was on a client is told, so no sender can end the receive loop of a
/// daemon.
/// 2. A process is not told if the message arrived after all, or if its sender has sent again.
/// 3. A drain ends only after another server has this node's notices.
class MissedMessages {
 public:
  struct Notice {
    GlobalId target;  ///< With a serial of zero, its node is a host; see HostingTracker.
    GlobalId sender;  ///< Its serial is zero if there are several.
    NodeId sender_node;
    LostSignal::Position position;
    uint64_t forward_count = 0;

    /// Whether the target is told whatever its node has applied.
    bool is_unconditional() const { return position.epoch == UINT64_MAX; }
  };
  using NoticesByTarget = std::map<GlobalId, Notice>;
  /// Gets each notice that arrives, unless its message has arrived too.
  using Callback = std::function<void(const Notice&)>;

  MissedMessages(Endpoint& endpoint, const Membership& membership, RequestService& requests,
                 const UndeliveredMessages& undelivered, Callback on_missed);

  static Notice make_notice(const LostSignal& message, NodeId sender_node);
  static void merge_notice(NoticesByTarget& notices, const Notice& notice);

  /// Sends `notice` once `node` has been reachable for a while.
  void add_notice(NodeId node, const Notice& notice);
  /// `message`, for a process on `node`, has been given up.
  void record_failure(NodeId node, const LostSignal& message);
  /// Repeats `notice` at `node`, which may be this one, for a target that migrates.
  void forward_notice(NodeId node, Notice notice);
  void record_send(NodeId node, const RoutedSignal& message) {
    if (has_notices(node)) remove_notice(node, message);
  }
  bool has_notices(NodeId node) const { return !notices_.empty() && notices_.contains(node); }
  /// For a drain: passes every notice to another server, if there is one. Returns the number of
  /// notices in flight.
  size_t hand_over_notices();

 private:
  bool has_expired(NodeId node) const;
  void remove_notice(NodeId node, const RoutedSignal& message);
  void schedule_check(NodeId node, bool was_reachable);
  /// Sends the notices for `node` to `recipient`, which is `node` or a server that takes them over.
  void send_notices(NodeId node, NodeId recipient);

  Endpoint& endpoint_;
  const Membership& membership_;
  RequestService& requests_;
  std::map<NodeId, NoticesByTarget> notices_;  // Each node has one timer.
  size_t in_flight_count_ = 0;
};

}  // namespace alate
