// The part of JobRun that starts a job again instead of failing it for a temporary outage.
#include <algorithm>

#include "cluster/jobs/job_run.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// While servers are down, the delays before these runs add up to about kAbandonmentTimeout.
constexpr uint64_t kMaxRunCount = 10;
constexpr Duration kMaxRestartDelay = 1min;
/// The same while no server is known to be down. The outage may have ended already.
constexpr uint64_t kMaxRunCountWithoutOutage = 3;

}  // namespace

bool JobRun::has_down_server() const {
  // After a restart of every machine, only the catalog knows of those that have not started yet.
  StoreTable& stores = services_.files.get_store_table();
  stores.update_states();
  const auto is_absent = [](const auto& entry) {
    return entry.second.state == StoreState::kUnreachable ||
           entry.second.state == StoreState::kLost;
  };
  const std::vector<Member> failed_servers = services_.membership.list_failed_servers();
  return std::ranges::any_of(stores.get_stores(), is_absent) ||
         std::ranges::count(failed_servers, MemberState::kDown, &Member::state) > 0 ||
         services_.servers.list_reachable_servers().size() <
             services_.membership.get_servers().size();
}

bool JobRun::try_restart_job(const RaisedValue& raised) {
  if (!raised.is_node_down || needs_claim_) return false;
  // Another run cannot use a cell or node that has failed, but may place its processes elsewhere.
  const Member* named_node = services_.membership.find_member(raised.node_name);
  const bool names_failed_node =
      !raised.is_dataset_error &&
      (named_node == nullptr || services_.membership.is_down(named_node->id)) &&
      services_.servers.reaches_majority();
  if (names_failed_node && !group_->has_lost_joined_node) return false;
  const bool waits_for_servers =
      !names_failed_node &&
      (has_down_server() || !services_.files.get_store_table().has_read_catalog());
  if (record_.run_number >= (waits_for_servers ? kMaxRunCount : kMaxRunCountWithoutOutage))
    return false;

  services_.files.get_store_table().refresh_stores([](const auto& /*failure*/) {});
  set_phase(Phase::kAwaitingRestart);
  stop_thunk();
  const Duration delay = std::min<Duration>(1s * (1 << record_.run_number), kMaxRestartDelay);
  wait_for_servers(services_.endpoint.get_now() + (waits_for_servers ? delay : Duration()));
  return true;
}

void JobRun::wait_for_servers(Instant deadline) {
  services_.endpoint.start_timer(kRetryDelay, bind_to_phase([=, this] {
                                   if (services_.endpoint.get_now() < deadline && has_down_server())
                                     return wait_for_servers(deadline);
                                   hand_over_job();
                                 }));
}

}  // namespace alate
