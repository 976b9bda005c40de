#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/request_service.h"

namespace alate {

/// Tells the runner of a job if an epoch ends while this node has yet to deliver a spawn of the
/// job. The destination cannot report such a process, and its parent may have exited.
class JobSpawnMonitor {
 public:
  /// Returns the targets of the signals that this node has yet to deliver.
  using ListTargets = std::function<std::set<GlobalId>()>;

  JobSpawnMonitor(Endpoint& endpoint, RequestService& requests, ListTargets list_pending_targets)
      : endpoint_(endpoint),
        requests_(requests),
        list_pending_targets_(std::move(list_pending_targets)) {}

  /// Call when a process of `job`, whose outermost task is `job_task`, has spawned the remote
  /// `pid`.
  void add_spawn(const std::string& job, GlobalId job_task, GlobalId pid);
  /// Call when such a spawn has failed because `node` is down.
  void add_failed_spawn(const std::string& job, GlobalId job_task, NodeId node);

 private:
  struct Spawns {
    std::string job;
    uint64_t epoch = 0;
    std::vector<GlobalId> pids;
    bool has_failed = false;
  };

  Spawns& obtain_spawns(const std::string& job, GlobalId job_task, NodeId node);
  void schedule_check();
  void check_spawns();

  Endpoint& endpoint_;
  RequestService& requests_;
  ListTargets list_pending_targets_;
  /// By job task and destination. A timer is running unless it is empty.
  std::map<std::pair<GlobalId, NodeId>, Spawns> spawns_;
};

}  // namespace alate
