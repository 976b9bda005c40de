#pragma once

#include "net/http_server.h"
#include "node/monitoring/usage_report.h"
#include "node/node.h"

namespace alate {

/// Answers `alate top`, and with --http serves /metrics, /health, /cluster.json and the live page.
class MonitoringComponent {
 public:
  /// Throws NetworkError if the HTTP address cannot be bound.
  explicit MonitoringComponent(Node& node);

 private:
  HttpResponse handle_request(std::string_view path);
  const std::string& get_cluster_json();

  // Only the server's thread uses these.
  ClusterUsage last_usage_;
  Instant last_sample_time_;
  std::string cluster_json_;

  std::optional<HttpServer> server_;
};

}  // namespace alate
