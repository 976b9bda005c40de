#pragma once

#include "node/monitoring/usage_report.h"

namespace alate {

/// `report` in the Prometheus text format, version 0.0.4.
std::string format_prometheus_metrics(const std::string& node_name, const UsageReport& report);
std::string format_server_metrics(const std::vector<Member>& servers);

}  // namespace alate
