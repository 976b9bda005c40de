#include "node/monitoring/usage_tables.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/ascii.h"
#include "base/format_size.h"
#include "node/monitoring/history_tables.h"

namespace alate {
namespace {

using Json = nlohmann::ordered_json;
using Rows = TableRows;

/// Two reports of one server. They are the same if it is absent from the earlier sample.
struct Interval {
  Interval(const ClusterUsage& previous, const ServerUsage& usage)
      : start(&*usage.report), end(start) {
    for (const ServerUsage& earlier : previous.servers) {
      if (earlier.server.id == usage.server.id && earlier.report) start = &*earlier.report;
    }
  }

  double compute_rate(double start_count, double end_count) const {
    const double seconds = end->time_seconds - start->time_seconds;
    return seconds > 0 ? std::max(end_count - start_count, 0.0) / seconds : 0;
  }

  const UsageReport* start;
  const UsageReport* end;
};

double get_statistic(const UsageReport& report, const std::string& name) {
  const auto entry = report.statistics.find(name);
  return entry != report.statistics.end() ? entry->second : 0;
}

/// The element that satisfies `matches`, or one whose counters are zero.
template <typename Element, typename Predicate>
Element find_or_default(const std::vector<Element>& elements, Predicate matches) {
  const auto element = std::find_if(elements.begin(), elements.end(), matches);
  return element != elements.end() ? *element : Element{};
}

double convert_to_percent(double fraction) { return std::round(fraction * 1000) / 10; }

Rows sort_descending(Rows rows, const char* column) {
  std::stable_sort(rows.begin(), rows.end(), [&](const Json& left, const Json& right) {
    return right[column] < left[column];
  });
  return rows;
}

const char* get_status(const ServerUsage& usage) {
  if (!usage.server.is_live()) return "down";
  if (!usage.report) return "unreachable";
  if (usage.server.is_draining) return "draining";
  return usage.server.is_ephemeral ? "up (ephemeral)" : "up";
}

Rows list_node_rows(const ClusterUsage& previous, const ClusterUsage& current) {
  Rows rows;
  for (const ServerUsage& usage : current.servers) {
    Json& row = rows.emplace_back(Json{{"name", usage.server.name},
                                       {"machine", usage.server.machine},
                                       {"status", get_status(usage)}});
    if (!usage.report) continue;
    const Interval interval(previous, usage);
    const auto get_gauge = [&](const char* name) {
      return std::llround(get_statistic(*interval.end, name));
    };
    const auto get_rate = [&](const char* name) {
      return interval.compute_rate(get_statistic(*interval.start, name),
                                   get_statistic(*interval.end, name));
    };
    row["cpu_percent"] = convert_to_percent(get_rate("cpu-seconds"));
    row["memory_bytes"] = get_gauge("resident-bytes");
    row["processes"] = get_gauge("process-count");
    row["runnable"] = get_gauge("runnable-count");
    row["messages_per_second"] = std::llround(get_rate("messages-sent"));
    row["sent_bytes_per_second"] = std::llround(get_rate("bytes-sent"));
  }
  return rows;
}

Rows list_account_rows(const ClusterUsage& previous, const ClusterUsage& current, bool is_by_job) {
  struct Total {
    double core_count = 0;
    double message_rate = 0;
    size_t memory_bytes = 0;
    size_t process_count = 0;
  };
  std::map<std::pair<std::string, std::string>, Total> totals;
  for (const ServerUsage& usage : current.servers) {
    if (!usage.report) continue;
    const Interval interval(previous, usage);
    for (const AccountStats& end : interval.end->accounts) {
      if ((is_by_job ? end.job : end.user).empty()) continue;
      const AccountStats start =
          find_or_default(interval.start->accounts, [&](const AccountStats& other) {
            return other.client == end.client && other.user == end.user && other.job == end.job;
          });
      if (end.process_count == 0 && end.cpu_time == start.cpu_time) continue;
      Total& total = totals[{is_by_job ? end.job : "", end.user}];
      total.core_count +=
          interval.compute_rate(Seconds(start.cpu_time).count(), Seconds(end.cpu_time).count());
      total.message_rate += interval.compute_rate(start.messages_sent, end.messages_sent);
      total.memory_bytes += end.memory_bytes;
      total.process_count += end.process_count;
    }
  }
  Rows rows;
  for (const auto& [key, total] : totals) {
    Json& row = rows.emplace_back();
    if (is_by_job) row["job"] = key.first;
    row["user"] = key.second;
    row["cpu_percent"] = convert_to_percent(total.core_count);
    row["memory_bytes"] = total.memory_bytes;
    row["processes"] = total.process_count;
    row["messages_per_second"] = std::llround(total.message_rate);
  }
  return sort_descending(std::move(rows), "cpu_percent");
}

Rows list_cell_rows(const ClusterUsage& previous, const ClusterUsage& current) {
  Rows rows;
  for (const ServerUsage& usage : current.servers) {
    if (!usage.report) continue;
    const Interval interval(previous, usage);
    for (const CellActivity& end : interval.end->cells) {
      const CellActivity start =
          find_or_default(interval.start->cells,
                          [&](const CellActivity& other) { return other.serial == end.serial; });
      const double rate = interval.compute_rate(start.operation_count, end.operation_count);
      if (rate == 0) continue;
      rows.push_back({{"cell", end.name.empty() ? fmt::format("box {}", end.serial) : end.name},
                      {"node", usage.server.name},
                      {"operations_per_second", std::llround(rate)}});
    }
  }
  return sort_descending(std::move(rows), "operations_per_second");
}

Rows list_rows(const ClusterUsage& previous, const ClusterUsage& current, const std::string& view) {
  if (view == "node") return list_node_rows(previous, current);
  if (view == "map") return list_slow_map_rows(current);
  if (view == "cell") return list_cell_rows(previous, current);
  return list_account_rows(previous, current, view == "job");
}

std::string format_heading(std::string column) {
  for (const auto& [suffix, symbol] : {std::pair<std::string_view, const char*>{"_bytes", ""},
                                       {"_per_second", "/s"},
                                       {"_percent", "%"}}) {
    if (const size_t index = column.find(suffix); index != std::string::npos)
      column.replace(index, suffix.size(), symbol);
  }
  for (char& character : column) character = upcase_ascii(character);
  return column;
}

std::string format_field(const Json& row, const std::string& column) {
  if (!row.contains(column) || row[column].is_null()) return "-";
  const Json& field = row[column];
  if (column.find("_bytes") != std::string::npos) return format_size(field);
  if (column.ends_with("_time"))
    return fmt::format("{:%F %T}", fmt::localtime(static_cast<std::time_t>(field.get<double>())));
  if (!field.is_string()) return field.dump();
  // Names come from other users, and must not control the terminal.
  std::string text = field;
  std::replace_if(
      text.begin(), text.end(), [](unsigned char byte) { return std::iscntrl(byte); }, '?');
  return text;
}

std::string format_rows(const Rows& rows) {
  const Json& widest_row = *std::max_element(
      rows.begin(), rows.end(),
      [](const Json& left, const Json& right) { return left.size() < right.size(); });
  std::vector<std::string> lines(rows.size() + 1);
  for (const auto& column : widest_row.items()) {
    std::vector<std::string> fields = {format_heading(column.key())};
    size_t width = fields[0].size();
    for (const Json& row : rows)
      width = std::max(width, fields.emplace_back(format_field(row, column.key())).size());
    for (size_t index = 0; index < lines.size(); ++index) {
      if (!lines[index].empty()) lines[index] += "  ";
      lines[index] += column.value().is_string() ? fmt::format("{:<{}}", fields[index], width)
                                                 : fmt::format("{:>{}}", fields[index], width);
    }
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace

std::string format_usage_json(const ClusterUsage& previous, const ClusterUsage& current,
                              const std::string& view) {
  Json tables;
  for (const std::string name : {"node", "user", "job", "cell", "map"}) {
    if (view.empty() || view == name) tables[name + "s"] = list_rows(previous, current, name);
  }
  if (view.empty() || view == "job") {
    tables["job_states"] = list_job_state_rows(current);
    tables["job_traces"] = list_job_trace_rows(current);
    tables["are_jobs_complete"] = current.are_jobs_complete;
  }
  return tables.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_usage_text(const ClusterUsage& previous, const ClusterUsage& current,
                              const std::string& view) {
  const Rows rows = list_rows(previous, current, view);
  std::string text = rows.empty() ? fmt::format("No {} is active.\n", view) : format_rows(rows);
  if (const Rows states = view == "job" ? list_job_state_rows(current) : Rows(); !states.empty())
    text += '\n' + format_rows(states);
  if (!current.are_jobs_complete) text += "The catalog cannot be read, so jobs may be missing.\n";
  return text;
}

}  // namespace alate
