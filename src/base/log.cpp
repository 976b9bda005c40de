#include "base/log.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "base/standard_streams.h"

namespace alate {
namespace {

constexpr std::array<std::string_view, 3> kLevelNames = {"info", "warning", "error"};

std::atomic<LogLevel> minimum_level = LogLevel::kError;
/// Until then a record starts no thread, because the OS process may yet fork.
std::atomic<bool> is_configured = false;
std::mutex log_mutex;

/// Never destroyed, because other threads may log while the process exits.
std::string& get_node_name() {
  static auto* const name = new std::string;
  return *name;
}

void append_field(std::string& line, std::string_view name, std::string_view value) {
  const bool needs_quotes = value.empty() || std::ranges::any_of(value, [](unsigned char byte) {
                              return byte <= ' ' || byte == '"' || byte == '=' || byte >= 0x7F;
                            });
  line += needs_quotes ? fmt::format(" {}={:?}", name, value) : fmt::format(" {}={}", name, value);
}

}  // namespace

void configure_logging(std::string_view node_name, LogLevel level) {
  if (const char* level_name = std::getenv("ALATE_LOG")) {
    for (size_t index = 0; index < kLevelNames.size(); ++index) {
      if (kLevelNames[index] == level_name) level = static_cast<LogLevel>(index);
    }
  }
  minimum_level = level;
  is_configured = true;
  const std::lock_guard lock(log_mutex);
  get_node_name() = node_name;
}

void write_log_record(LogLevel level, std::string_view event, LogFields fields) {
  if (level < minimum_level.load(std::memory_order_relaxed)) return;
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  std::string line = fmt::format("time={:%FT%T}.{:03}Z level={}", fmt::gmtime(now.tv_sec),
                                 now.tv_nsec / 1'000'000, kLevelNames[static_cast<size_t>(level)]);
  if (const std::lock_guard lock(log_mutex); !get_node_name().empty())
    append_field(line, "node", get_node_name());
  append_field(line, "event", event);
  for (const LogField& field : fields) append_field(line, field.name, field.value);
  line += '\n';
  if (is_configured) return write_log_line(line);
  std::fwrite(line.data(), 1, line.size(), stderr);
}

}  // namespace alate
