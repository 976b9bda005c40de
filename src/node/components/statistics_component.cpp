#include "node/components/statistics_component.h"

#include <unistd.h>

#include <ctime>

#include "base/resource_usage.h"

#include "bytecode/code.h"
#include "cluster/membership/membership.h"
#include "jit/tier.h"
#include "process/scheduler.h"
#include "value/symbol.h"

namespace alate {
namespace {

double read_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

}  // namespace

StatisticsComponent::StatisticsComponent(Node& node) : node_(node) {
  const Scheduler& scheduler = node.get_scheduler();
  const EndpointCounters& counters = node.get_endpoint().get_counters();
  add_statistic("process-count", [&] { return scheduler.get_stats().process_count; });
  add_statistic("runnable-count", [&] { return scheduler.get_runnable_count(); });
  add_statistic("worker-count", [&] { return scheduler.get_stats().worker_count; });
  add_statistic("messages-sent", [&] { return scheduler.get_stats().messages_sent; });
  add_statistic("bytes-sent", [&] { return counters.sent_byte_count; });
  add_statistic("bytes-received", [&] { return counters.received_byte_count; });
  add_statistic("packets-sent", [&] { return counters.sent_packet_count; });
  add_statistic("retransmissions", [&] { return counters.retransmission_count; });
  add_statistic("channel-timeouts", [&] { return counters.timeout_count; });
  add_statistic("symbol-count", Symbol::get_live_count);
  add_statistic("code-bytes", Code::get_total_bytes);
  add_statistic("native-code-bytes", jit::get_native_code_size);
  add_statistic("cpu-seconds", read_cpu_seconds);
  add_statistic("resident-bytes", read_resident_bytes);
  add_statistic("os-pid", ::getpid);

  node.get_requests().register_method<StatisticsRequest>(
      [this](auto /*request*/, auto respond) { respond(read_statistics()); });
}

void StatisticsComponent::add_statistic(std::string name, std::function<double()> read_value) {
  readers_.emplace_back(std::move(name), std::move(read_value));
}

std::vector<Statistic> StatisticsComponent::read_statistics() const {
  std::vector<Statistic> statistics;
  statistics.reserve(readers_.size());
  for (const auto& [name, read_value] : readers_) statistics.push_back({name, read_value()});
  return statistics;
}

void StatisticsComponent::fetch_statistics(
    NodeId peer, std::function<void(std::optional<std::vector<Statistic>>)> callback) {
  if (node_.get_membership().is_down(peer)) return callback(std::nullopt);
  node_.get_requests().send_request(peer, StatisticsRequest(), std::move(callback));
}

}  // namespace alate
