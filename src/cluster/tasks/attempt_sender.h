#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "cluster/tasks/relay_frames.h"

namespace alate {

/// Builds a TaskRelay's frames for ranges and sets of attempts. A range waits here while its
/// segments are in transit.
class AttemptSender {
 public:
  struct Callbacks {
    /// Removes the cancelled attempts of a range, and returns whether any other is left.
    std::function<bool(AttemptRange&)> remove_cancelled_attempts;
    std::function<void(const AttemptRange&)> on_send;
  };

  AttemptSender(Endpoint& endpoint, Transfer& transfer, bool is_on_client, Callbacks callbacks);

  void add_range(NodeId destination, AttemptRange range);
  /// Sends `ids` in a frame of `type` in the next flush.
  void add_ids(NodeId destination, RelayFrame type, const AttemptSet& ids);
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
  bool prepare_arguments(NodeId node, const AttemptRange& range, size_t& push_budget);
  bool send_ranges(NodeId node, std::vector<AttemptRange>& ranges);

  Endpoint& endpoint_;
  Transfer& transfer_;
  const bool is_on_client_;
  Callbacks callbacks_;
  std::map<NodeId, std::vector<AttemptRange>> unsent_ranges_;
  std::set<NodeId> nodes_to_flush_;
  UrgencyLimiter interactive_urgency_ = make_urgency_limiter(ServiceId::kTaskRelay);
  std::map<std::pair<NodeId, RelayFrame>, std::vector<AttemptSet>> unsent_ids_;
};

/// Maps each of `executors` to the node that relays its attempts. Up to 16 are their own relays.
/// Of n more, about the square root of n are: in each subtree, the one with the least delay.
std::map<NodeId, NodeId> plan_relay_tree(const std::set<NodeId>& executors,
                                         const std::function<Duration(NodeId)>& get_delay);

}  // namespace alate
