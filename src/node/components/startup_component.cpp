#include "node/components/startup_component.h"

#include "base/log.h"
#include "base/payload.h"
#include "cluster/membership/membership.h"
#include "node/components/group_component.h"
#include "node/components/name_component.h"
#include "process/runtime.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kExitPollInterval{10};
constexpr std::chrono::milliseconds kReturnPollInterval{100};

// The fields of a scope.
constexpr uint64_t kNodeMask = 0xffff'ffff'0000'0000;
constexpr uint64_t kTextMask = 0xffff'fffc;
constexpr uint64_t kMovedFlag = 2;
constexpr uint64_t kIncompleteFlag = 1;

uint64_t compute_hash(ByteView text) { return ContentHashHasher()(compute_content_hash(text)); }

/// Whether a drain has moved the processes of `owner` from the node of `scope`.
bool is_moved_from(uint64_t scope, const OwnerId& owner) {
  return is_startup_owner(owner) &&
         (owner.scope & (kNodeMask | kMovedFlag)) == ((scope & kNodeMask) | kMovedFlag);
}

/// No datum has this written form, so no program can join the group.
std::string make_moved_group_name(uint64_t scope) {
  return "#<moved " + std::to_string(scope & kNodeMask) + ">";
}

bool is_unmoved_from(uint64_t node_hash, const OwnerId& owner) {
  return is_startup_owner(owner) && (owner.scope & (kNodeMask | kMovedFlag)) == node_hash;
}

bool is_from_same_node(uint64_t scope, const OwnerId& owner) {
  return is_startup_owner(owner) && (owner.scope & kNodeMask) == (scope & kNodeMask);
}

/// Whether `owner` belongs to a program of the node of `scope` that had another text.
bool is_outdated(uint64_t scope, const OwnerId& owner) {
  return is_from_same_node(scope, owner) && (owner.scope & kTextMask) != (scope & kTextMask);
}

}  // namespace

bool is_startup_owner(const OwnerId& owner) {
  return owner.client == kNoNode && owner.job.empty() && owner.scope != 0;
}

StartupComponent::StartupComponent(Node& node)
    : node_(node), node_hash_(compute_hash(node.get_name()) & kNodeMask) {
  RequestService& requests = node.get_requests();
  requests.register_method<DescribeEarlierRunRequest>(
      [this](auto request, auto respond) { respond(describe_moved_processes(request.scope)); });
  requests.register_method<StopEarlierRunsRequest>([this](auto request, auto respond) {
    std::optional<uint64_t> epoch;
    if (!request.has_new_run_started)
      epoch = node_.get_endpoint().get_epoch(respond.get_requester());
    stop_earlier_runs(respond, request.scope, epoch);
  });
  requests.register_method<ReportStartupDrainRequest>([this](auto request, auto respond) {
    reports_by_node_hash_[request.node_hash] = request.report;
    respond();
  });
}

std::optional<std::set<NodeId>> StartupComponent::take_hosts() {
  const NodeLock lock;
  if (hosts_ || std::exchange(is_lookup_pending_, true)) return std::exchange(hosts_, std::nullopt);
  const auto handle_result = [this](const LookupResult& result, const std::vector<NodeId>& hosts) {
    if (const auto* failure = std::get_if<Failure>(&result)) {
      if (std::exchange(lookup_error_, failure->message) != failure->message)
        log_warning("load_waiting", {{"reason", failure->message}});
    } else {
      hosts_.emplace(hosts.begin(), hosts.end());
      std::erase_if(*hosts_, [this](NodeId host) { return node_.get_endpoint().has_exited(host); });
    }
    node_.get_endpoint().start_timer(kReturnPollInterval, [this] { is_lookup_pending_ = false; });
  };
  node_.get_component<GroupComponent>().get_groups().list_members(
      compute_group_id(make_moved_group_name(node_hash_)), LookupScope::kAll, handle_result);
  return std::nullopt;
}

std::optional<StartupComponent::ProgramStart> StartupComponent::try_prepare_program(ByteView text) {
  const std::optional<std::set<NodeId>> hosts = take_hosts();
  if (!hosts) return std::nullopt;
  const uint64_t scope = node_hash_ | (compute_hash(text) & kTextMask);
  EarlierRunState state = EarlierRunState::kAbsent;
  std::map<std::string, GlobalId> pids_by_name;
  std::set<NodeId> silent_servers;
  StartupDrainReport latest_report;
  for (const auto& reply :
       query_servers(DescribeEarlierRunRequest{scope}, *hosts, silent_servers)) {
    state = std::max(state, reply.state);
    latest_report =
        std::ranges::max(latest_report, reply.report, {}, &StartupDrainReport::wall_time);
    for (const auto& [name, pid] : reply.names) pids_by_name[name] = pid;
  }
  const auto has_silent_host = [&] {
    return std::ranges::any_of(*hosts, [&](NodeId host) { return silent_servers.contains(host); });
  };
  if (has_silent_host()) return std::nullopt;
  if (state == EarlierRunState::kAdoptable && latest_report.has_processes)
    state = EarlierRunState::kObsolete;
  if (state == EarlierRunState::kObsolete) {
    query_servers(StopEarlierRunsRequest{scope}, *hosts, silent_servers);
    if (has_silent_host()) return std::nullopt;
    log_info("load_replaced");
  }
  if (state != EarlierRunState::kAdoptable) {
    for (const NodeLock lock; const NodeId server : silent_servers)
      request_late_stop(server, scope);
    return ProgramStart{scope};
  }
  size_t pending_count = pids_by_name.size();
  for (const auto& [name, pid] : pids_by_name) {
    const NodeLock lock;
    node_.get_component<NameComponent>().register_remote_name(name, pid, [&] { --pending_count; });
  }
  wait_until([&] { return pending_count == 0; }, Duration::max());
  log_info("load_adopted");
  return ProgramStart();
}

void StartupComponent::continue_drain(std::vector<std::string>& remaining) {
  const bool has_processes =
      std::ranges::any_of(get_runtime().owners.list_owners(), [this](const OwnerPtr& owner) {
        return is_from_same_node(node_hash_, owner->get_id()) && !owner->get_id().is_task() &&
               owner->get_process_count() > 0;
      });
  if (has_processes != own_report_.has_processes) {
    const int64_t now = std::chrono::system_clock::now().time_since_epoch().count();
    own_report_ = {std::max(now, own_report_.wall_time + 1), has_processes};
    informed_servers_.clear();
  }
  if (own_report_.wall_time == 0) return;
  const Membership& membership = node_.get_membership();
  for (const Member* server : membership.get_servers()) {
    const NodeId id = server->id;
    if (id == node_.get_id() || membership.is_down(id) || !informed_servers_.insert(id).second)
      continue;
    ++pending_report_count_;
    node_.get_requests().send_request(id, ReportStartupDrainRequest{node_hash_, own_report_},
                                      [this, id](std::optional<EmptyReply> reply) {
                                        --pending_report_count_;
                                        if (!reply) informed_servers_.erase(id);
                                      });
  }
  if (pending_report_count_ > 0)
    remaining.emplace_back("an unconfirmed report on the --load program");
}

void StartupComponent::kill_program() const {
  node_.get_scheduler().kill_owners(std::bind_front(is_unmoved_from, node_hash_));
}

void StartupComponent::mark_eviction(OwnerId& owner) const {
  if (is_unmoved_from(node_hash_, owner))
    owner.scope |=
        has_program_ended_ && !has_uncompared_source_ ? kMovedFlag : kMovedFlag | kIncompleteFlag;
}

void StartupComponent::mark_name_conflict(OwnerId& owner) {
  if (is_startup_owner(owner)) owner.scope |= kIncompleteFlag;
}

void StartupComponent::add_moved_process_group(const OwnerId& owner,
                                               std::vector<std::string>& group_names) {
  if (is_moved_from(owner.scope, owner)) group_names.push_back(make_moved_group_name(owner.scope));
}

template <TypedRequest Request>
std::vector<typename Request::Reply> StartupComponent::query_servers(
    const Request& request, std::set<NodeId> hosts, std::set<NodeId>& silent_servers) {
  std::vector<typename Request::Reply> replies;
  size_t pending_count = 0;
  const auto handle_reply = [&](NodeId server, const auto& reply) {
    if (reply) {
      replies.emplace_back(*reply);
    } else {
      silent_servers.insert(server);
    }
    --pending_count;
  };
  {
    const NodeLock lock;
    const Membership& membership = node_.get_membership();
    for (const Member* server : membership.get_servers()) hosts.insert(server->id);
    for (const Member& server : membership.list_failed_servers()) {
      if (!hosts.contains(server.id)) silent_servers.insert(server.id);
    }
    pending_count = hosts.size();
    for (const NodeId host : hosts) {
      node_.get_requests().send_request(host, request, std::bind_front(handle_reply, host));
    }
  }
  wait_until([&] { return pending_count == 0; }, Duration::max());
  return replies;
}

void StartupComponent::request_late_stop(NodeId server, uint64_t scope) {
  const Membership& membership = node_.get_membership();
  const Member* const member = membership.find_member(server);
  if (member == nullptr || member->state >= MemberState::kLeaving) return;
  const auto retry_unless_answered = [=, this](std::optional<EmptyReply> reply) {
    if (reply) return;
    node_.get_endpoint().start_timer(kReturnPollInterval,
                                     [=, this] { request_late_stop(server, scope); });
  };
  if (membership.is_down(server)) return retry_unless_answered(std::nullopt);
  node_.get_requests().send_request(
      server, StopEarlierRunsRequest{.scope = scope, .has_new_run_started = true},
      retry_unless_answered);
}

DescribeEarlierRunRequest::Reply StartupComponent::describe_moved_processes(uint64_t scope) {
  Runtime& runtime = get_runtime();
  EarlierRunState state = EarlierRunState::kAbsent;
  for (const OwnerPtr& owner : runtime.owners.list_owners()) {
    const OwnerId& id = owner->get_id();
    if (owner->get_process_count() == 0 || !(is_moved_from(scope, id) || is_outdated(scope, id)))
      continue;
    const bool is_adoptable = id.scope == (scope | kMovedFlag);
    state =
        std::max(state, is_adoptable ? EarlierRunState::kAdoptable : EarlierRunState::kObsolete);
  }
  DescribeEarlierRunRequest::Reply reply{state, reports_by_node_hash_[scope & kNodeMask]};
  for (const auto& [name, pid] : runtime.names.list_entries()) {
    const LockedProcess process = runtime.processes.find_process(pid);
    if (process && is_moved_from(scope, process->owner->get_id()))
      reply.names.push_back({name, get_global_id(pid)});
  }
  return reply;
}

void StartupComponent::stop_earlier_runs(Responder<StopEarlierRunsRequest> respond, uint64_t scope,
                                         std::optional<uint64_t> request_epoch) {
  Endpoint& endpoint = node_.get_endpoint();
  // The processes that the new run spawns here have `scope` too.
  const bool is_requester_waiting = request_epoch == endpoint.get_epoch(respond.get_requester());
  const auto is_earlier_run = [=](const OwnerId& owner) {
    return is_requester_waiting ? is_from_same_node(scope, owner)
                                : is_moved_from(scope, owner) || is_outdated(scope, owner);
  };
  if (node_.get_scheduler().kill_owners(is_earlier_run) > 0) {
    endpoint.start_timer(kExitPollInterval,
                         [=, this] { stop_earlier_runs(respond, scope, request_epoch); });
    return;
  }
  respond();
}

}  // namespace alate
