#pragma once

#include <map>
#include <optional>

#include "cluster/jobs/job_requests.h"
#include "cluster/membership/member.h"
#include "cluster/traces/slow_map_store.h"
#include "objects/cell_activity.h"
#include "process/scheduler.h"

namespace alate {

class Node;

/// One node's gauges and cumulative counters at one instant.
struct UsageReport {
  double time_seconds = 0;                   ///< On the node's own clock.
  std::map<std::string, double> statistics;  ///< Those of `node-stats`.
  std::vector<AccountStats> accounts;
  std::vector<CellActivity> cells;
  std::vector<JobRecord> jobs;  ///< Those that run on the node.
  std::vector<SlowMap> slow_maps;
};

struct UsageRequest {
  static constexpr std::string_view kMethod = "usage";
  using Reply = UsageReport;
  uint64_t max_map_count = 0;
};

struct ServerUsage {
  Member server;
  std::optional<UsageReport> report;  ///< Empty if the server did not answer.
};

struct ClusterUsage {
  std::vector<ServerUsage> servers;  ///< The down ones, then the live ones.
  std::vector<SlowMap> slow_maps;    ///< Newest first.
  std::vector<JobRecord> jobs;       ///< See JobHistory::list_jobs.
  bool are_jobs_complete = true;     ///< False while the catalog cannot be read.
};

struct UsageQuery {
  Duration timeout{};  ///< For the servers, and again for the first listing of the jobs.
  bool lists_jobs = false;
  size_t max_map_count = 0;
};

/// Takes the NodeLock.
UsageReport read_local_usage(size_t max_map_count = 0);
/// Makes `node` answer fetch_cluster_usage.
void register_usage_method(Node& node);
/// The servers that have failed, and have neither returned nor been decommissioned.
std::vector<Member> list_down_servers();
/// Blocks, so it is not for a worker thread.
ClusterUsage fetch_cluster_usage(const UsageQuery& query);

}  // namespace alate
