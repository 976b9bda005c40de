#include "node/components/startup_component.h"

#include "base/log.h"
#include "base/payload.h"
#include "cluster/membership/membership.h"
#include "cluster/wire_format.h"
#include "node/components/group_component.h"
#include "node/components/name_component.h"
#include "process/runtime.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr std::string_view kDescribeMethod = "startup.describe";
constexpr std::string_view kStopMethod = "startup.stop";
/// Like kStopMethod, after the new run has started.
constexpr std::string_view kLateStopMethod = "startup.late_stop";
/// The request is the node field of a scope, and a DrainReport.
constexpr std::string_view kDrainReportMethod = "startup.report_drain";
constexpr std::chrono::milliseconds kExitPollInterval{10};
constexpr std::chrono::milliseconds kReturnPollInterval{100};

// The fields of a scope.
constexpr uint64_t kNodeMask = 0xffff'ffff'0000'0000;
constexpr uint64_t kTextMask = 0xffff'fffc;
constexpr uint64_t kMovedFlag = 2;
constexpr uint64_t kIncompleteFlag = 1;

/// What a server has of an earlier run. The greatest value of any server decides.
enum class RunState : uint8_t { kAbsent, kAdoptable, kObsolete };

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
  node.get_requests().register_method(
      Bytes(kDescribeMethod), std::bind_front(&StartupComponent::describe_moved_processes, this));
  node.get_requests().register_method(
      Bytes(kStopMethod), [this](ReplyAddress address, ByteView request) {
        stop_earlier_runs(address, ByteReader(request).read_fixed<uint64_t>(),
                          node_.get_endpoint().get_epoch(address.node));
      });
  node.get_requests().register_method(
      Bytes(kLateStopMethod), [this](ReplyAddress address, ByteView request) {
        stop_earlier_runs(address, ByteReader(request).read_fixed<uint64_t>(), std::nullopt);
      });
  node.get_requests().register_method(
      Bytes(kDrainReportMethod), [this](ReplyAddress address, ByteView request) {
        ByteReader reader(request);
        const auto node_hash = reader.read_fixed<uint64_t>();
        reports_by_node_hash_[node_hash] = read_drain_report(reader);
        node_.get_requests().send_reply(address, {});
      });
}

StartupComponent::DrainReport StartupComponent::read_drain_report(ByteReader& reader) {
  return {reader.read_fixed<int64_t>(), reader.read_byte() != 0};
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
  RunState state = RunState::kAbsent;
  std::map<std::string, GlobalId> pids_by_name;
  std::set<NodeId> silent_servers;
  DrainReport latest_report;
  for (const Bytes& reply : query_servers(kDescribeMethod, scope, *hosts, silent_servers)) {
    ByteReader reader(reply);
    state = std::max(state, read_enum(reader, RunState::kObsolete));
    latest_report =
        std::ranges::max(latest_report, read_drain_report(reader), {}, &DrainReport::wall_time);
    while (!reader.is_at_end()) {
      const std::string name(reader.read_bytes());
      pids_by_name[name] = reader.read_fixed<GlobalId>();
    }
  }
  const auto has_silent_host = [&] {
    return std::ranges::any_of(*hosts, [&](NodeId host) { return silent_servers.contains(host); });
  };
  if (has_silent_host()) return std::nullopt;
  if (state == RunState::kAdoptable && latest_report.has_processes) state = RunState::kObsolete;
  if (state == RunState::kObsolete) {
    query_servers(kStopMethod, scope, *hosts, silent_servers);
    if (has_silent_host()) return std::nullopt;
    log_info("load_replaced");
  }
  if (state != RunState::kAdoptable) {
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
    node_.get_requests().send_request(
        id, kDrainReportMethod, encode_fields(node_hash_, own_report_.wall_time, has_processes),
        [this, id](std::optional<ByteView> reply) {
          --pending_report_count_;
          if (!reply) informed_servers_.erase(id);
        });
  }
  if (pending_report_count_ > 0)
    remaining.emplace_back("an unconfirmed report on the --load program");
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

std::vector<Bytes> StartupComponent::query_servers(std::string_view method, uint64_t scope,
                                                   std::set<NodeId> hosts,
                                                   std::set<NodeId>& silent_servers) {
  std::vector<Bytes> replies;
  size_t pending_count = 0;
  const auto handle_reply = [&](NodeId server, std::optional<ByteView> reply) {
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
      node_.get_requests().send_request(host, method, encode_fields(scope),
                                        std::bind_front(handle_reply, host));
    }
  }
  wait_until([&] { return pending_count == 0; }, Duration::max());
  return replies;
}

void StartupComponent::request_late_stop(NodeId server, uint64_t scope) {
  const Membership& membership = node_.get_membership();
  const Member* const member = membership.find_member(server);
  if (member == nullptr || member->state >= MemberState::kLeaving) return;
  const auto retry_unless_answered = [=, this](std::optional<ByteView> reply) {
    if (reply) return;
    node_.get_endpoint().start_timer(kReturnPollInterval,
                                     [=, this] { request_late_stop(server, scope); });
  };
  if (membership.is_down(server)) return retry_unless_answered(std::nullopt);
  node_.get_requests().send_request(server, kLateStopMethod, encode_fields(scope),
                                    retry_unless_answered);
}

/// Replies with a RunState, a DrainReport, and then each name of a moved process with its pid.
void StartupComponent::describe_moved_processes(ReplyAddress address, ByteView request) {
  const auto scope = ByteReader(request).read_fixed<uint64_t>();
  Runtime& runtime = get_runtime();
  RunState state = RunState::kAbsent;
  for (const OwnerPtr& owner : runtime.owners.list_owners()) {
    const OwnerId& id = owner->get_id();
    if (owner->get_process_count() == 0 || !(is_moved_from(scope, id) || is_outdated(scope, id)))
      continue;
    const bool is_adoptable = id.scope == (scope | kMovedFlag);
    state = std::max(state, is_adoptable ? RunState::kAdoptable : RunState::kObsolete);
  }
  const DrainReport report = reports_by_node_hash_[scope & kNodeMask];
  Bytes reply = encode_fields(state, report.wall_time, report.has_processes);
  ByteWriter writer(reply);
  for (const auto& [name, pid] : runtime.names.list_entries()) {
    const LockedProcess process = runtime.processes.find_process(pid);
    if (!process || !is_moved_from(scope, process->owner->get_id())) continue;
    writer.write_bytes(name);
    writer.write_fixed(get_global_id(pid));
  }
  node_.get_requests().send_reply(address, reply);
}

void StartupComponent::stop_earlier_runs(ReplyAddress address, uint64_t scope,
                                         std::optional<uint64_t> request_epoch) {
  Endpoint& endpoint = node_.get_endpoint();
  // The processes that the new run spawns here have `scope` too.
  const bool is_requester_waiting = request_epoch == endpoint.get_epoch(address.node);
  const auto is_earlier_run = [=](const OwnerId& owner) {
    return is_requester_waiting ? is_from_same_node(scope, owner)
                                : is_moved_from(scope, owner) || is_outdated(scope, owner);
  };
  if (node_.get_scheduler().kill_owners(is_earlier_run) > 0) {
    endpoint.start_timer(kExitPollInterval,
                         [=, this] { stop_earlier_runs(address, scope, request_epoch); });
    return;
  }
  node_.get_requests().send_reply(address, {});
}

}  // namespace alate
