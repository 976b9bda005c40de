#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

// Calendar dates as files write them: 2027-01-08, 20270108, 1/8/2027, 8.1.27, 08-Jan-2027 or
// January 8, 2027, each optionally followed by a time of day.

namespace alate {

/// How to read a date that does not start with a four-digit year.
enum class DateOrder : uint8_t { kMonthFirst, kDayFirst, kYearFirst };

struct ParsedDate {
  std::chrono::year_month_day date;
  std::string_view time;  ///< The text after the date, with its separator.

  bool operator==(const ParsedDate&) const = default;
};

/// A two-digit year is from 1969 to 2068, as in POSIX.
std::optional<ParsedDate> parse_date(std::string_view text, DateOrder order);

inline bool is_date(std::string_view text) {
  return parse_date(text, DateOrder::kMonthFirst) || parse_date(text, DateOrder::kDayFirst);
}

/// Returns YYYY-MM-DD.
std::string format_date(std::chrono::year_month_day date);

}  // namespace alate
