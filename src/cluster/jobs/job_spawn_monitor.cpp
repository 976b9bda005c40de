#include "cluster/jobs/job_spawn_monitor.h"

#include "cluster/jobs/job_requests.h"

namespace alate {

void JobSpawnMonitor::add_spawn(const std::string& job, GlobalId job_task, GlobalId pid) {
  obtain_spawns(job, job_task, pid.node).pids.push_back(pid);
}

void JobSpawnMonitor::add_failed_spawn(const std::string& job, GlobalId job_task, NodeId node) {
  obtain_spawns(job, job_task, node).has_failed = true;
}

JobSpawnMonitor::Spawns& JobSpawnMonitor::obtain_spawns(const std::string& job, GlobalId job_task,
                                                        NodeId node) {
  if (spawns_.empty()) schedule_check();
  const auto [entry, is_new] = spawns_.try_emplace({job_task, node});
  if (is_new) entry->second = {job, endpoint_.get_epoch(node)};
  return entry->second;
}

void JobSpawnMonitor::schedule_check() {
  constexpr std::chrono::milliseconds kCheckInterval{250};
  endpoint_.start_timer(kCheckInterval, [this] { check_spawns(); });
}

void JobSpawnMonitor::check_spawns() {
  const std::set<GlobalId> targets = list_pending_targets_();
  for (auto entry = spawns_.begin(); entry != spawns_.end();) {
    const auto [job_task, node] = entry->first;
    Spawns& spawns = entry->second;
    const bool is_lost = spawns.has_failed || endpoint_.is_unreachable(node) ||
                         endpoint_.get_epoch(node) != spawns.epoch;
    if (is_lost)
      requests_.send_request(job_task.node, ReportLostSpawnRequest{job_task, node, spawns.job});
    std::erase_if(spawns.pids, [&](GlobalId pid) { return !targets.contains(pid); });
    entry = is_lost || spawns.pids.empty() ? spawns_.erase(entry) : std::next(entry);
  }
  if (!spawns_.empty()) schedule_check();
}

}  // namespace alate
