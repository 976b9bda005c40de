#include "data/dates.h"

#include <fmt/format.h>

#include <array>

#include "base/ascii.h"

namespace alate {
namespace {

constexpr std::string_view kMonthNames[] = {"january",   "february", "march",    "april",
                                            "may",       "june",     "july",     "august",
                                            "september", "october",  "november", "december"};

struct DateField {
  unsigned number = 0;
  size_t digit_count = 0;  // Zero for the name of a month.
};

std::optional<DateField> take_field(std::string_view& text) {
  DateField field;
  for (; !text.empty() && is_ascii_digit(text[0]); text.remove_prefix(1), ++field.digit_count) {
    field.number = field.number * 10 + (text[0] - '0');
  }
  if (field.digit_count > 0) return field;
  for (const std::string_view name : kMonthNames) {
    ++field.number;
    const size_t length = std::ranges::mismatch(text, name, {}, downcase_ascii).in1 - text.begin();
    if (length < 3) continue;
    text.remove_prefix(length);
    return field;
  }
  return std::nullopt;
}

/// Returns the year, the month and the day.
std::optional<std::array<DateField, 3>> take_fields(std::string_view& text, DateOrder order) {
  std::array<DateField, 3> fields;
  for (size_t index = 0; index < fields.size(); ++index) {
    if (index > 0) text.remove_prefix(std::min(text.find_first_not_of("-/., "), text.size()));
    const std::optional<DateField> field = take_field(text);
    if (!field) return std::nullopt;
    if (const unsigned number = field->number; index == 0 && field->digit_count == 8) {
      return {{{{number / 10000, 4}, {number / 100 % 100, 2}, {number % 100, 2}}}};
    }
    fields[index] = *field;
  }
  if (fields[0].digit_count == 4 || order == DateOrder::kYearFirst) return fields;
  const bool is_day_first =
      fields[1].digit_count == 0 || (fields[0].digit_count != 0 && order == DateOrder::kDayFirst);
  return {{fields[2], fields[is_day_first], fields[!is_day_first]}};
}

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

/// `time` is a separator and a digit, followed by the rest of a time of day.
std::string format_time(std::string_view time) {
  std::string text(time);
  const size_t digit_count = std::min(text.find_first_not_of("0123456789", 1), text.size()) - 1;
  if (digit_count % 2 == 1) text.insert(text.begin() + 1, '0');
  const size_t end = std::min(text.find_first_not_of("0123456789:.,", 1), text.size());
  std::string_view rest = std::string_view(text).substr(end);
  const char marker = take_meridiem_marker(rest);
  if (marker == '\0') return text;
  const bool is_afternoon = marker == 'p';
  text.erase(end, text.size() - rest.size() - end);
  if (const int hour = (text[1] - '0') * 10 + (text[2] - '0'); hour <= 12)
    text.replace(1, 2, fmt::format("{:02}", hour % 12 + (is_afternoon ? 12 : 0)));
  return text;
}

}  // namespace

std::optional<ParsedDate> parse_date(std::string_view text, DateOrder order) {
  const auto fields = take_fields(text, order);
  if (!fields) return std::nullopt;
  auto [year, month, day] = *fields;
  const bool has_time =
      text.size() > 1 && (text[0] == 'T' || text[0] == ' ') && is_ascii_digit(text[1]);
  if ((!text.empty() && !has_time) || (year.digit_count != 2 && year.digit_count != 4) ||
      month.digit_count > 2 || day.digit_count == 0 || day.digit_count > 2) {
    return std::nullopt;
  }
  if (year.digit_count == 2) year.number += year.number < 69 ? 2000 : 1900;
  const auto date = std::chrono::year(static_cast<int>(year.number)) /
                    std::chrono::month(month.number) / std::chrono::day(day.number);
  return date.ok() ? std::optional(ParsedDate{date, text}) : std::nullopt;
}

std::string format_date(const ParsedDate& parsed) {
  return fmt::format("{:04}-{:02}-{:02}{}", int{parsed.date.year()}, unsigned{parsed.date.month()},
                     unsigned{parsed.date.day()},
                     parsed.time.empty() ? "" : format_time(parsed.time));
}

}  // namespace alate
