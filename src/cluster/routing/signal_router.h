#pragma once

#include <boost/container/deque.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/payload.h"
#include "cluster/channel/endpoint.h"
#include "cluster/membership/membership.h"
#include "cluster/routing/location_directory.h"
#include "cluster/routing/loss_table.h"
#include "cluster/routing/missed_messages.h"
#include "cluster/routing/route_table.h"
#include "cluster/routing/routed_signal.h"
#include "cluster/routing/serial_leases.h"
#include "cluster/routing/signal_host.h"
#include "cluster/routing/undelivered_messages.h"
#include "cluster/routing/watch_table.h"

namespace alate {

enum class SendResult : uint8_t {
  kSent,
  kBlocked,   ///< Nothing was sent. SignalHost::wake_sender() follows.
  kNodeDown,  ///< Nothing was sent. The pair's loss mark, if any, is now reported and cleared.
  kRefused,   ///< As kNodeDown, for an earlier message that did not fit in its node's memory.
};

/// The calls from routing to migration.
class RouteListener {
 public:
  virtual ~RouteListener() = default;
  virtual void handle_route_change(GlobalId pid, Route route) = 0;
  /// `request` is a kMigrate for a local process.
  virtual void handle_migration_request(const RoutedSignal& request, NodeId destination) = 0;
  /// Signals for `pid` keep bouncing.
  virtual void request_pin(GlobalId pid) = 0;
};

/// Carries signals to processes wherever they are: in order per (sender, target), at most once, and
/// with every possible loss reported. docs/protocols.md explains the rules.
///
/// A signal for a process that has never moved, with nothing held and no loss, is one append to the
/// channel. The router keeps no record of it: after a bounce or the end of an epoch, it reads the
/// signal back from the channel's retained frames.
class SignalRouter final : public Service {
 public:
  SignalRouter(Endpoint& endpoint, Membership& membership, RequestService& requests,
               SignalHost& host);

  /// Sends a signal from a local process. Only is_message() kinds get another result than kSent.
  /// `expansion_factor` is as in Endpoint::is_congested.
  SendResult send_signal(const RoutedSignal& signal, ByteView bytes = {},
                         const Dependencies& dependencies = {}, size_t expansion_factor = 1);

  /// After a kMessage has been sent, lets its sender buffer further ones to `target` without
  /// consulting the router. The sender must call end_burst() before any other signal to `target`.
  void begin_burst(GlobalId target) { burst_targets_.push_back(target); }
  /// Sends `signal` once for each length-prefixed payload in `payloads`. They have no dependencies.
  void end_burst(const RoutedSignal& signal, ByteView payloads);

  /// Sets the target of `signal`, which has an is_spawn() kind, to a fresh pid on `node`, and sends
  /// it.
  SendResult send_spawn(NodeId node, RoutedSignal& signal, ByteView bytes,
                        const Dependencies& dependencies);

  /// Delivers a kDown for `ref` to `watcher` when `node` is or goes down. Its sender is serial 0 of
  /// `node`.
  void monitor_node(GlobalId watcher, GlobalId ref, NodeId node);
  void demonitor_node(GlobalId watcher, GlobalId ref);

  /// `sender` has been told of the loss from SignalHost::report_loss().
  void clear_loss_mark(GlobalId sender, GlobalId target);
  /// Forgets the losses of a process that has exited or left.
  void remove_sender(GlobalId pid);
  /// A SignalHost::prepare_dependencies() that returned false may now return true.
  void handle_dependencies_ready();

  // For migration.

  void set_listener(RouteListener& listener) { listener_ = &listener; }
  WatchTable& get_watches() { return watches_; }
  LocationDirectory& get_directory() { return directory_; }
  Route get_route(GlobalId pid) { return routes_.get_route(pid); }
  /// Adopts `route` if it is newer than the known one. It must be committed.
  void update_route(GlobalId pid, Route route);
  /// Tells `node` a route. At the route's own node that also commits the migration.
  void send_route(NodeId node, const Location& location);
  /// Whether the route of `pid` must stay in the table although it is unused.
  void set_route_retained(GlobalId pid, bool is_retained);
  /// Bounces or holds every signal for the local process `pid` until its route changes.
  void freeze_process(GlobalId pid) { frozen_processes_.try_emplace(pid); }
  bool is_frozen(GlobalId pid) const {
    return !frozen_processes_.empty() && frozen_processes_.contains(pid);
  }
  /// Calls `callback` once no signal from `sender` is unacknowledged, held or bounced, and none for
  /// it is held here.
  void call_when_settled(GlobalId sender, std::function<void()> callback);
  /// Calls `callback`, possibly at once, when no signal for `target` is held.
  void call_when_released(GlobalId target, std::function<void()> callback);
  SenderLosses get_losses(GlobalId pid) const { return losses_.get_losses(pid); }
  /// Installs the losses of a process that has arrived.
  void restore_losses(GlobalId pid, const SenderLosses& losses);

  /// The number of processes for which signals are held.
  size_t get_hold_count() const { return holds_.size(); }

  void handle_frame(NodeId source, ByteView payload) override;
  void preview_frames(std::span<const PreviewedFrame> frames) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override { retry_lost_signals(peer); }
  void handle_member_change(const Member& member) override { retry_lost_signals(member.id); }
  void handle_writable(NodeId peer) override;
  void handle_flush() override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  /// Receives the frames about routes, which are not themselves signals.
  class ControlService final : public Service {
   public:
    explicit ControlService(SignalRouter& router) : router_(router) {}
    void handle_frame(NodeId source, ByteView payload) override {
      router_.handle_control_frame(source, payload);
    }

   private:
    SignalRouter& router_;
  };
  enum class ControlType : uint8_t { kBounce, kRoute, kFence, kRefusal, kRefusalEnd };

  /// The signals that wait at this node for one target.
  struct Hold {
    std::vector<HeldSignal> bounced;  ///< These precede `queued`.
    boost::container::deque<HeldSignal> queued;
    size_t queued_byte_count = 0;  ///< Since the hold was created.
    bool is_settling = false;      ///< Signals on the old route may still bounce.
    /// The target was frozen at this version. Its node reports the decision.
    std::optional<uint64_t> frozen_version;
    NodeId watched_node = kNoNode;
    std::vector<std::function<void()>> release_callbacks;
  };
  /// Signals that must arrive, for a node that is down.
  struct ParkedSignals {
    boost::container::deque<RoutedSignal> signals;
    Instant expiry;
  };
  struct FrozenProcess {
    std::set<NodeId> bounced_nodes;
    /// Its watches on nodes whose epoch ended. They fail after the decision, also a commit: the
    /// snapshot still has them, but the destination would need another timeout.
    std::vector<std::pair<RoutedSignal, NodeId>> broken_watches;
  };
  struct PendingFences {
    std::vector<EpochFence> fences;
    bool are_sent = false;  ///< In the current epoch.
  };
  enum class RouteStatus : uint8_t { kUsable, kLookingUp, kDown };

  // signal_router.cpp
  SendResult block_sender(GlobalId sender, NodeId node);
  bool needs_lookup(NodeId node) const;
  RouteStatus resolve_route(GlobalId pid, Route& route);
  void route_signal(const RoutedSignal& signal, ByteView bytes = {},
                    const Dependencies& dependencies = {});
  bool transmit_signal(const RoutedSignal& signal, Route route, ByteView bytes,
                       const Dependencies& dependencies);
  bool is_refused(const RoutedSignal& signal, NodeId node, const Dependencies& dependencies);
  void write_header(HeaderBuffer& buffer, SignalHeader&& header, Route route);
  std::shared_ptr<Dependencies> share_dependencies(const Dependencies& dependencies);
  void send_fences(NodeId peer);
  void accept_signal(const RoutedSignal& signal, NodeId source, ByteView bytes,
                     const Dependencies& dependencies);
  void accept_burst(const RoutedSignal& signal, NodeId source, ByteView payloads);
  void apply_spawn(const RoutedSignal& signal, NodeId source, ByteView bytes,
                   const Dependencies& dependencies);
  void accept_link(const RoutedSignal& link);
  bool apply_exit(const RoutedSignal& signal, ByteView bytes, const Dependencies& dependencies);
  void apply_moved_notice(const RoutedSignal& notice, Route route);
  bool apply_signal(const RoutedSignal& signal, NodeId source, ByteView bytes,
                    const Dependencies& dependencies);
  void handle_control_frame(NodeId source, ByteView payload);

  // signal_router_holds.cpp
  Hold* find_hold(GlobalId pid) const {
    if (holds_.empty()) return nullptr;
    const auto hold = holds_.find(pid);
    return hold == holds_.end() ? nullptr : hold->second.get();
  }
  Hold& get_hold(GlobalId pid);
  void hold_signal(const RoutedSignal& signal, ByteView bytes, const Dependencies& dependencies);
  void schedule_hold(GlobalId pid);
  void advance_hold(GlobalId pid);
  NodeId transmit_held_signals(GlobalId pid, Hold& hold);
  void unfreeze_process(GlobalId pid, Route route);
  void settle_route(GlobalId pid, NodeId old_node);
  bool may_have_signals_in_flight(GlobalId pid, NodeId node);
  /// Appends the signals of a frame that was sent to `peer` to `signals`. Throws DecodeError.
  SignalHeader read_retained_signals(NodeId peer, uint64_t frame_offset,
                                     std::vector<HeldSignal>& signals);
  void handle_bounce(NodeId source, uint64_t frame_offset, Route route);
  void update_direct_delivery(GlobalId pid);
  void for_each_unacknowledged_signal(NodeId peer,
                                      const std::function<void(const RoutedSignal&)>& visit);
  void await_acknowledgement(NodeId peer);
  void check_settling_senders();
  void sweep_routes();
  void track_client_route(GlobalId pid, NodeId node);
  void schedule_client_probes();

  // signal_router_losses.cpp
  SendResult send_after_failure(const RoutedSignal& signal, NodeId node, ByteView bytes,
                                const Dependencies& dependencies);
  bool may_defer_loss(const RoutedSignal& signal, NodeId node);
  std::vector<LostSignal> read_lost_signals(NodeId peer);
  std::vector<LostSignal> mark_losses(const std::vector<LostSignal>& lost, NodeId node);
  void mark_loss(const LostSignal& lost, NodeId node, bool is_redeliverable = true);
  void handle_removed_backlog(NodeId node, const UndeliveredMessages::ProcessPair& pair,
                              const UndeliveredMessages::Backlog& backlog, bool is_deliverable);
  void fail_held_signals(GlobalId pid, NodeId node);
  void refuse_messages(RoutedSignal first, NodeId node, std::vector<LostSignal> sent = {});
  void handle_refusal(NodeId source, uint64_t frame_offset);
  void abandon_unsent_signals(const std::vector<LostSignal>& signals, NodeId node);
  void report_watch_failure(const RoutedSignal& watch, NodeId node, SignalFailure failure);
  void fail_watch(const RoutedSignal& watch, NodeId node, SignalFailure failure);
  std::vector<LostSignal> take_held_signals(
      GlobalId pid, const std::function<bool(const RoutedSignal&)>& matches);
  void add_loss_mark(GlobalId sender, GlobalId target, const LossMark& mark);
  void park_signal(const RoutedSignal& signal, NodeId node);
  void retry_lost_signals(NodeId node);
  void retry_parked_signals(NodeId node);
  void sweep_parked_signals(NodeId node);

  Endpoint& endpoint_;
  Membership& membership_;
  SignalHost& host_;
  const NodeId self_;
  RouteListener* listener_ = nullptr;
  ControlService control_service_{*this};
  RouteTable routes_;
  LossTable losses_;
  UrgencyLimiter request_urgency_;  // Keeps calls and spawns fast beside a stream of messages.
  WatchTable watches_;
  SerialLeases leases_;
  LocationDirectory directory_;
  UndeliveredMessages undelivered_;
  MissedMessages missed_;
  /// By source: the pairs whose messages are dropped until it has handled the refusal of one.
  std::set<std::pair<NodeId, UndeliveredMessages::ProcessPair>> refused_pairs_;

  boost::unordered_flat_map<GlobalId, std::unique_ptr<Hold>> holds_;
  std::vector<GlobalId> scheduled_holds_;
  Bytes frame_prefix_;
  std::weak_ptr<Dependencies> last_dependencies_;
  std::vector<GlobalId> previewed_targets_;
  std::vector<GlobalId> burst_targets_;  // A few per worker.
  std::vector<GlobalId> holds_awaiting_lookup_;
  /// Senders that wait for a congested channel, or under kNoNode for a lookup.
  boost::unordered_flat_map<NodeId, std::vector<GlobalId>> blocked_senders_;
  boost::unordered_flat_map<GlobalId, FrozenProcess> frozen_processes_;
  std::map<GlobalId, std::function<void()>> settling_senders_;
  std::set<NodeId> awaited_peers_;
  std::map<GlobalId, NodeId> client_routes_;  // The entries of `routes_` that name another client.
  bool are_client_probes_scheduled_ = false;
  std::map<NodeId, ParkedSignals> parked_signals_;
  boost::unordered_flat_map<NodeId, PendingFences> pending_fences_;
};

}  // namespace alate
