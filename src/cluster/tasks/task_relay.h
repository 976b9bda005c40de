#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <tuple>
#include <vector>

#include "cluster/tasks/attempt_map.h"
#include "cluster/tasks/attempt_sender.h"
#include "cluster/tasks/flow_limiter.h"
#include "cluster/tasks/hedge_budget.h"
#include "cluster/tasks/saturation_meter.h"
#include "cluster/tasks/task_placement.h"

namespace alate {

/// One node's part of the tree that carries ranges of attempts from their caller to their
/// executors, and reports and partial sums back. The path is: the caller, a client's entry, in a
/// large cluster one more relay, and the executor. A relay is soft state: the caller makes every
/// attempt and decision.
///
/// An attempt becomes *direct* when its executor asks the caller to adopt it. Those two then
/// exchange all of its frames, and the relays forget it. A pinned attempt is direct once it is
/// sent.
///
/// Invariants:
/// 1. An attempt follows one path, which its report follows back, and a relay never sends it again.
/// 2. Until it is adopted or cancelled, the caller gets exactly one final report for it.
/// 3. No relay, and no failure of one, ends a direct attempt.
/// 4. The relays forget an attempt only after the caller has adopted it.
class TaskRelay final : public Service {
 public:
  /// The TaskDispatcher.
  class Caller {
   public:
    virtual ~Caller() = default;
    /// Few attempts of the group are left in the queue. May call `add_attempt`.
    virtual void supply_attempts(uint64_t group_serial) = 0;
    virtual void handle_report(AttemptReport report) = 0;
    /// `is_permitted` is whether the attempt was sent with its claim.
    virtual void adopt_attempt(const AttemptId& id, NodeId executor, bool is_permitted) = 0;
  };
  /// The TaskExecutor.
  class Executor {
   public:
    virtual ~Executor() = default;
    /// A call of `report_attempts` or `detach_attempts` must follow for each attempt, unless it is
    /// cancelled.
    virtual void start_range(AttemptRange range) = 0;
    /// Ignores the attempts that are direct or have ended.
    virtual void cancel_relayed_attempts(const AttemptSet& ids) = 0;
    /// As TaskAdmission::set_unplaced_time.
    virtual void set_unplaced_time(const TaskLevel& level, Instant time) = 0;
  };

  TaskRelay(const ClusterServices& services, TaskHost& host);
  void set_caller(Caller& caller) { caller_ = &caller; }
  void set_executor(Executor& executor) { executor_ = &executor; }

  // For the caller, which gets no report during these calls.

  /// Attempts with equal headers and ascending serials that are added in a row form one range.
  void add_attempt(const RangeHeader& header, RangeElement element);
  /// Places the added attempts of a new group now, so that TaskAdmission sees at once if they must
  /// wait. May call Caller::supply_attempts.
  void place_group(GlobalId group);
  /// Forgets the attempt, and cancels it unless it is direct.
  void remove_attempt(const AttemptId& id);
  /// Forgets attempts whose results have bypassed the relays. Their executor tells the others.
  void forget_attempts(const AttemptSet& ids);
  /// Watches `executor` for the attempt from now on. Returns false if it has a final report.
  bool make_route_direct(const AttemptId& id, NodeId executor);

  // For the executor, which none of these calls back.

  void report_start(const AttemptSet& ids);
  void report_attempts(AttemptReport report) { accept_report(get_self(), std::move(report)); }
  /// Asks their caller to adopt `ids`, ahead of any frame that follows `send_adoptions`.
  void detach_attempts(const AttemptSet& ids);
  void send_adoptions(NodeId caller) { sender_.send_ids(caller, RelayFrame::kAdopt); }
  /// The relays forget `ids` once their caller has the frames that this flush sends to it.
  void release_attempts(const AttemptSet& ids);
  /// `count` attempts of `batch` have run for `mean_time` each.
  void record_task_times(const AttemptBatch& batch, size_t count, Duration mean_time) {
    placement_.record_task_times(batch.code_key, count, mean_time);
  }
  void request_urgency(NodeId node) { sender_.request_urgency(node); }

  SumMerger& get_sum_merger() { return sum_merger_; }
  CongestionMonitor& get_congestion() { return congestion_; }
  TaskPacer& get_pacer() { return pacer_; }
  /// The number of attempts and flows that this node tracks.
  size_t get_entry_count() const { return routes_.get_size() + flows_.size(); }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_flush() override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  /// Attempts without a final report that have followed the same path so far.
  struct Route {
    TaskFlowPtr flow;
    Instant start_time;
    AttemptSet ids;
    bool needs_start_report = false;  // For the upstream node.
    bool is_summable = false;
    bool is_direct = false;     // Only at the caller.
    NodeId executor = kNoNode;  // If this node knows it. Counted by the TaskPlacement.
    NodeId next_hop = kNoNode;  // Watched by the PeerMonitor. May be this node.

    std::optional<TaskWindow> window;  // Set while it has `unstarted_ids`.
    AttemptSet unstarted_ids;
    size_t window_byte_count = 0;
    Instant placement_time;

    AttemptSet silent_ids;  // Reported by this node or a later one.
    Duration reported_silence{};
    Instant silence_time;   // When `next_hop` was last found silent.
    Instant progress_time;  // When a result last bypassed `next_hop`.
  };
  /// The hedge of a larger route costs much, and its results are too many to travel one by one.
  static constexpr size_t kMaxSmallRouteSize = 32;
  using RoutePtr = std::shared_ptr<Route>;

  NodeId get_self() const { return services_.endpoint.get_node_id(); }

  // Towards the executors.
  void handle_run(NodeId source, ByteReader& reader);
  void accept_added_range();
  void accept_range(NodeId source, AttemptRange range);
  const TaskFlowPtr& obtain_flow(NodeId upstream, const AttemptBatch& batch);
  size_t count_flow_credits() const;
  void request_flush(const TaskFlowPtr& flow);
  void place_attempts(const TaskFlowPtr& flow);
  /// Returns the parts of `range` that must wait for room.
  std::list<UnplacedRange> place_range(const TaskFlowPtr& flow, AttemptRange range);
  void place_piece(const RoutePtr& source, AttemptRange range, const TaskPlacement::Piece& piece);
  void handle_missing_candidate(const TaskFlowPtr& flow, AttemptRange range);
  /// Abandons the hedges that exceed the budget.
  void admit_hedges(AttemptRange& range);
  bool admit_hedge(HedgeReason reason);
  void forward_placed_ranges();
  void adopt_if_pinned(const AttemptRange& range);
  void cancel_attempts(Route& route, const AttemptSet& ids);

  // Bookkeeping, in task_relay_routes.cpp.
  /// Removes the cancelled attempts of `range`, and returns the route of the others, or null.
  RoutePtr find_route(AttemptRange& range);
  /// The route of the latest earlier attempt of the task of `id`, or null.
  RoutePtr find_earlier_route(const AttemptId& id) const;
  void add_route(const RoutePtr& route);
  /// Returns a route that has exactly `ids`, which are some of those of `route`, and no window.
  RoutePtr split_route(const RoutePtr& route, const AttemptSet& ids);
  /// `ids` are some of those of `route`, but not the same object.
  void remove_from_route(Route& route, const AttemptSet& ids);
  void set_route_executor(Route& route, NodeId executor);
  void set_next_hop(Route& route, NodeId next_hop);
  void count_attempts(const Route& route, int change);
  void decrement_route_count(NodeId node);
  void release_window(Route& route, const AttemptSet& ids);
  static void set_silent(Route& route, const AttemptSet& ids, bool is_silent);
  /// In a deterministic order.
  std::vector<RoutePtr> list_routes(const std::function<bool(const Route&)>& matches) const;

  // Towards the caller, in task_relay_reports.cpp.
  void send_start_report(const Route& route, const AttemptSet& ids);
  void handle_reports(NodeId source, ByteReader& reader);
  void record_downstream_usage(const AttemptSet& ids, NodeId next_hop, Duration service,
                               Duration task_time);
  /// Ignores the attempts whose next hop is not `source`, which is kNoNode for unsent ones.
  void accept_report(NodeId source, AttemptReport report);
  void queue_report(const TaskFlowPtr& flow, AttemptReport report, bool may_wait);
  void flush_reports(const TaskFlowPtr& flow);
  void send_reports(const TaskFlowPtr& flow);
  void confirm_adoptions();
  void report_adoptions(const std::vector<AttemptSet>& sets, bool is_acknowledged);

  // Timeouts, in task_relay_timeouts.cpp.
  void schedule_tick();
  /// Starts the ticks if a node that must fetch a segment for its attempts answers nothing.
  void check_awaited_nodes();
  void handle_tick();
  void report_silent_hops();
  /// For how long the next hop of `route` must be silent before it is first reported.
  Duration compute_min_silence(const Route& route) const;
  /// Cancels `ids`, and has the caller run their tasks again.
  void abandon_attempts(Route& route, const AttemptSet& ids, NodeId avoided_node);
  /// `piece`, which has `route`, has an unused holder. If its code turns out to be slow, the caller
  /// runs the share of the other holders again.
  void schedule_rebalancing(const RoutePtr& route, const TaskPlacement::Piece& piece);

  ClusterServices services_;
  TaskHost& host_;
  Caller* caller_ = nullptr;
  Executor* executor_ = nullptr;
  PeerMonitor peers_;
  CongestionMonitor congestion_;
  TaskPacer pacer_;
  TaskPlacement placement_;
  SaturationMeter saturation_;
  FlowLimiter limiter_;
  HedgeBudget hedge_budget_;
  SumMerger sum_merger_{services_.requests, host_};
  AttemptSender sender_;

  AttemptMap<Route> routes_;
  AttemptRange added_range_;  // From the caller. It has no route yet.
  /// How often each node is a route's upstream node or next hop, so that the end of an epoch with
  /// any other needs no scan. Never zero.
  boost::unordered_flat_map<NodeId, size_t> route_counts_;
  /// By group, upstream node and first hop.
  std::map<std::tuple<GlobalId, NodeId, NodeId>, TaskFlowPtr> flows_;
  uint64_t flow_count_ = 0;
  std::vector<TaskFlowPtr> flows_to_flush_;
  std::vector<AttemptRange> placed_ranges_;  // Each has an executor, and no next hop yet.
  std::map<NodeId, std::vector<AttemptSet>> released_ids_;  // By caller, since the last flush.
  TimerId tick_timer_;
  std::set<NodeId> awaited_nodes_;          // At the last check_awaited_nodes.
  Instant send_time_;                       // Of the latest attempt.
  std::vector<RoutePtr> unchecked_routes_;  // The rest of a pass of report_silent_hops.
  bool has_reported_silence_ = false;
};

}  // namespace alate
