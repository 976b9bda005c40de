#include "data/date_column.h"

#include "data/errors.h"
#include "value/utf8.h"

namespace alate {
namespace {

/// The text of a cell of a date column; empty for a missing value.
std::string get_date_text(Value cell) {
  if (cell.is_fixnum()) return std::to_string(cell.get_fixnum());
  if (cell.is_false()) return "";
  if (!StringRef::matches(cell)) throw_type_error("a string", cell);
  return encode_utf8(StringRef(cell));
}

/// The order that the first date with only one reading needs.
DateOrder infer_order(std::span<const Value> cells) {
  std::string ambiguous_text;
  for (const Value cell : cells) {
    const std::string text = get_date_text(cell);
    const auto month_first = parse_date(text, DateOrder::kMonthFirst);
    const auto day_first = parse_date(text, DateOrder::kDayFirst);
    if (month_first == day_first) continue;
    if (!month_first || !day_first)
      return day_first ? DateOrder::kDayFirst : DateOrder::kMonthFirst;
    if (ambiguous_text.empty()) ambiguous_text = text;
  }
  if (ambiguous_text.empty()) return DateOrder::kMonthFirst;
  throw_error("\"{}\" is ambiguous; pass 'month-first or 'day-first to parse-dates",
              ambiguous_text);
}

}  // namespace

void normalize_dates(Heap& heap, std::span<Value> cells, std::optional<DateOrder> declared_order) {
  const DateOrder order = declared_order ? *declared_order : infer_order(cells);
  for (size_t index = 0; index < cells.size(); ++index) {
    const std::string text = get_date_text(cells[index]);
    const std::optional<ParsedDate> parsed = parse_date(text, order);
    if (!parsed && !text.empty()) {
      throw_error("\"{:.60}\" at index {} is not a date{}", text, index,
                  is_date(text) ? " with the order of day and month of the others" : "");
    }
    cells[index] = parsed ? heap.make_string(format_date(*parsed)) : kFalse;
  }
  heap.charge_fuel(50 * cells.size());
}

}  // namespace alate
