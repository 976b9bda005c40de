#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/membership/membership.h"
#include "cluster/request_service.h"
#include "cluster/routing/routed_signal.h"

namespace alate {

/// A signal that may not have arrived.
struct LostSignal : HeldSignal {
  struct Position {
    uint64_t epoch;
    uint64_t offset;
  };
  /// That of its frame. Unset if the signal is known not to have been applied.
  std::optional<Position> position;
};

/// Whether `node` is not a server. A client is a member only where it has sent a frame.
bool is_client_node(const Membership& membership, NodeId node);

/// Keeps the plain messages that were lost with an epoch, or could not be sent, until their node is
/// reachable again. Without it, a loss would be silent if the sender exits or never sends again.
///
/// Invariants:
/// 1. The backlog of a (sender, target) pair has, in order, every message that the sender has sent
///    since the first that may be lost. The pair's loss mark keeps later ones from overtaking them.
/// 2. A message is sent again only if its receiver's EpochReceipt proves that it was not applied.
class UndeliveredMessages {
 public:
  using ProcessPair = std::pair<GlobalId, GlobalId>;
  struct Backlog {
    std::vector<LostSignal> messages;
    Instant expiry;
    /// The sender is told of a loss only if the backlog is given up.
    bool is_loss_deferred = false;
  };
  /// Gets a backlog that has been removed: to send if `is_deliverable`, and otherwise to give up.
  using Callback =
      std::function<void(NodeId, const ProcessPair&, const Backlog&, bool is_deliverable)>;

  UndeliveredMessages(Endpoint& endpoint, const Membership& membership, RequestService& requests,
                      Callback on_removed);

  bool has_backlog(NodeId node, const ProcessPair& pair) const {
    return find_backlog(node, pair) != nullptr;
  }
  bool has_backlogs(NodeId node) const;
  bool is_loss_deferred(NodeId node, const ProcessPair& pair) const;
  /// Clears Backlog::is_loss_deferred for `node`, and returns the pairs that had it.
  std::vector<ProcessPair> end_deferrals(NodeId node);
  /// Whether a sender to `node` should wait instead of adding a message.
  bool is_full(NodeId node) const;
  void add_message(NodeId node, LostSignal message, bool defers_loss);
  void abandon_backlog(NodeId node, const ProcessPair& pair);
  void abandon_backlogs_for(NodeId node, GlobalId target);
  /// Gives up the backlogs for the clients that are unreachable.
  void abandon_client_backlogs();
  std::set<GlobalId> list_targets() const;
  /// The backlogs that await only a receipt.
  size_t count_reachable_backlogs() const;

  /// Call from Service::handle_epoch_end().
  void record_receipt(NodeId peer);
  /// Whether this node certainly applied the frame that `peer` sent at `position`.
  bool was_applied_here(NodeId peer, LostSignal::Position position) const;
  void handle_peer_exit(NodeId peer);
  /// Starts to deliver the backlogs for `node`, unless it is down.
  void start_delivery(NodeId node);

 private:
  struct Destination {
    std::map<ProcessPair, Backlog> backlogs;
    size_t added_byte_count = 0;
    uint64_t first_epoch = UINT64_MAX;
    TimerId sweep_timer;
    bool is_request_in_flight = false;
  };

  const Backlog* find_backlog(NodeId node, const ProcessPair& pair) const;
  void abandon_backlogs_if(NodeId node,
                           const std::function<bool(const ProcessPair&, const Backlog&)>& matches);
  std::vector<EpochReceipt> list_receipts(NodeId sender, uint64_t first_epoch);
  /// Without `receipts`, gives every backlog up.
  void remove_destination(NodeId node, const std::optional<std::vector<EpochReceipt>>& receipts);
  void schedule_sweep(NodeId node);

  Endpoint& endpoint_;
  const Membership& membership_;
  RequestService& requests_;
  Callback on_removed_;
  std::map<NodeId, Destination> destinations_;
  std::map<NodeId, std::vector<EpochReceipt>> receipts_;  // Of the epochs in which bytes arrived.
};

}  // namespace alate
