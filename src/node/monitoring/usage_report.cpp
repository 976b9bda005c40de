#include "node/monitoring/usage_report.h"

#include "node/components/job_component.h"
#include "node/components/statistics_component.h"
#include "node/monitoring/server_query.h"
#include "node/storage/storage_component.h"

namespace alate {

UsageReport read_local_usage() {
  UsageReport report{.time_seconds = Seconds(Clock::now().time_since_epoch()).count(),
                     .accounts = get_scheduler().get_account_stats(),
                     .cells = list_active_cells()};
  const NodeLock lock;
  report.jobs = get_job_protocol().get_runner().list_recent_jobs();
  for (const Statistic& statistic :
       get_node().get_component<StatisticsComponent>().read_statistics()) {
    report.statistics[statistic.name] = statistic.value;
  }
  return report;
}

void register_usage_method(Node& node) {
  node.get_requests().register_method<UsageRequest>(
      [](auto /*request*/, auto respond) { respond(read_local_usage()); });
}

std::vector<Member> list_down_servers() {
  return get_node().get_component<StorageComponent>().list_down_servers();
}

ClusterUsage fetch_cluster_usage(Duration timeout) {
  ClusterUsage usage;
  for (Member& server : list_down_servers()) usage.push_back({std::move(server)});
  for (auto& [server, reply] : query_servers(UsageRequest(), timeout))
    usage.push_back({std::move(server), std::move(reply)});
  return usage;
}

}  // namespace alate
