#include "data/dates.h"

#include "data/errors.h"
#include "data/lists.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

DateOrder convert_order(Value name) {
  if (name == intern_symbol("month-first")) return DateOrder::kMonthFirst;
  if (name == intern_symbol("day-first")) return DateOrder::kDayFirst;
  throw_type_error("month-first or day-first", name);
}

/// The text of a cell of a date column; empty for a missing value.
std::string get_date_text(Value cell) {
  if (cell.is_fixnum()) return std::to_string(cell.get_fixnum());
  return cell.is_false() ? "" : convert_argument<std::string>(cell);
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

Value parse_dates(Heap& heap, Value dates, std::optional<Value> order_name) {
  std::vector<Value> cells;
  if (VectorRef::matches(dates)) {
    std::ranges::copy(VectorRef(dates).get_slots(), std::back_inserter(cells));
  } else {
    cells = get_list_elements(dates);
  }
  const DateOrder order = order_name ? convert_order(*order_name) : infer_order(cells);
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
  return VectorRef::matches(dates) ? heap.make_object(ObjectType::kVector, cells)
                                   : heap.make_list(cells);
}

constexpr Builtin kDateBuiltins[] = {
    {.signature = "(parse-dates dates [order])",
     .summary = "Converts a list or vector of dates as files write them to strings of the form "
                "YYYY-MM-DD. `order`, 'month-first or 'day-first, is needed if no date shows it.",
     .entry = invoke_builtin<parse_dates>},
};
const BuiltinTopic kTopic("Dates", kDateBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
