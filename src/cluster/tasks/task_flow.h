#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <list>
#include <memory>

#include "cluster/tasks/report_buffer.h"

namespace alate {

struct FlowTicket;

/// The candidates whose windows were full. Checking those is far cheaper than placing.
struct Blockage {
  boost::container::small_flat_set<NodeId, 2> nodes;
  Instant expiry_time = Instant::max();
};

struct UnplacedRange {
  AttemptRange range;
  Blockage blockage;
};

/// The attempts of one group that have reached a TaskRelay along one path. Only their results are
/// added, because a partial sum cannot be split between paths on its way back.
struct TaskFlow {
  bool awaits_summand() const { return route_count > silent_route_count; }
  /// What the account has received on this node and on those to which it sent the attempts.
  Duration compute_service() const {
    Duration total = service->get_local_time();
    for (const auto& entry : downstream_services) total += entry.second;
    return total;
  }

  GlobalId group;
  NodeId upstream = kNoNode;   ///< This node, if it is the caller.
  NodeId first_hop = kNoNode;  ///< With `upstream`, it determines the path.
  TaskLevel level;
  uint64_t serial = 0;  ///< Orders the flows of one relay by age.
  Instant start_time;
  ReportBuffer reports;
  bool is_pinned = false;
  bool is_coalesced = false;
  std::shared_ptr<AttainedService> service;
  uint64_t code_key = 0;
  /// The service that each next hop last reported, for itself and the nodes behind it.
  boost::container::flat_map<NodeId, Duration> downstream_services;

  std::list<UnplacedRange> unplaced_ranges;
  Blockage blockage;       ///< The union over the attempts that the last placement found blocked.
  size_t route_count = 0;  ///< Its attempts without a final report, placed or not.
  size_t local_route_count = 0;   ///< Those of them that this node executes.
  size_t silent_route_count = 0;  ///< Those that a partial sum does not wait for.
  TimerId report_timer;
  bool are_reports_due = false;
  bool awaits_upstream_merge = false;  ///< Its last partial sum was large. See SumMerger.
  std::shared_ptr<FlowTicket> ticket;
  Duration upstream_queue_time{};  ///< For which its first attempts waited to be sent here.
  bool is_small = false;           ///< A map of few tasks. See TaskWindow.
  bool is_held = false;            ///< It waits in the FlowLimiter.
  bool is_deferred = false;        ///< It waits in the TaskPacer.
  size_t deferred_call_count = 0;  ///< The maps or calls of `async` that it stands for there.
  bool needs_flush = false;
};

using TaskFlowPtr = std::shared_ptr<TaskFlow>;

}  // namespace alate
