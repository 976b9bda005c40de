#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <type_traits>

namespace alate {

// Structured logging to stderr, one logfmt line per record:
//   time=2027-01-08T04:36:42.120Z level=warning node=n0 event=node_down peer=n3 reason="no echo"
// Every function is thread-safe. An event is a constant snake_case name.

enum class LogLevel : uint8_t { kInfo, kWarning, kError };

struct LogField {
  LogField(std::string_view field_name, std::string_view text) : name(field_name), value(text) {}
  template <typename Number>
  requires std::is_arithmetic_v<Number> LogField(std::string_view field_name, Number number)
      : name(field_name), value(std::to_string(number)) {}

  std::string_view name;
  std::string value;
};
using LogFields = std::initializer_list<LogField>;

/// Sets the `node` field of later records and the least level written, which is initially kError.
/// The environment variable ALATE_LOG (info, warning or error) overrides `level`.
void configure_logging(std::string_view node_name, LogLevel level);

void write_log_record(LogLevel level, std::string_view event, LogFields fields);

inline void log_info(std::string_view event, LogFields fields = {}) {
  write_log_record(LogLevel::kInfo, event, fields);
}
inline void log_warning(std::string_view event, LogFields fields = {}) {
  write_log_record(LogLevel::kWarning, event, fields);
}
inline void log_error(std::string_view event, LogFields fields = {}) {
  write_log_record(LogLevel::kError, event, fields);
}

}  // namespace alate
