#pragma once

#include <nlohmann/json_fwd.hpp>

#include "node/monitoring/usage_report.h"

// The tables of jobs and maps. A column whose name ends with `_time` has seconds since the epoch.

namespace alate {

using TableRows = std::vector<nlohmann::ordered_json>;

TableRows list_job_state_rows(const ClusterUsage& usage);
/// One for each entry in the trace of each of those jobs.
TableRows list_job_trace_rows(const ClusterUsage& usage);
/// The maps that have taken over a second, newest first.
TableRows list_slow_map_rows(const ClusterUsage& usage);

}  // namespace alate
