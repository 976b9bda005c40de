#include "data/dates.h"

#include "data/date_column.h"
#include "data/errors.h"
#include "data/lists.h"
#include "data/time_of_day.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

DateOrder convert_order(Value name) {
  if (name == intern_symbol("month-first")) return DateOrder::kMonthFirst;
  if (name == intern_symbol("day-first")) return DateOrder::kDayFirst;
  if (name == intern_symbol("year-first")) return DateOrder::kYearFirst;
  throw_type_error("month-first, day-first or year-first", name);
}

Value parse_dates(Heap& heap, Value dates, std::optional<Value> order_name) {
  std::vector<Value> cells;
  if (VectorRef::matches(dates)) {
    std::ranges::copy(VectorRef(dates).get_slots(), std::back_inserter(cells));
  } else {
    cells = get_list_elements(dates);
  }
  normalize_dates(heap, cells,
                  order_name ? std::optional(convert_order(*order_name)) : std::nullopt);
  return VectorRef::matches(dates) ? heap.make_object(ObjectType::kVector, cells)
                                   : heap.make_list(cells);
}

/// The result refers to `text`.
ParsedDate convert_date(const std::string& text) {
  const std::optional<ParsedDate> parsed = parse_date(text, DateOrder::kMonthFirst);
  if (!parsed || parsed != parse_date(text, DateOrder::kDayFirst)) {
    throw_error("\"{:.60}\" is not a date of the form YYYY-MM-DD{}", text,
                is_date(text) ? "; convert its column with parse-dates" : "");
  }
  return *parsed;
}

/// Returns nothing unless `string` is a valid date of exactly the form YYYY-MM-DD.
std::optional<std::chrono::year_month_day> read_plain_date(StringRef string) {
  const std::u32string_view text = get_text(string);
  if (text.size() != 10 || text[4] != '-' || text[7] != '-') return std::nullopt;
  unsigned number = 0;
  for (const size_t index : {0, 1, 2, 3, 5, 6, 8, 9}) {
    if (text[index] < '0' || text[index] > '9') return std::nullopt;
    number = 10 * number + (text[index] - '0');
  }
  const auto date = std::chrono::year(static_cast<int>(number / 10'000)) /
                    std::chrono::month(number / 100 % 100) / std::chrono::day(number % 100);
  return date.ok() ? std::optional(date) : std::nullopt;
}

/// Ignores any time of day.
std::chrono::year_month_day read_date(StringRef string) {
  const auto date = read_plain_date(string);
  return date ? *date : convert_date(encode_utf8(string)).date;
}

int64_t count_days(std::chrono::sys_days start, std::chrono::sys_days end) {
  return (end - start).count();
}

Value count_days_between(StringRef start, StringRef end) {
  return Value::from_fixnum(count_days(read_date(start), read_date(end)));
}

std::string add_days(StringRef string, int64_t day_count) {
  const std::string text = encode_utf8(string);
  const auto plain_date = read_plain_date(string);
  const ParsedDate parsed = plain_date ? ParsedDate{*plain_date} : convert_date(text);
  if (day_count < count_days(parsed.date, std::chrono::year(0) / 1 / 1) ||
      day_count > count_days(parsed.date, std::chrono::year(9999) / 12 / 31)) {
    throw_error("{} plus {} days is outside the years [0, 9999]", text, day_count);
  }
  std::string result =
      format_date(std::chrono::sys_days(parsed.date) + std::chrono::days(day_count));
  if (parsed.time.empty()) return result;
  const std::optional<TimeOfDay> time = parse_time_of_day(parsed.time.substr(1));
  if (!time) throw_error("\"{:.60}\" has an invalid time of day", text);
  return result + parsed.time[0] + format_time_of_day(*time);
}

double compute_elapsed_year_fraction(std::chrono::year_month_day date) {
  return static_cast<double>(count_days(date.year() / 1 / 1, date)) /
         (date.year().is_leap() ? 366 : 365);
}

double compute_year_fraction(StringRef start_text, StringRef end_text, Symbol& convention) {
  auto start = read_date(start_text);
  auto end = read_date(end_text);
  const double sign = end < start ? -1 : 1;
  if (end < start) std::swap(start, end);
  const std::string_view name = convention.get_name();
  if (name == "actual/360" || name == "actual/365") {
    return sign * static_cast<double>(count_days(start, end)) / (name == "actual/360" ? 360 : 365);
  }
  const double year_count = int{end.year()} - int{start.year()};
  if (name == "actual/actual") {
    return sign * (year_count +
                   (compute_elapsed_year_fraction(end) - compute_elapsed_year_fraction(start)));
  }
  if (name != "thirty/360" && name != "thirty-e/360") {
    throw_type_error("actual/360, actual/365, actual/actual, thirty/360 or thirty-e/360",
                     convention.get_value());
  }
  const auto get_day_of_year = [](std::chrono::year_month_day date, unsigned max_day) {
    return 30.0 * (unsigned{date.month()} - 1) + std::min(unsigned{date.day()}, max_day);
  };
  const unsigned max_end_day = name == "thirty/360" && unsigned{start.day()} < 30 ? 31 : 30;
  return sign *
         (360 * year_count + get_day_of_year(end, max_end_day) - get_day_of_year(start, 30)) / 360;
}

constexpr Builtin kDateBuiltins[] = {
    {.signature = "(date-add-days date day-count)",
     .summary = "Returns the date `day-count` days after `date`, a string of the form YYYY-MM-DD.",
     .entry = invoke_builtin<add_days>},
    {.signature = "(days-between start end)",
     .summary = "Returns the number of calendar days from the date `start` to the date `end`.",
     .entry = invoke_builtin<count_days_between>},
    {.signature = "(year-fraction start end convention)",
     .summary = "Returns the years from the date `start` to the date `end`. `convention` is "
                "'actual/360, 'actual/365, 'actual/actual, 'thirty/360 or 'thirty-e/360.",
     .entry = invoke_builtin<compute_year_fraction>},
    {.signature = "(parse-dates dates [order])",
     .summary = "Converts a list or vector of dates as files write them to strings of the form "
                "YYYY-MM-DD, which `string<?` orders by time. A time with a UTC offset is "
                "converted to UTC. `order`, 'month-first, 'day-first or 'year-first, is needed if "
                "no date shows it.",
     .entry = invoke_builtin<parse_dates>},
};
const BuiltinTopic kTopic("Dates", kDateBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
