#pragma once

#include <map>
#include <tuple>

#include "cluster/tasks/task_group.h"
#include "cluster/traces/slow_map_store.h"
#include "node/node.h"
#include "process/accounting/owner.h"

namespace alate {

/// To a job's node: maps of the job that have ended on the sender.
struct AddJobTraceRequest {
  static constexpr std::string_view kMethod = "trace.add_to_job";
  using Reply = EmptyReply;
  std::string job;
  TaskTrace trace;
};

/// Summarizes the maps that are called on this node, and passes each summary to those that need
/// it: `trace-tasks`, the map's job, and the SlowMapStore. Every method needs the NodeLock.
class TraceComponent {
 public:
  explicit TraceComponent(Node& node);

  /// Call before `group`, a map of a process of `caller`, is submitted.
  void watch_map(const TaskGroupPtr& group, const OwnerPtr& caller);
  /// Adds the unfinished maps that the job `name` has called here outside its tasks.
  void add_running_maps(const std::string& name, TaskTrace& trace) const;
  SlowMapStore& get_slow_maps() { return slow_maps_; }

 private:
  struct RunningMap {
    TaskGroupPtr group;
    OwnerPtr caller;
  };

  MapTrace summarize_map(const TaskGroup& group, const OwnerId& caller) const;
  SlowMap describe_slow_map(const TaskGroup& group, const OwnerId& caller) const;
  void record_map(const TaskGroup& group, const OwnerId& caller);
  void record_job_map(const OwnerId& caller, const MapTrace& map);
  void send_job_traces();
  void schedule_report();
  void report_slow_maps();

  Node& node_;
  SlowMapStore slow_maps_;
  std::map<const TaskGroup*, RunningMap> running_maps_;  // Those of depth zero.
  /// Slow maps in tasks since the last report, added up by user, job, procedure and depth.
  std::map<std::tuple<std::string, std::string, std::string, uint32_t>, SlowMap> nested_maps_;
  bool is_report_scheduled_ = false;
  /// By the job's node and name. An entry exists, and a timer runs, for a while after each send.
  std::map<std::pair<NodeId, std::string>, TaskTrace> unsent_job_traces_;
};

inline TraceComponent& get_trace_component() { return get_node().get_component<TraceComponent>(); }

}  // namespace alate
