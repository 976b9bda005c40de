#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "cluster/tasks/relay_frames.h"

namespace alate {

/// Builds a TaskRelay's frames for attempts and their ids. An attempt waits here while its segments
/// are in transit.
class AttemptSender {
 public:
  struct Callbacks {
    std::function<bool(const AttemptId&)> is_cancelled;
    std::function<void(const AttemptRequest&)> on_send;
  };

  AttemptSender(Endpoint& endpoint, Transfer& transfer, bool is_on_client, Callbacks callbacks);

  void add_request(NodeId destination, AttemptRequest request);
  /// Sends `id` in a frame of `type`, once the ids in that frame weigh kStartReportWeight.
  void add_id(NodeId destination, RelayFrame type, const AttemptId& id, size_t weight);
  /// Sends `id` in the next flush.
  void add_id(NodeId destination, RelayFrame type, const AttemptId& id);
  /// Sends the waiting ids of `type` now.
  void send_ids(NodeId destination, RelayFrame type);
  /// Call after sending a frame of an interactive account to `node`.
  void request_urgency(NodeId node) { endpoint_.request_urgency(node, interactive_urgency_); }
  /// Returns the nodes to which it sent attempts.
  std::vector<NodeId> flush_frames();
  /// The nodes whose attempts wait for a segment after flush_frames.
  std::set<NodeId> list_awaited_nodes() const;
  void handle_epoch_end(NodeId peer);

 private:
  using IdFrameKey = std::pair<NodeId, RelayFrame>;
  struct IdFrame {
    Bytes bytes;
    size_t weight = 0;
  };

  bool send_requests(NodeId node, std::vector<AttemptRequest>& requests);

  Endpoint& endpoint_;
  Transfer& transfer_;
  const bool is_on_client_;
  Callbacks callbacks_;
  std::map<NodeId, std::vector<AttemptRequest>> unsent_requests_;
  std::set<NodeId> nodes_to_flush_;
  UrgencyLimiter interactive_urgency_ = make_urgency_limiter(ServiceId::kTaskRelay);
  std::map<IdFrameKey, IdFrame> id_frames_;
  std::set<IdFrameKey> due_id_frames_;
};

/// Reads an id that AttemptSender::add_id wrote.
inline AttemptId read_full_attempt_id(ByteReader& reader) {
  const auto caller = reader.read_fixed<NodeId>();
  return read_attempt_id(reader, caller);
}

/// Maps each of `executors` to the node that relays its attempts. Up to 16 are their own relays.
/// Of n more, about the square root of n are.
std::map<NodeId, NodeId> plan_relay_tree(const std::set<NodeId>& executors);

}  // namespace alate
