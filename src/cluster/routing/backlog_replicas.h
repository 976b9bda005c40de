#pragma once

#include <map>
#include <utility>

#include "cluster/routing/missed_messages.h"

namespace alate {

struct UpdateBacklogReplicaRequest;

/// A sender is not told that its messages wait for its sleeping client, so a crash of its node
/// would lose them silently. The node therefore keeps a notice for each target on another server,
/// the backup, which sends the notices if the client returns and that node is down.
class BacklogReplicas {
 public:
  BacklogReplicas(Endpoint& endpoint, const Membership& membership, RequestService& requests,
                  MissedMessages& missed);

  /// `message` has joined a backlog for `client`.
  void record_message(NodeId client, const LostSignal& message);
  /// No backlog for `client` is left.
  void withdraw_notices(NodeId client);

 private:
  using NoticesByTarget = MissedMessages::NoticesByTarget;
  /// The node with the backlogs, and the client.
  using ReplicaKey = std::pair<NodeId, NodeId>;

  /// This node's notices for one client.
  struct Source {
    NoticesByTarget notices;
    NoticesByTarget unsent_notices;
    NodeId backup = kNoNode;
    TimerId timer;
  };

  NodeId select_backup() const;
  void schedule_update(NodeId client, Duration delay);
  void update_backup(NodeId client);
  void send_withdrawal(NodeId backup, NodeId client);
  void handle_update(NodeId source, const UpdateBacklogReplicaRequest& request);
  void schedule_check(ReplicaKey key);

  Endpoint& endpoint_;
  const Membership& membership_;
  RequestService& requests_;
  MissedMessages& missed_;
  std::map<NodeId, Source> sources_;
  std::map<ReplicaKey, NoticesByTarget> replicas_;  // Each has one timer, and watches its client.
};

}  // namespace alate
