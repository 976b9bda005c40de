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

std::string format_date(std::chrono::year_month_day date) {
  return fmt::format("{:04}-{:02}-{:02}", int{date.year()}, unsigned{date.month()},
                     unsigned{date.day()});
}

}  // namespace alate
