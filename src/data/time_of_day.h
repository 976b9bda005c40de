#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

// Times of day as files write them: 9:30, 093015, 09:30:15.25 or 1:30 PM, each optionally followed
// by a UTC offset or the name of a time zone.

namespace alate {

struct TimeOfDay {
  std::chrono::seconds clock_time{};  ///< Since midnight.
  size_t field_count = 0;             ///< Of the hour, the minute and the second, those written.
  std::string_view fraction;          ///< The digits of the fraction of a second.
  std::string_view zone;              ///< The remaining text, with its leading spaces.
  std::optional<std::chrono::minutes> utc_offset;  ///< If `zone` states it.
};

/// The result refers to `text`. Returns nothing if a field is out of range.
std::optional<TimeOfDay> parse_time_of_day(std::string_view text);

/// Returns HH[:MM[:SS[.fraction]]] for the 24-hour clock, followed by the zone.
std::string format_time_of_day(const TimeOfDay& time);

/// Appends `time`, which is before 24:00, to `date_text`. This gives an instant its only text: all
/// three fields, a fraction without trailing zeros, and nothing for midnight without a zone. A time
/// in UTC, whose `utc_offset` must be zero, follows a T and ends with +00:00.
void append_canonical_time(std::string& date_text, TimeOfDay time);

}  // namespace alate
