#include "node/monitoring/monitoring_component.h"

#include <thread>

#include "cluster/membership/membership.h"
#include "node/monitoring/live_page.h"
#include "node/monitoring/prometheus.h"
#include "node/monitoring/usage_tables.h"

namespace alate {
namespace {

/// Bounds the load on the cluster, however many pages are open.
constexpr std::chrono::milliseconds kMinSampleInterval{900};
constexpr UsageQuery kPageQuery{
    .timeout = std::chrono::milliseconds(500), .lists_jobs = true, .max_map_count = 100};
/// An older sample is from an earlier viewer, and rates since then would not be current.
constexpr std::chrono::seconds kMaxSampleInterval{3};

HttpResponse check_health() {
  const NodeLock lock;
  const Membership& membership = get_node().get_membership();
  if (membership.get_join_state() != JoinState::kJoined)
    return {.status = 503, .body = "joining\n"};
  if (membership.get_self().is_draining) return {.status = 503, .body = "draining\n"};
  return {.body = "ok\n"};
}

std::vector<Member> list_all_servers() {
  std::vector<Member> servers = list_down_servers();
  const NodeLock lock;
  const Membership& membership = get_node().get_membership();
  std::erase_if(servers, [&](const Member& server) {
    const Member* current = membership.find_member(server.name);
    return current != nullptr && current->is_live();  // It has returned meanwhile.
  });
  for (const Member* server : membership.get_servers()) servers.push_back(*server);
  return servers;
}

bool has_joined() {
  const NodeLock lock;
  return get_node().get_membership().get_join_state() == JoinState::kJoined;
}

}  // namespace

MonitoringComponent::MonitoringComponent(Node& node) {
  register_usage_method(node);
  const std::string& address = node.get_options().http_address;
  if (!address.empty())
    server_.emplace(address, [this](std::string_view path) { return handle_request(path); });
}

HttpResponse MonitoringComponent::handle_request(std::string_view path) {
  if (path == "/health" || path == "/healthz" || !has_joined()) return check_health();
  if (path == "/")
    return {.content_type = "text/html; charset=utf-8", .body = std::string(kLivePage)};
  if (path == "/cluster.json")
    return {.content_type = "application/json", .body = get_cluster_json()};
  if (path == "/metrics") {
    return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
            .body = format_prometheus_metrics(get_node().get_name(), read_local_usage()) +
                    format_server_metrics(list_all_servers())};
  }
  return {.status = 404,
          .body = "not found; the paths are /, /cluster.json, /health and /metrics\n"};
}

const std::string& MonitoringComponent::get_cluster_json() {
  if (Clock::now() - last_sample_time_ > kMaxSampleInterval) {
    last_usage_ = fetch_cluster_usage({kPageQuery.timeout});
    std::this_thread::sleep_for(kMinSampleInterval / 3);
  }
  if (Clock::now() - last_sample_time_ >= kMinSampleInterval) {
    ClusterUsage usage = fetch_cluster_usage(kPageQuery);
    cluster_json_ = format_usage_json(last_usage_, usage, "");
    last_usage_ = std::move(usage);
    last_sample_time_ = Clock::now();
  }
  return cluster_json_;
}

}  // namespace alate
