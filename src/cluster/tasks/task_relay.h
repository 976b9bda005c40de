#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <tuple>
#include <vector>

#include "cluster/tasks/attempt_sender.h"
#include "cluster/tasks/flow_limiter.h"
#include "cluster/tasks/hedge_budget.h"
#include "cluster/tasks/task_placement.h"

namespace alate {

/// One node's part of the tree that carries attempts from their caller to their executors, and
/// reports and partial sums back. The path is: the caller, a client's entry, in a large cluster one
/// more relay, and the executor. A relay is soft state: the caller makes every attempt and
/// decision.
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
    /// A call of `report_attempt` or `detach_attempts` must follow, unless the attempt is
    /// cancelled.
    virtual void start_attempt(AttemptRequest request) = 0;
    /// These do nothing if the attempt is direct or has ended.
    virtual void cancel_relayed_attempt(const AttemptId& id) = 0;
    virtual void make_direct(const AttemptId& id) = 0;
    /// Whether a task that is not batch work waits for a worker.
    virtual bool has_interactive_backlog() const = 0;
  };

  TaskRelay(const ClusterServices& services, TaskHost& host);
  void set_caller(Caller& caller) { caller_ = &caller; }
  void set_executor(Executor& executor) { executor_ = &executor; }

  // For the caller, which gets no report during these calls.

  void add_attempt(AttemptRequest request) { accept_attempt(get_self(), std::move(request)); }
  /// Places the added attempts of a new group now, so that TaskAdmission sees at once if they must
  /// wait. May call Caller::supply_attempts.
  void place_group(GlobalId group) { place_attempts(flows_.at({group, get_self(), kNoNode})); }
  /// Forgets the attempt, and cancels it unless it is direct.
  void remove_attempt(const AttemptId& id);
  /// Watches `executor` for the attempt from now on. Returns false if it has a final report.
  bool make_route_direct(const AttemptId& id, NodeId executor);

  // For the executor, which none of these calls back.

  void report_start(const AttemptId& id);
  void report_attempt(AttemptReport report) { accept_report(get_self(), std::move(report)); }
  /// Asks `caller` to adopt its attempts `ids`, ahead of any later frame to it.
  void detach_attempts(NodeId caller, std::span<const AttemptId> ids);
  void request_urgency(NodeId node) { sender_.request_urgency(node); }

  SumMerger& get_sum_merger() { return sum_merger_; }
  TaskPacer& get_pacer() { return pacer_; }
  /// The number of attempts and flows that this node tracks.
  size_t get_entry_count() const { return routes_.size() + flows_.size(); }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_flush() override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  /// An attempt without a final report.
  struct Route {
    TaskFlowPtr flow;
    Instant start_time;
    uint8_t weight = 0;
    bool needs_start_report = false;  // For the upstream node.
    bool is_summable = false;
    bool is_silent = false;     // Reported by this node or a later one.
    bool is_direct = false;     // Only at the caller.
    NodeId executor = kNoNode;  // If this node knows it. Counted by the TaskPlacement.
    NodeId next_hop = kNoNode;  // Watched by the PeerMonitor. May be this node.
    std::optional<TaskWindow> window;
    Duration reported_silence{};
    Instant silence_time;  // When `next_hop` was last found silent.
  };
  /// Not a hash table, whose growth would stall the node.
  using RouteMap = std::map<AttemptId, Route>;

  NodeId get_self() const { return services_.endpoint.get_node_id(); }

  // Towards the executors.
  void handle_run(NodeId source, ByteReader& reader);
  void accept_attempt(NodeId source, AttemptRequest request);
  const TaskFlowPtr& obtain_flow(NodeId upstream, const AttemptBatch& batch);
  void request_flush(const TaskFlowPtr& flow);
  void place_attempts(const TaskFlowPtr& flow);
  bool try_place_attempt(const TaskFlowPtr& flow, UnplacedAttempt& attempt);
  void handle_missing_candidate(const TaskFlowPtr& flow, AttemptRequest request);
  bool admit_hedge(HedgeReason reason);
  void forward_placed_attempts();
  void set_route_executor(Route& route, NodeId executor);
  void decrement_route_count(NodeId node);
  void set_next_hop(Route& route, NodeId next_hop);
  void adopt_if_pinned(const AttemptRequest& request);
  void cancel_route(RouteMap::iterator entry);
  void erase_route(RouteMap::iterator entry);

  // Towards the caller, in task_relay_reports.cpp.
  void release_window(Route& route);
  void send_start_report(const AttemptId& id, Route& route);
  void handle_start(const AttemptId& id);
  void handle_reports(NodeId source, ByteReader& reader);
  void record_downstream_service(const AttemptId& id, NodeId next_hop, Duration service);
  /// Ignores the attempts whose next hop is not `source`, which is kNoNode for unsent ones.
  void accept_report(NodeId source, AttemptReport report);
  void queue_report(const TaskFlowPtr& flow, AttemptReport report, bool may_wait);
  void flush_reports(const TaskFlowPtr& flow);
  void send_reports(const TaskFlowPtr& flow);
  void confirm_adoptions();
  void report_adoptions(const std::vector<AttemptId>& ids, bool is_acknowledged);

  // Timeouts, in task_relay_timeouts.cpp.
  void schedule_tick();
  /// Starts the ticks if a node that must fetch a segment for its attempts answers nothing.
  void check_awaited_nodes();
  void handle_tick();
  void report_silent_hops();
  static void set_silent(Route& route, bool is_silent);
  void schedule_detachment();

  ClusterServices services_;
  TaskHost& host_;
  Caller* caller_ = nullptr;
  Executor* executor_ = nullptr;
  PeerMonitor peers_;
  TaskPacer pacer_;
  TaskPlacement placement_;
  FlowLimiter limiter_;
  HedgeBudget hedge_budget_;
  SumMerger sum_merger_{services_.requests, host_};
  AttemptSender sender_;

  RouteMap routes_;
  /// How often each node is a route's upstream node or next hop, so that the end of an epoch with
  /// any other needs no scan. Never zero.
  boost::unordered_flat_map<NodeId, size_t> route_counts_;
  /// By group, upstream node and first hop.
  std::map<std::tuple<GlobalId, NodeId, NodeId>, TaskFlowPtr> flows_;
  uint64_t flow_count_ = 0;
  std::vector<TaskFlowPtr> flows_to_flush_;
  std::vector<AttemptRequest> placed_requests_;  // Each has an executor, and no next hop yet.
  std::map<NodeId, std::vector<AttemptId>> detached_ids_;  // By caller, since the last flush.
  std::deque<std::pair<Instant, AttemptId>> local_starts_;
  bool is_detachment_scheduled_ = false;
  TimerId tick_timer_;
  std::set<NodeId> awaited_nodes_;         // At the last check_awaited_nodes.
  Instant send_time_;                      // Of the latest attempt.
  std::optional<AttemptId> unchecked_id_;  // Where report_silent_hops continues its pass.
  bool has_reported_silence_ = false;
};

}  // namespace alate
