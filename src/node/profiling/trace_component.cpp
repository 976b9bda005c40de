#include "node/profiling/trace_component.h"

#include "base/compilation_timer.h"
#include "node/components/job_component.h"
#include "node/components/task_component.h"
#include "node/profiling/profile_component.h"

namespace alate {
namespace {

constexpr std::chrono::seconds kReportInterval{2};
/// Bounds the frames that the nested maps of a large job send to its node.
constexpr std::chrono::milliseconds kJobTraceInterval{100};

void record_compilation(Duration time) {
  if (StartedAttempt* attempt = find_current_attempt()) attempt->add_compilation_time(time);
}

uint32_t get_map_depth(const OwnerId& caller) {
  return caller.task_depth - uint32_t{!caller.job.empty() && caller.task_depth > 0};
}

void add_to_job(const std::string& name, const TaskTrace& trace) {
  if (JobRun* run = get_job_protocol().get_runner().find_executing_run(name))
    run->get_trace().add_trace(trace);
}

}  // namespace

TraceComponent::TraceComponent(Node& node)
    : node_(node),
      slow_maps_(node.get_endpoint(), node.get_requests(),
                 node.get_component<TaskComponent>().get_services().servers) {
  CompilationTimer::listener = record_compilation;
  node.get_requests().register_method<AddJobTraceRequest>([](const auto& request, auto respond) {
    add_to_job(request.job, request.trace);
    respond();
  });
}

void TraceComponent::watch_map(const TaskGroupPtr& group, const OwnerPtr& caller) {
  if (get_map_depth(caller->get_id()) == 0) {
    running_maps_.emplace(group.get(), RunningMap{group, caller});
    schedule_report();
  }
  group->on_done = [this, caller, &done = *group, on_done = std::move(group->on_done)] {
    record_map(done, caller->get_id());
    on_done();
    running_maps_.erase(&done);
  };
}

MapTrace TraceComponent::summarize_map(const TaskGroup& group, const OwnerId& caller) const {
  MapTrace map{.procedure = group.procedure_name,
               .depth = get_map_depth(caller),
               .task_count = group.tasks.size(),
               .attempt_count = group.times.attempt_count,
               .elapsed = node_.get_endpoint().get_now() - group.start_time,
               .phases = group.times.phases};
  for (const auto& [index, node, run_time] : group.times.slow_tasks)
    map.slow_tasks.push_back({index, std::string(node_.get_node_name(node)), run_time});
  return map;
}

SlowMap TraceComponent::describe_slow_map(const TaskGroup& group, const OwnerId& caller) const {
  using enum SlowMap::State;
  const MapTrace trace = summarize_map(group, caller);
  const SlowMap::State final_state = group.failed_index ? kFailed : kDone;
  return {.id = {node_.get_id(), group.first_serial},
          .user = caller.user,
          .job = caller.job,
          .start_time = std::chrono::system_clock::now().time_since_epoch() - trace.elapsed,
          .state = group.is_done ? final_state : kRunning,
          .trace = trace};
}

void TraceComponent::record_map(const TaskGroup& group, const OwnerId& caller) {
  auto& profiles = node_.get_component<ProfileComponent>();
  if (profiles.is_measuring()) profiles.record_map(caller, summarize_map(group, caller));
  if (!caller.job.empty()) record_job_map(caller, summarize_map(group, caller));
  if (node_.get_endpoint().get_now() - group.start_time <= SlowMapStore::kMinElapsed) return;
  const SlowMap map = describe_slow_map(group, caller);
  if (map.trace.depth == 0) return slow_maps_.report_map(map);
  const auto [entry, is_new] =
      nested_maps_.try_emplace({map.user, map.job, map.trace.procedure, map.trace.depth}, map);
  if (!is_new) entry->second.trace.add_map(map.trace);
  if (group.failed_index) entry->second.state = map.state;
  schedule_report();
}

void TraceComponent::record_job_map(const OwnerId& caller, const MapTrace& map) {
  const NodeId runner = caller.get_job_task().node;
  if (runner == node_.get_id()) return add_to_job(caller.job, {{map}});
  if (runner == kNoNode || node_.get_endpoint().is_unreachable(runner)) return;
  if (unsent_job_traces_.empty())
    node_.get_endpoint().start_timer(kJobTraceInterval, [this] { send_job_traces(); });
  const auto [entry, is_new] = unsent_job_traces_.try_emplace({runner, caller.job});
  if (!is_new) return entry->second.add_map(map);
  node_.get_requests().send_request(runner, AddJobTraceRequest{caller.job, {{map}}});
}

void TraceComponent::send_job_traces() {
  std::erase_if(unsent_job_traces_, [](const auto& entry) { return entry.second.maps.empty(); });
  for (auto& [key, trace] : unsent_job_traces_) {
    node_.get_requests().send_request(key.first,
                                      AddJobTraceRequest{key.second, std::exchange(trace, {})});
  }
  if (!unsent_job_traces_.empty())
    node_.get_endpoint().start_timer(kJobTraceInterval, [this] { send_job_traces(); });
}

void TraceComponent::add_running_maps(const std::string& name, TaskTrace& trace) const {
  for (const auto& [key, map] : running_maps_) {
    const OwnerId& caller = map.caller->get_id();
    if (caller.job == name && !map.group->is_done) trace.add_map(summarize_map(*map.group, caller));
  }
}

void TraceComponent::schedule_report() {
  if (!std::exchange(is_report_scheduled_, true))
    node_.get_endpoint().start_timer(kReportInterval, [this] { report_slow_maps(); });
}

void TraceComponent::report_slow_maps() {
  // Bounds one hold of the node's lock. Any other map is reported when it ends.
  constexpr size_t kMaxRunningReportCount = 256;
  is_report_scheduled_ = false;
  for (const auto& [key, map] : std::exchange(nested_maps_, {})) slow_maps_.report_map(map);
  size_t report_count = 0;
  for (const auto& [key, map] : running_maps_) {
    if (node_.get_endpoint().get_now() - map.group->start_time <= SlowMapStore::kMinElapsed)
      continue;
    slow_maps_.report_map(describe_slow_map(*map.group, map.caller->get_id()));
    if (++report_count == kMaxRunningReportCount) break;
  }
  if (!running_maps_.empty()) schedule_report();
}

}  // namespace alate
