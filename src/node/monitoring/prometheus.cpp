#include "node/monitoring/prometheus.h"

#include <fmt/format.h>

#include "value/utf8.h"

namespace alate {
namespace {

/// A statistic is cumulative unless its name has one of these suffixes.
bool is_gauge(std::string_view name) {
  return name.ends_with("-count") || name.ends_with("-bytes") || name.ends_with("-objects") ||
         name.ends_with("-quorum");
}

std::string make_metric_name(std::string name) {
  const bool is_counter = !is_gauge(name);
  // Prometheus reserves the suffix `_count` for histograms.
  if (name.ends_with("-count")) name.replace(name.rfind('-'), std::string::npos, "-current");
  std::replace(name.begin(), name.end(), '-', '_');
  return "alate_" + name + (is_counter ? "_total" : "");
}

std::string format_label(std::string_view name, std::string_view value) {
  std::string escaped;
  for (const char character : encode_utf8(decode_utf8(value))) {
    if (character == '\\' || character == '"' || character == '\n') escaped += '\\';
    escaped += character == '\n' ? 'n' : character;
  }
  return fmt::format("{}=\"{}\"", name, escaped);
}

std::string format_header(std::string_view metric, std::string_view help) {
  return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", metric, help,
                     metric.ends_with("_total") ? "counter" : "gauge");
}

std::string format_user_metric(const UsageReport& report, std::string_view metric,
                               std::string_view help, size_t AccountStats::*field) {
  std::map<std::string, size_t> totals;
  for (const AccountStats& account : report.accounts) {
    if (!account.user.empty()) totals[format_label("user", account.user)] += account.*field;
  }
  std::string text = format_header(metric, help);
  for (const auto& [label, total] : totals)
    text += fmt::format("{}{{{}}} {}\n", metric, label, total);
  return text;
}

}  // namespace

std::string format_server_metrics(const std::vector<Member>& servers) {
  std::string text =
      format_header("alate_server_up", "1 or 0 for each server, as this node sees the cluster.");
  for (const Member& server : servers) {
    text += fmt::format("alate_server_up{{{},{}}} {:d}\n", format_label("server", server.name),
                        format_label("machine", server.machine), server.is_live());
  }
  return text;
}

std::string format_prometheus_metrics(const std::string& node_name, const UsageReport& report) {
  std::string text = format_header("alate_node_info", "The name and version of the node.");
  text += fmt::format("alate_node_info{{{},{}}} 1\n", format_label("node", node_name),
                      format_label("version", ALATE_VERSION));
  for (const auto& [name, value] : report.statistics) {
    if (name == "os-pid") continue;
    const std::string metric = make_metric_name(name);
    text += format_header(metric, fmt::format("The entry {} of node-stats.", name));
    text += fmt::format("{} {}\n", metric, value);
  }
  text += format_user_metric(report, "alate_user_processes", "The processes of each user.",
                             &AccountStats::process_count);
  text += format_user_metric(report, "alate_user_memory_bytes",
                             "The heaps and mailboxes of each user.", &AccountStats::memory_bytes);
  return text;
}

}  // namespace alate
