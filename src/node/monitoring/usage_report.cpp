#include "node/monitoring/usage_report.h"

#include "cluster/request_service.h"
#include "node/components/job_component.h"
#include "node/components/statistics_component.h"
#include "node/monitoring/server_query.h"
#include "node/storage/storage_component.h"

namespace alate {
namespace {

constexpr std::string_view kUsageMethod = "usage";

Bytes encode_report(const UsageReport& report) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(report.time_seconds);
  writer.write_varint(report.statistics.size());
  for (const auto& [name, value] : report.statistics) {
    writer.write_bytes(name);
    writer.write_fixed(value);
  }
  writer.write_varint(report.accounts.size());
  for (const AccountStats& account : report.accounts) {
    writer.write_fixed(account.client);
    writer.write_bytes(account.user);
    writer.write_bytes(account.job);
    writer.write_varint(account.process_count);
    writer.write_varint(account.memory_bytes);
    writer.write_varint(account.messages_sent);
    writer.write_fixed(account.cpu_time);
  }
  writer.write_varint(report.cells.size());
  for (const CellActivity& cell : report.cells) {
    writer.write_varint(cell.serial);
    writer.write_bytes(cell.name);
    writer.write_varint(cell.operation_count);
  }
  for (const JobRecord& job : report.jobs) writer.write_bytes(job.encode());
  return bytes;
}

UsageReport decode_report(ByteView bytes) {
  ByteReader reader(bytes);
  UsageReport report{.time_seconds = reader.read_fixed<double>()};
  for (size_t count = reader.read_count(); count > 0; --count) {
    const std::string name(reader.read_bytes());
    report.statistics[name] = reader.read_fixed<double>();
  }
  for (size_t count = reader.read_count(); count > 0; --count) {
    report.accounts.push_back({.client = reader.read_fixed<NodeId>(),
                               .user = std::string(reader.read_bytes()),
                               .job = std::string(reader.read_bytes()),
                               .process_count = reader.read_varint(),
                               .memory_bytes = reader.read_varint(),
                               .messages_sent = reader.read_varint(),
                               .cpu_time = reader.read_fixed<Duration>()});
  }
  for (size_t count = reader.read_count(); count > 0; --count) {
    report.cells.push_back(
        {reader.read_varint(), std::string(reader.read_bytes()), reader.read_varint()});
  }
  while (!reader.is_at_end()) report.jobs.push_back(JobRecord::decode(reader.read_bytes()));
  return report;
}

}  // namespace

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
  RequestService& requests = node.get_requests();
  requests.register_method(std::string(kUsageMethod), [&requests](ReplyAddress address, ByteView) {
    requests.send_reply(address, encode_report(read_local_usage()));
  });
}

std::vector<Member> list_down_servers() {
  return get_node().get_component<StorageComponent>().list_down_servers();
}

ClusterUsage fetch_cluster_usage(Duration timeout) {
  ClusterUsage usage;
  for (Member& server : list_down_servers()) usage.push_back({std::move(server)});
  for (auto& [server, reply] : query_servers(kUsageMethod, {}, timeout)) {
    usage.push_back(
        {std::move(server), reply ? std::optional(decode_report(*reply)) : std::nullopt});
  }
  return usage;
}

}  // namespace alate
