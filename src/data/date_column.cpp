#include "data/date_column.h"

#include <map>

#include "data/csv/cell_syntax.h"
#include "data/errors.h"
#include "data/time_of_day.h"
#include "value/utf8.h"

namespace alate {
namespace {

/// The text of a cell of a date column; empty for a missing value.
std::string get_date_text(Value cell) {
  if (cell.is_fixnum()) return std::to_string(cell.get_fixnum());
  if (cell.is_false()) return "";
  if (!StringRef::matches(cell)) throw_type_error("a string", cell);
  const std::string text = encode_utf8(StringRef(cell));
  return is_missing_marker(text) ? "" : text;
}

/// The order that the first date with only one reading needs. Without one, numbers between points
/// are day first.
DateOrder infer_day_and_month_order(std::span<const Value> cells) {
  std::string ambiguous_text;
  for (const Value cell : cells) {
    const std::string text = get_date_text(cell);
    const auto month_first = parse_date(text, DateOrder::kMonthFirst);
    const auto day_first = parse_date(text, DateOrder::kDayFirst);
    if (month_first == day_first) continue;
    if (!month_first || !day_first)
      return day_first ? DateOrder::kDayFirst : DateOrder::kMonthFirst;
    const bool has_points = text[text.find_first_not_of("0123456789")] == '.';
    if (ambiguous_text.empty() && !has_points) ambiguous_text = text;
  }
  if (ambiguous_text.empty()) return DateOrder::kDayFirst;
  throw_error("\"{}\" is ambiguous; pass 'month-first or 'day-first to parse-dates",
              ambiguous_text);
}

/// The sum of the distances in days between successive dates, if all `cells` fit `order`.
std::optional<int64_t> sum_date_distances(std::span<const Value> cells, DateOrder order) {
  int64_t sum = 0;
  std::optional<std::chrono::sys_days> previous;
  for (const Value cell : cells) {
    const std::string text = get_date_text(cell);
    if (text.empty()) continue;
    const std::optional<ParsedDate> parsed = parse_date(text, order);
    if (!parsed) return std::nullopt;
    const std::chrono::sys_days date = parsed->date;
    sum += std::abs((date - previous.value_or(date)).count());
    previous = date;
  }
  return sum;
}

/// A two-digit year may come first. It is last only if that puts the dates much closer together.
DateOrder infer_order(std::span<const Value> cells) {
  const DateOrder order = infer_day_and_month_order(cells);
  const auto is_reordered = [order](Value cell) {
    const std::string text = get_date_text(cell);
    return parse_date(text, order) != parse_date(text, DateOrder::kYearFirst);
  };
  const auto example = std::ranges::find_if(cells, is_reordered);
  if (example == cells.end()) return order;
  const std::optional<int64_t> year_first = sum_date_distances(cells, DateOrder::kYearFirst);
  const std::optional<int64_t> year_last = sum_date_distances(cells, order);
  if (!year_first) return order;
  // With points or a month's name, the year is last by convention.
  std::string date = get_date_text(*example);
  if (const auto parsed = parse_date(date, DateOrder::kYearFirst))
    date.resize(date.size() - parsed->time.size());
  const bool is_conventional = date.find_first_not_of("0123456789/- ") != std::string::npos;
  if (year_last &&
      (is_conventional ? *year_last <= 2 * *year_first : 2 * *year_last <= *year_first))
    return order;
  throw_error("\"{}\" is ambiguous; pass 'year-first or '{}-first to parse-dates",
              get_date_text(*example), order == DateOrder::kDayFirst ? "day" : "month");
}

/// Writes the timestamps of one column so that the order of their texts is their order in time.
class TimestampFormatter {
 public:
  /// `parsed` has a time of day, and is the cell at `index`.
  std::string format_timestamp(const ParsedDate& parsed, size_t index) {
    std::optional<TimeOfDay> time = parse_time_of_day(parsed.time.substr(1));
    if (!time)
      throw_error("the time of day \"{:.60}\" at index {} is invalid", parsed.time.substr(1),
                  index);
    const std::chrono::sys_seconds instant = std::chrono::sys_days(parsed.date) + time->clock_time -
                                             time->utc_offset.value_or(std::chrono::minutes(0));
    const auto date = std::chrono::floor<std::chrono::days>(instant);
    time->clock_time = instant - date;
    if (time->utc_offset)
      time = {time->clock_time, 0, time->fraction, "+00:00", std::chrono::minutes(0)};
    const auto zone = zone_indexes_.try_emplace(std::string(time->zone), index).first;
    timestamps_.push_back({instant, index, zone->second});
    std::string text = format_date(date);
    append_canonical_time(text, *time);
    return text;
  }

  /// Throws if the order of two timestamps depends on the unknown offset of a zone.
  void check_zones() {
    constexpr std::chrono::hours kMaxOffsetDifference(26);
    if (zone_indexes_.size() < 2) return;
    std::ranges::stable_sort(timestamps_, {}, &Timestamp::instant);
    const auto conflict =
        std::ranges::adjacent_find(timestamps_, [&](const Timestamp& left, const Timestamp& right) {
          return left.zone_index != right.zone_index &&
                 right.instant - left.instant <= kMaxOffsetDifference;
        });
    if (conflict == timestamps_.end()) return;
    throw_error(
        "the order of the times at index {} and index {} is unknown, because their time zones "
        "differ; write each zone as a UTC offset, such as -05:00",
        conflict[0].index, conflict[1].index);
  }

 private:
  struct Timestamp {
    std::chrono::sys_seconds instant;  ///< As if the zone were UTC, where its offset is unknown.
    size_t index;
    size_t zone_index;
  };

  std::map<std::string, size_t> zone_indexes_;  // The index of the first cell in each zone.
  std::vector<Timestamp> timestamps_;
};

}  // namespace

void normalize_dates(Heap& heap, std::span<Value> cells, std::optional<DateOrder> declared_order) {
  const DateOrder order = declared_order ? *declared_order : infer_order(cells);
  TimestampFormatter formatter;
  for (size_t index = 0; index < cells.size(); ++index) {
    const std::string text = get_date_text(cells[index]);
    const std::optional<ParsedDate> parsed = parse_date(text, order);
    if (!parsed && !text.empty()) {
      throw_error("\"{:.60}\" at index {} is not a date{}", text, index,
                  is_date(text) ? " with the order of day and month of the others" : "");
    }
    cells[index] = kFalse;
    if (!parsed) continue;
    cells[index] =
        heap.make_string(parsed->time.empty() ? format_date(parsed->date)
                                              : formatter.format_timestamp(*parsed, index));
  }
  formatter.check_zones();
  heap.charge_fuel(50 * cells.size());
}

}  // namespace alate
