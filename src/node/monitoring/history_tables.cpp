#include "node/monitoring/history_tables.h"

#include <nlohmann/json.hpp>

namespace alate {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array kMapStateNames{"running", "done", "failed", "unknown"};

/// Rounded to three decimal places.
double round_number(double number) { return std::round(number * 1000) / 1000; }

void add_time_column(Json& row, const char* column, Duration time) {
  row[column] = time == Duration() ? Json() : Json(round_number(Seconds(time).count()));
}

void add_trace_columns(Json& row, const MapTrace& map) {
  row["procedure"] = map.procedure;
  row["depth"] = map.depth;
  row["maps"] = map.map_count;
  row["tasks"] = map.task_count;
  row["results"] = map.attempt_count;
  row["elapsed_seconds"] = round_number(Seconds(map.elapsed).count());
  for (const auto& [name, phase] : kPhaseNames) {
    row[std::string(name) + "_ms"] =
        round_number(1000 * Seconds(map.phases.*phase).count() /
                     static_cast<double>(std::max<uint64_t>(map.attempt_count, 1)));
  }
  row["slowest_tasks"] = map.format_slow_tasks();
}

}  // namespace

TableRows list_job_state_rows(const ClusterUsage& usage) {
  TableRows rows;
  for (const JobRecord& job : usage.jobs) {
    Json& row = rows.emplace_back(
        Json{{"job", job.name}, {"user", job.user}, {"state", get_job_state_name(job.state)}});
    add_time_column(row, "submit_time", job.submit_time);
    add_time_column(row, "end_time", job.end_time);
    row.update({{"node", job.runner_name},
                {"run_count", job.run_number},
                {"tasks_completed", job.progress.completed},
                {"tasks_total", job.progress.total},
                {"failure", job.failure}});
  }
  return rows;
}

TableRows list_job_trace_rows(const ClusterUsage& usage) {
  TableRows rows;
  for (const JobRecord& job : usage.jobs) {
    for (const MapTrace& map : TaskTrace::decode(job.trace).maps)
      add_trace_columns(rows.emplace_back(Json{{"job", job.name}}), map);
  }
  return rows;
}

TableRows list_slow_map_rows(const ClusterUsage& usage) {
  TableRows rows;
  for (const SlowMap& map : usage.slow_maps) {
    Json& row = rows.emplace_back();
    add_time_column(row, "start_time", map.start_time);
    row.update({{"user", map.user},
                {"job", map.job},
                {"state", kMapStateNames.at(static_cast<size_t>(map.state))}});
    add_trace_columns(row, map.trace);
  }
  return rows;
}

}  // namespace alate
