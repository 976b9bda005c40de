#include "node/monitoring/usage_report.h"

#include "node/components/catalog_component.h"
#include "node/components/job_component.h"
#include "node/components/statistics_component.h"
#include "node/monitoring/server_query.h"
#include "node/profiling/trace_component.h"
#include "node/storage/storage_component.h"

namespace alate {
namespace {

std::vector<SlowMap> merge_slow_maps(const std::vector<ServerUsage>& servers, size_t max_count) {
  std::map<GlobalId, const SlowMap*> latest_maps;
  for (const ServerUsage& usage : servers) {
    if (!usage.report) continue;
    for (const SlowMap& map : usage.report->slow_maps) {
      const SlowMap*& latest = latest_maps[map.id];
      if (latest == nullptr || map.trace.elapsed > latest->trace.elapsed) latest = &map;
    }
  }
  std::vector<SlowMap> maps;
  maps.reserve(latest_maps.size());
  for (const auto& [id, map] : latest_maps) maps.push_back(*map);
  std::ranges::stable_sort(maps, std::greater(), [](const SlowMap& map) {
    return std::pair(map.state == SlowMap::State::kRunning, map.start_time);
  });
  maps.resize(std::min(maps.size(), max_count));
  return maps;
}

void add_jobs(ClusterUsage& usage, Duration timeout) {
  std::vector<JobRecord> statuses;
  for (const ServerUsage& server : usage.servers) {
    if (server.report) std::ranges::copy(server.report->jobs, std::back_inserter(statuses));
  }
  wait_until([] { return get_job_protocol().obtain_history().is_settled(); }, timeout);
  const NodeLock lock;
  const JobHistory& history = get_job_protocol().obtain_history();
  usage.jobs = history.list_jobs(statuses);
  usage.are_jobs_complete = history.is_complete() &&
                            (get_node().get_membership().get_self().is_client ||
                             get_node().get_component<CatalogComponent>().get_status().has_quorum);
}

}  // namespace

UsageReport read_local_usage(size_t max_map_count) {
  UsageReport report{.time_seconds = Seconds(Clock::now().time_since_epoch()).count(),
                     .accounts = get_scheduler().get_account_stats(),
                     .cells = list_active_cells()};
  const NodeLock lock;
  report.jobs = get_job_protocol().get_runner().list_running_jobs();
  report.slow_maps = get_trace_component().get_slow_maps().list_maps(max_map_count);
  for (const Statistic& statistic :
       get_node().get_component<StatisticsComponent>().read_statistics()) {
    report.statistics[statistic.name] = statistic.value;
  }
  return report;
}

void register_usage_method(Node& node) {
  node.get_requests().register_method<UsageRequest>(
      [](auto request, auto respond) { respond(read_local_usage(request.max_map_count)); });
}

std::vector<Member> list_down_servers() {
  return get_node().get_component<StorageComponent>().list_down_servers();
}

ClusterUsage fetch_cluster_usage(const UsageQuery& query) {
  ClusterUsage usage;
  for (Member& server : list_down_servers()) usage.servers.push_back({std::move(server)});
  for (auto& [server, reply] : query_servers(UsageRequest{query.max_map_count}, query.timeout))
    usage.servers.push_back({std::move(server), std::move(reply)});
  usage.slow_maps = merge_slow_maps(usage.servers, query.max_map_count);
  if (query.lists_jobs) add_jobs(usage, query.timeout);
  return usage;
}

}  // namespace alate
