#include "data/time_of_day.h"

#include <array>

#include "base/ascii.h"

namespace alate {
namespace {

void skip_spaces(std::string_view& text) {
  for (const std::string_view space : {" ", "\u00a0", "\u202f"}) {
    while (text.starts_with(space)) text.remove_prefix(space.size());
  }
}

/// Removes `letter`, in either case, and an optional point from the start of `text`.
bool take_initial(std::string_view& text, char letter) {
  if (text.empty() || downcase_ascii(text[0]) != letter) return false;
  text.remove_prefix(text.substr(1).starts_with('.') ? 2 : 1);
  return true;
}

/// Consumes a marker such as "AM", "p.m.", "p. m." or "p". Returns 'a' or 'p', or zero if `text`
/// starts with none.
char take_meridiem_marker(std::string_view& text) {
  skip_spaces(text);
  const bool is_morning = take_initial(text, 'a');
  if (!is_morning && !take_initial(text, 'p')) return '\0';
  const auto starts_with_letter = [](std::string_view rest) {
    return !rest.empty() && downcase_ascii(rest[0]) != upcase_ascii(rest[0]);
  };
  std::string_view rest = text;
  skip_spaces(rest);
  if (take_initial(rest, 'm') && !starts_with_letter(rest)) text = rest;
  if (starts_with_letter(text)) return '\0';
  return is_morning ? 'a' : 'p';
}

size_t count_digits(std::string_view text) {
  return std::ranges::find_if_not(text, is_ascii_digit) - text.begin();
}

/// Whether `text` starts with one of `separators` and a digit.
bool starts_with_separator(std::string_view text, std::string_view separators) {
  return text.size() > 1 && separators.find(text[0]) != std::string_view::npos &&
         is_ascii_digit(text[1]);
}

/// Consumes up to three fields, as in "9:30:15", "9.30", "9h30" or "93015". Returns their count.
size_t take_clock_fields(std::string_view& text, std::array<int, 3>& fields) {
  size_t count = 0;
  for (; count < fields.size(); ++count) {
    if (count > 0 && starts_with_separator(text, ":.h")) text.remove_prefix(1);
    const size_t digit_count = count_digits(text);
    if (digit_count == 0) break;
    const size_t size = digit_count == 1 || (count == 0 && digit_count % 2 == 1) ? 1 : 2;
    for (const char digit : text.substr(0, size)) fields[count] = fields[count] * 10 + digit - '0';
    text.remove_prefix(size);
  }
  return count;
}

/// Accepts Z, UTC or GMT, a signed offset, or both. A zone's name may follow an offset.
std::optional<std::chrono::minutes> parse_utc_offset(std::string_view zone) {
  skip_spaces(zone);
  for (const std::string_view name : {"z", "utc", "gmt"}) {
    if (!equals_ignoring_case(zone.substr(0, name.size()), name)) continue;
    zone.remove_prefix(name.size());
    skip_spaces(zone);
    if (zone.empty() || zone.starts_with('[')) return std::chrono::minutes(0);
  }
  if (!starts_with_separator(zone, "+-")) return std::nullopt;
  const int sign = zone[0] == '-' ? -1 : 1;
  zone.remove_prefix(1);
  std::array<int, 3> fields{};
  if (take_clock_fields(zone, fields) > 2 || fields[0] > 14 || fields[1] > 59) return std::nullopt;
  return std::chrono::minutes(sign * (60 * fields[0] + fields[1]));
}

}  // namespace

std::optional<TimeOfDay> parse_time_of_day(std::string_view text) {
  std::array<int, 3> fields{};
  TimeOfDay time{.field_count = take_clock_fields(text, fields)};
  if (time.field_count == fields.size()) {
    if (starts_with_separator(text, ".,:")) text.remove_prefix(1);
    time.fraction = text.substr(0, count_digits(text));
    text.remove_prefix(time.fraction.size());
  }
  auto [hour, minute, second] = fields;
  std::string_view rest = text;
  if (const char marker = take_meridiem_marker(rest); marker != '\0') {
    text = rest;
    if (hour <= 12) hour = hour % 12 + (marker == 'p' ? 12 : 0);
  }
  time.clock_time = std::chrono::seconds(3600 * hour + 60 * minute + second);
  // The second 60 is a leap second, and 24:00 is the end of the day.
  if (time.field_count == 0 || minute > 59 || second > 60 || time.clock_time > std::chrono::days(1))
    return std::nullopt;
  time.zone = text.substr(0, text.find_last_not_of(' ') + 1);
  time.utc_offset = parse_utc_offset(time.zone);
  return time;
}

std::string format_time_of_day(const TimeOfDay& time) {
  const std::chrono::hh_mm_ss clock(time.clock_time);
  const std::array fields{clock.hours().count(), clock.minutes().count(), clock.seconds().count()};
  std::string text;
  for (size_t index = 0; index < time.field_count; ++index) {
    if (index > 0) text += ':';
    text += static_cast<char>('0' + fields[index] / 10);
    text += static_cast<char>('0' + fields[index] % 10);
  }
  if (!time.fraction.empty()) text += '.';
  return text.append(time.fraction).append(time.zone);
}

void append_canonical_time(std::string& date_text, TimeOfDay time) {
  time.field_count = 3;
  time.fraction = time.fraction.substr(0, time.fraction.find_last_not_of('0') + 1);
  // Unlike "Z", "+" precedes a point and every digit.
  if (time.utc_offset) time.zone = "+00:00";
  if (time.clock_time.count() == 0 && time.fraction.empty() && time.zone.empty()) return;
  date_text += time.utc_offset ? 'T' : ' ';
  date_text += format_time_of_day(time);
}

}  // namespace alate
