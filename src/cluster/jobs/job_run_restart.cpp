// The part of JobRun that starts a job again instead of failing it for a temporary outage.
#include <algorithm>

#include "cluster/jobs/job_run.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// While servers are down, the delays before these runs add up to about kAbandonmentTimeout.
constexpr uint64_t kMaxRunCount = 10;
constexpr Duration kMaxRestartDelay = 1min;
/// Of those, the runs that fail while no server is known to be down. The outage may have ended.
constexpr uint64_t kMaxRunCountWithoutOutage = 3;
/// The delay between those after an outage, because servers reconnect to each other in turn.
constexpr Duration kRecoveryDelay = 4s;
constexpr Duration kStallCheckInterval = 1s;
/// A job has stalled if every check for this long, and one more, finds it idle.
constexpr Duration kMinStallDuration = 2s;
/// The same while a silent server may return.
constexpr Duration kStallDurationInOutage = 15s;
/// The same for an idempotent job after an effect, which may be waiting for an outside process.
/// It applies only while a node that had one of its processes is unreachable.
constexpr Duration kStallDurationAfterEffect = 20s;

/// The processes on a server that is only paused or cut off continue when it returns.
bool may_server_return(const JobServices& services) {
  const auto is_absent = [&](NodeId server) {
    return services.membership.is_down(server) && !services.endpoint.has_exited(server);
  };
  return std::ranges::any_of(services.membership.list_failed_servers(), is_absent, &Member::id) ||
         std::ranges::any_of(services.membership.get_servers(), is_absent, &Member::id);
}

}  // namespace

bool JobRun::has_down_server() const {
  // After a restart of every machine, only the catalog knows of those that have not started yet.
  StoreTable& stores = services_.files.get_store_table();
  stores.update_states();
  const auto is_absent = [this](const auto& entry) {
    return (entry.second.state == StoreState::kUnreachable ||
            entry.second.state == StoreState::kLost) &&
           !services_.server_registry.is_store_replaced(entry.first);
  };
  const std::vector<Member> failed_servers = services_.membership.list_failed_servers();
  const size_t permanent_count =
      std::ranges::count(services_.membership.get_servers(), false, &Member::is_ephemeral);
  return std::ranges::any_of(stores.get_stores(), is_absent) ||
         std::ranges::count(failed_servers, MemberState::kDown, &Member::state) > 0 ||
         services_.servers.count_permanent_servers() < permanent_count;
}

bool JobRun::is_node_down(const std::string& node_name) const {
  const Member* node = services_.membership.find_member(node_name);
  return node == nullptr || services_.membership.is_down(node->id);
}

bool JobRun::should_await_node(const std::string& node_name) const {
  // Another run can place its workers elsewhere, and can never use a cell whose home has stopped.
  if (group_->has_lost_joined_node || has_thunk_objects_ ||
      services_.membership.get_self().store_id == 0)
    return false;
  if (const Member* node = services_.membership.find_member(node_name)) return !node->is_client;
  // After a restart of every machine, gossip lacks the servers that have not started yet.
  return record_.run_number > record_.retry_count + 1;
}

bool JobRun::try_restart_job(const RaisedValue& raised) {
  if (!raised.is_node_down || needs_claim_) return false;
  const bool names_failed_node = !raised.is_dataset_error && !raised.node_name.empty() &&
                                 is_node_down(raised.node_name) &&
                                 services_.servers.reaches_majority();
  if (names_failed_node && raised.is_lost_job_error) return false;
  const bool is_in_outage =
      names_failed_node
          ? should_await_node(raised.node_name)
          : has_down_server() || !services_.files.get_store_table().has_read_catalog();
  const bool names_nonexistent_node = names_failed_node && !is_in_outage && !has_lost_process_ &&
                                      !group_->has_lost_joined_node && record_.run_number == 1 &&
                                      services_.membership.find_member(raised.node_name) == nullptr;
  if (names_nonexistent_node) return false;
  const uint64_t try_count = record_.retry_count + 1;
  const bool may_retry =
      try_count < kMaxRunCount &&
      (is_in_outage || try_count - record_.outage_retry_count < kMaxRunCountWithoutOutage);
  // So a checkpoint never fails a job that a run from the beginning would have finished.
  if (has_resumed_ && (!may_retry || names_failed_node) &&
      is_enabled(Safeguard::kCheckpointFallback)) {
    restart_from_beginning();
    return true;
  }
  if (!may_retry) return false;

  // The main process may have chosen that node or worker before its checkpoint.
  discards_checkpoint_ = names_failed_node || has_lost_process_;
  retry_kind_ = is_in_outage ? RetryKind::kInOutage : RetryKind::kWithoutOutage;
  set_phase(Phase::kAwaitingRestart);
  stop_thunk();
  Endpoint& endpoint = services_.endpoint;
  if (is_in_outage) {
    const Duration delay = std::min<Duration>(1s * (1 << try_count), kMaxRestartDelay);
    wait_for_servers(endpoint.get_now() + delay, names_failed_node ? raised.node_name : "");
  } else {
    endpoint.start_timer(record_.outage_retry_count > 0 ? kRecoveryDelay : Duration(kRetryDelay),
                         bind_to_phase([this] { hand_over_job(); }));
  }
  return true;
}

void JobRun::handle_process_loss(NodeId node) {
  if (phase_ != Phase::kRunning) return;
  lost_nodes_.insert(node);
  if (!std::exchange(has_lost_process_, true)) schedule_stall_check(services_.endpoint.get_now());
}

void JobRun::schedule_stall_check(Instant last_active_time) {
  const auto is_overdue = [=, this] {
    const Duration idle_time = services_.endpoint.get_now() - last_active_time;
    const auto is_lost = [this](NodeId node) {
      return node == kNoNode || services_.endpoint.is_unreachable(node);
    };
    if (group_->tasks[0].is_claimed)
      return idle_time >= kStallDurationAfterEffect && std::ranges::any_of(lost_nodes_, is_lost);
    return idle_time >= (may_server_return(services_) ? kStallDurationInOutage : kMinStallDuration);
  };
  const auto handle_result = bind_to_phase([=, this, was_overdue = is_overdue()](bool is_idle) {
    if (needs_claim_ || (group_->tasks[0].is_claimed && !record_.is_idempotent)) return;
    if (is_idle && was_overdue && is_overdue()) return restart_from_beginning();
    schedule_stall_check(is_idle ? last_active_time : services_.endpoint.get_now());
  });
  services_.endpoint.start_timer(kStallCheckInterval, bind_to_phase([this, handle_result] {
                                   services_.host.check_job_idleness(record_.name, handle_result);
                                 }));
}

void JobRun::wait_for_servers(Instant deadline, const std::string& node_name) {
  const auto check_servers = [=, this] {
    const bool is_down = node_name.empty() ? has_down_server() : is_node_down(node_name);
    if (is_down && services_.endpoint.get_now() < deadline)
      return wait_for_servers(deadline, node_name);
    hand_over_job();
  };
  services_.endpoint.start_timer(kRetryDelay, bind_to_phase(check_servers));
}

}  // namespace alate
