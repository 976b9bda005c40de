#include "node/components/admin_component.h"

#include "base/completion_barrier.h"
#include "node/components/fence_component.h"
#include "node/components/job_component.h"
#include "node/components/signal_conversion.h"
#include "node/components/task_component.h"
#include "process/messaging/watch_quota.h"
#include "process/runtime.h"
#include "process/scheduler.h"

namespace alate {
namespace {

bool matches_run(const Fence& fence, const JobRun& run) {
  return (fence.kind == Fence::Kind::kJob ? run.get_name() : run.get_status().user) == fence.name;
}

}  // namespace

AdminComponent::AdminComponent(Node& node)
    : node_(node),
      tracker_(node.get_endpoint(), node.get_membership(), *this),
      error_reporter_(node) {
  node.get_requests().register_method<KillRequest>(
      std::bind_front(&AdminComponent::handle_kill_request, this));
  node.get_scheduler().set_error_logger(
      std::bind_front(&ErrorReporter::report_error, &error_reporter_));
  node.get_component<JobComponent>().get_protocol().get_runner().set_run_listener(
      std::bind_front(&AdminComponent::prepare_new_run, this));
}

void AdminComponent::handle_kill_request(const KillRequest& request,
                                         Responder<KillRequest> respond) {
  const KillRound round = request.round;
  const Fence::Kind kind = request.is_job ? Fence::Kind::kJob : Fence::Kind::kUser;
  const std::string& name = request.name;
  const NodeId issuer = respond.get_requester();
  if (name.empty()) throw DecodeError("a kill request names neither a user nor a job");

  Endpoint& endpoint = node_.get_endpoint();
  const Fence fence{kind, {}, name};
  register_kill_round(issuer, round, fence);
  const auto matches = [&](const OwnerId& owner) {
    return (kind == Fence::Kind::kJob ? owner.job : owner.user) == name;
  };
  get_job_protocol().get_runner().visit_runs([&](JobRun& run) {
    if (!matches_run(fence, run)) return;
    run.prepare_cancellation();
    if (round != KillRound::kCancelJobs) run.cancel_job();
  });
  size_t process_count = 0;
  if (round == KillRound::kCancelJobs) {
    for (const OwnerPtr& owner : get_runtime().owners.list_owners())
      process_count += matches(owner->get_id()) ? owner->get_process_count() : 0;
    return respond(process_count);
  }
  process_count = get_scheduler().kill_owners(matches);
  get_task_component().get_dispatcher().cancel_groups([&](ByteView context) {
    ByteReader context_reader(context);
    return matches(read_owner_id(context_reader));
  });
  // An interrupted command continues while it exits, so a round may follow its exit notice.
  if (round == KillRound::kRelease || get_runtime().owners.is_killed_client(issuer))
    end_kill_command(issuer);

  std::vector<NodeId> peers = endpoint.list_peers_with_retained_frames();
  std::erase_if(peers, [&](NodeId peer) {
    const Member* member = node_.get_membership().find_member(peer);
    return member == nullptr || member->is_client || node_.get_membership().is_down(peer);
  });
  const auto arrive = make_completion_barrier(peers.size(), [=] { respond(process_count); });
  for (const NodeId peer : peers) endpoint.call_when_acknowledged(peer, [=](bool) { arrive(); });
}

void AdminComponent::register_kill_round(NodeId issuer, KillRound round, const Fence& fence) {
  KillCommand& command = kill_commands_.try_emplace(issuer, KillCommand{fence}).first->second;
  if (command.is_fence_active) return;
  Endpoint& endpoint = node_.get_endpoint();
  endpoint.cancel_timer(command.expiry_timer);
  command.expiry_timer =
      endpoint.start_timer(kMaxKillDuration, [=, this] { end_kill_command(issuer); });
  command.is_fence_active = round == KillRound::kFence;
  if (command.is_fence_active) get_runtime().owners.add_fence(command.fence);
  if (round == KillRound::kCancelJobs) check_issuer(issuer);
}

void AdminComponent::check_issuer(NodeId issuer) {
  constexpr std::chrono::milliseconds kCheckInterval{250};
  const auto command = kill_commands_.find(issuer);
  if (command == kill_commands_.end() || command->second.is_fence_active) return;
  if (node_.get_endpoint().is_unreachable(issuer)) return end_kill_command(issuer);
  node_.get_endpoint().start_timer(kCheckInterval, [=, this] { check_issuer(issuer); });
}

void AdminComponent::prepare_new_run(JobRun& run) const {
  for (const auto& [issuer, command] : kill_commands_) {
    if (matches_run(command.fence, run)) run.prepare_cancellation();
  }
}

void AdminComponent::end_kill_command(NodeId issuer) {
  const auto command = kill_commands_.extract(issuer);
  if (command.empty()) return;
  node_.get_endpoint().cancel_timer(command.mapped().expiry_timer);
  const Fence& fence = command.mapped().fence;
  get_job_protocol().get_runner().visit_runs([&](JobRun& run) {
    if (matches_run(fence, run)) run.cancel_job();
  });
  if (command.mapped().is_fence_active) get_runtime().owners.remove_fence(fence);
}

void AdminComponent::kill_scope(uint64_t scope) {
  const NodeLock lock;
  get_fence_service().issue_fence(
      {Fence::Kind::kEvaluation, {node_.get_endpoint().get_node_id(), scope}});
}

void AdminComponent::kill_own_processes() {
  const NodeLock lock;
  tracker_.end_own_processes();
}

std::set<NodeId> AdminComponent::list_hosted_clients() {
  std::set<NodeId> clients = get_runtime().owners.list_hosted_clients();
  for (const auto& [issuer, command] : kill_commands_) clients.insert(issuer);
  return clients;
}

void AdminComponent::kill_client(NodeId client) {
  end_kill_command(client);
  get_scheduler().kill_client(client);
}

void AdminComponent::kill_abandoned_processes(NodeId client) {
  get_scheduler().kill_owners([&](const OwnerId& owner) { return owner.client == client; });
  remove_client_monitors(get_runtime(), client);
}

/// Any process may expect a message from one that was killed. An idle main process is in scope 0.
void AdminComponent::handle_abandonment(NodeId server) {
  for (const OwnerPtr& owner : get_runtime().owners.list_owners()) {
    if (owner->get_id().client != node_.get_id() || owner->get_id().scope == 0) continue;
    owner->visit_pids(
        [&](Value pid) { get_scheduler().report_loss(pid, pid, intern_node_name(server)); });
  }
}

}  // namespace alate
