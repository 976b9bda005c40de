#include "node/components/job_stall_detector.h"

#include <algorithm>
#include <set>

#include "cluster/membership/frame_barrier.h"
#include "node/components/signal_component.h"
#include "node/components/task_component.h"
#include "process/runtime.h"
#include "value/identity.h"

namespace alate {
namespace {

using Role = JobWait::Role;
using WaitsReply = DescribeJobWaitsRequest::Reply;

/// Needs the process lock.
bool is_waiting_without_timeout(const Process& process) {
  const ProcessFlags& flags = process.flags;
  if (flags.is_claimed || flags.is_ready || flags.wakes_on_timer ||
      flags.migration_phase != MigrationPhase::kNone)
    return false;
  const Request* request = process.request.get();
  if (request == nullptr) return flags.wakes_on_message;
  return !request->deadline && !request->answer &&
         (request->awaits_tasks || request->target.is_pid());
}

/// Needs the process lock. Returns false if `process` may continue without the help of another.
bool describe_process(Process& process, std::vector<JobWait>& waits) {
  if (!is_waiting_without_timeout(process)) return false;
  if (process.request && !process.request->awaits_tasks)
    waits.push_back({Role::kAwaitedRequest, get_global_id(process.request->ref)});
  bool is_idle = process.flags.was_found_idle;
  process.flags.was_found_idle = true;
  if (process.has_exit_callback()) waits.push_back({Role::kIdleTask, process.owner->get_id().task});
  if (!process.watches.is_empty())
    waits.push_back({Role::kIdleProcess, get_global_id(process.get_pid())});
  process.watches.visit_watches([&](Value key, const Watch& watch) {
    if (watch.kind == Watch::Kind::kNodeMonitor) {
      is_idle = false;
    } else if (watch.kind == Watch::Kind::kWatcher) {
      waits.push_back({Role::kIdleRequest, get_global_id(key)});
    } else {
      waits.push_back({Role::kWatchedProcess, get_global_id(watch.peer)});
    }
  });
  return is_idle;
}

WaitsReply describe_local_waits(ByteView job) {
  Runtime& runtime = get_runtime();
  std::vector<JobWait> waits;
  bool is_idle = !get_task_component().get_job_presence().has_recent_arrival(job);
  SignalService& signals = get_node().get_component<SignalComponent>().get_signal_service();
  const std::set<GlobalId> targets = signals.get_retained_signals().list_unsettled_targets();
  for (const OwnerPtr& owner : runtime.owners.list_owners()) {
    if (owner->get_id().job != job) continue;
    is_idle &= !owner->has_any_remote_process(targets);
    owner->visit_pids([&](Value pid) {
      const LockedProcess process = runtime.processes.find_process(pid);
      is_idle &= process && describe_process(*process, waits);
    });
  }
  if (!is_idle) return {};
  const auto is_of_job = [job](ByteView context) {
    ByteReader reader(context);
    return read_owner_id(reader).job == job;
  };
  for (const GlobalId task : get_task_component().get_dispatcher().list_unfinished_tasks(is_of_job))
    waits.push_back({Role::kAwaitedTask, task});
  return waits;
}

bool is_job_idle(const std::vector<WaitsReply>& replies) {
  using enum Role;
  std::map<Role, std::set<GlobalId>> ids;
  for (const WaitsReply& reply : replies) {
    if (!reply) return false;
    for (const auto& [role, id] : *reply) ids[role].insert(id);
  }
  return std::ranges::includes(ids[kIdleTask], ids[kAwaitedTask]) &&
         std::ranges::includes(ids[kIdleRequest], ids[kAwaitedRequest]) &&
         std::ranges::includes(ids[kIdleProcess], ids[kWatchedProcess]);
}

}  // namespace

JobStallDetector::JobStallDetector(Node& node) : node_(node) {
  node.get_requests().register_method<DescribeJobWaitsRequest>(
      std::bind_front(&JobStallDetector::handle_request, this));
}

void JobStallDetector::check_idleness(const std::string& job, std::function<void(bool)> on_done) {
  const auto replies = std::make_shared<std::vector<WaitsReply>>(1, describe_local_waits(job));
  std::set<NodeId> peers = get_task_component().get_dispatcher().list_occupied_nodes();
  const Membership& membership = node_.get_membership();
  for (const Member* server : membership.get_servers()) {
    if (server->id != node_.get_id() && !membership.is_down(server->id)) peers.insert(server->id);
  }
  if (!replies->front() || peers.empty()) return on_done(is_job_idle(*replies));
  const auto add_reply = [replies, peer_count = peers.size(),
                          on_done = std::move(on_done)](const std::optional<WaitsReply>& reply) {
    replies->emplace_back(reply.value_or(std::nullopt));
    if (replies->size() > peer_count) on_done(is_job_idle(*replies));
  };
  for (const NodeId peer : peers)
    node_.get_requests().send_request(peer, DescribeJobWaitsRequest{job}, add_reply);
}

void JobStallDetector::handle_request(DescribeJobWaitsRequest request,
                                      Responder<DescribeJobWaitsRequest> respond) {
  call_when_frames_are_applied(
      node_.get_endpoint(), node_.get_membership(),
      [respond, job = std::string(request.job)] { respond(describe_local_waits(job)); });
}

}  // namespace alate
