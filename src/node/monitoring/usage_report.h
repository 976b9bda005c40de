#pragma once

#include <map>
#include <optional>

#include "cluster/jobs/job_requests.h"
#include "cluster/membership/member.h"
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
  std::vector<JobRecord> jobs;  ///< See JobRunner::list_recent_jobs.
};

struct UsageRequest {
  static constexpr std::string_view kMethod = "usage";
  using Reply = UsageReport;
};

struct ServerUsage {
  Member server;
  std::optional<UsageReport> report;  ///< Empty if the server did not answer.
};
using ClusterUsage = std::vector<ServerUsage>;

/// Takes the NodeLock.
UsageReport read_local_usage();
/// Makes `node` answer fetch_cluster_usage.
void register_usage_method(Node& node);
/// The servers that have failed, and have neither returned nor been decommissioned.
std::vector<Member> list_down_servers();
/// The down servers, then the live ones. Blocks for at most `timeout`. Not for a worker thread.
ClusterUsage fetch_cluster_usage(Duration timeout);

}  // namespace alate
