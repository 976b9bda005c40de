#pragma once

#include <boost/container/deque.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/peer_index.h"
#include "cluster/routing/routing_context.h"

namespace alate {

/// The signals that wait at this node for one target.
struct Hold {
  std::vector<HeldSignal> bounced;  ///< These precede `queued`.
  boost::container::deque<HeldSignal> queued;
  size_t queued_byte_count = 0;  ///< Since the hold was created.
  bool is_settling = false;      ///< Signals on the old route may still bounce.
  NodeId old_node = kNoNode;     ///< The node of that route.
  /// The target was frozen at this version. Its node reports the decision.
  std::optional<uint64_t> frozen_version;
  Instant creation_time;
  /// The route versions for which the timer of a lookup has started, and has expired.
  std::optional<uint64_t> timed_lookup_version;
  std::optional<uint64_t> expired_lookup_version;
  NodeId watched_node = kNoNode;
  std::vector<NodeId> awaited_nodes;  ///< Every node that it has waited for.
  std::vector<std::function<void()>> release_callbacks;
};

/// Keeps, in order, the signals that wait for a route, a lookup or their dependencies.
class HoldTable {
 public:
  explicit HoldTable(RoutingContext& context) : context_(context) {}

  Hold* find_hold(GlobalId pid) const {
    if (holds_.empty()) return nullptr;
    const auto hold = holds_.find(pid);
    return hold == holds_.end() ? nullptr : hold->second.get();
  }
  const auto& get_holds() const { return holds_; }
  Hold& get_hold(GlobalId pid);
  void hold_signal(const RoutedSignal& signal, ByteView bytes, const Dependencies& dependencies);
  std::vector<LostSignal> take_held_signals(
      GlobalId pid, const std::function<bool(const RoutedSignal&)>& matches);
  /// Calls `callback`, possibly at once, when no signal for `target` is held.
  void call_when_released(GlobalId target, std::function<void()> callback);
  /// Likewise for each of `targets` in turn.
  void call_when_all_released(std::vector<GlobalId> targets, std::function<void()> callback);
  /// Holds advance only in a flush, so no caller sees one disappear.
  void schedule_hold(GlobalId pid);
  void advance_scheduled_holds();
  /// The epoch with `peer` has ended. Returns the pids there whose spawn is still held.
  std::vector<GlobalId> restart_holds(NodeId peer);
  /// Holds the signals for `pid` until `old_node` has accepted or bounced every one sent to it.
  void settle_route(GlobalId pid, NodeId old_node);
  void handle_bounce(NodeId source, uint64_t frame_offset, Route route);
  /// A SignalHost::prepare_dependencies() that returned false may now return true.
  void handle_dependencies_ready(NodeId peer);
  void handle_lookup_end();

 private:
  void add_awaited_node(GlobalId pid, Hold& hold, NodeId node);
  void set_watched_node(Hold& hold, NodeId node);
  void start_lookup_timer(GlobalId pid, Hold& hold, Route route);
  bool has_lookup_expired(const Hold& hold, Route route) const;
  void record_timeout(GlobalId pid, const Hold& hold, NodeId node);
  void inherit_timeout(GlobalId pid, NodeId node);
  void schedule_route_refresh();
  void refresh_routes();
  void advance_hold(GlobalId pid);
  /// Returns the node that the remaining signals wait for, if any.
  NodeId transmit_held_signals(GlobalId pid, Hold& hold);

  RoutingContext& context_;
  boost::unordered_flat_map<GlobalId, std::unique_ptr<Hold>> holds_;
  PeerIndex<GlobalId> pids_by_awaited_node_;
  std::vector<GlobalId> scheduled_holds_;
  std::vector<GlobalId> holds_awaiting_lookup_;
  /// The creation times of the holds whose old node has just timed out. They outlive those holds.
  boost::unordered_flat_map<GlobalId, Instant> timed_out_hold_times_;
  bool is_route_refresh_scheduled_ = false;
  std::set<NodeId> nodes_with_pending_refresh_;
};

}  // namespace alate
