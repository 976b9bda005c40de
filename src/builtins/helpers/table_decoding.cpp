#include "builtins/helpers/table_conversion.h"
#include "data/bignum.h"
#include "data/dates.h"
#include "data/errors.h"
#include "data/lists.h"
#include "data/time_of_day.h"
#include "value/call_limits.h"
#include "value/utf8.h"

namespace alate {
namespace {

/// Writes the dates or timestamps of one column as `parse-dates` does.
class TimeFormatter {
 public:
  explicit TimeFormatter(const ColumnHeader& header)
      : header_(header),
        units_per_second_(static_cast<int64_t>(compute_power_of_ten(header.scale))) {}

  const std::string& format_day(int64_t day) {
    using namespace std::chrono;
    constexpr int64_t kFirstDay = sys_days(year(1) / 1 / 1).time_since_epoch().count();
    constexpr int64_t kLastDay = sys_days(year(9999) / 12 / 31).time_since_epoch().count();
    if (day < kFirstDay || day > kLastDay) throw_range_error();
    if (std::exchange(last_day_, day) != day) date_text_ = format_date(sys_days(days(day)));
    return date_text_;
  }

  const std::string& format_timestamp(int64_t unit_count) {
    if (unit_count == INT64_MAX || unit_count <= -INT64_MAX) throw_range_error();  // Infinities.
    const int64_t units_per_day = units_per_second_ * 86400;
    const int64_t clock_units = (unit_count % units_per_day + units_per_day) % units_per_day;
    // The leading 1 keeps the zeros.
    const fmt::format_int digits(units_per_second_ + clock_units % units_per_second_);
    const std::string_view fraction(digits.data() + 1, digits.size() - 1);
    const bool is_utc = header_.type == ColumnType::kUtcTimestamp;
    text_ = format_day(unit_count / units_per_day - (unit_count % units_per_day < 0));
    text_ += is_utc ? 'T' : ' ';
    return text_ +=
           format_time_of_day({.clock_time = std::chrono::seconds(clock_units / units_per_second_),
                               .field_count = 3,
                               .fraction = fraction.substr(0, fraction.find_last_not_of('0') + 1),
                               .zone = is_utc ? "+00:00" : ""});
  }

 private:
  [[noreturn]] void throw_range_error() const {
    throw_error("the column {} has a date outside the years 1 to 9999; cast it to VARCHAR",
                header_.name);
  }

  const ColumnHeader& header_;
  const int64_t units_per_second_;
  int64_t last_day_ = INT64_MIN;
  std::string date_text_;
  std::string text_;
};

/// `convert(chunk, row)` returns a value that is not null.
VectorRef build_column(Heap& heap, const TableView& table, size_t index, auto&& convert) {
  const VectorRef vector = heap.make_vector(table.row_count, kFalse);
  const ColumnHeader& header = table.headers[index];
  size_t start = 0;
  for (const TableChunk& chunk : table.chunks) {
    check_cancellation();
    const ColumnChunk& column = chunk.columns[index];
    for (size_t row = 0; row < chunk.row_count; ++row) {
      if (!column.is_null(row)) {
        // The first collection scans all of a new vector.
        initialize_slot(vector, start + row, convert(column, row));
      } else if (header.type == ColumnType::kBoolean) {
        throw_error(
            "the boolean column {0} has nulls, which #f cannot tell from false; cast it, as in "
            "CAST({0} AS INTEGER), or omit it",
            header.name);
      }
    }
    start += chunk.row_count;
  }
  return vector;
}

VectorRef decode_column(Heap& heap, const TableView& table, size_t index) {
  const ColumnHeader& header = table.headers[index];
  const auto convert_values = [&]<typename T>(auto convert) {
    return build_column(heap, table, index, [&](const ColumnChunk& column, size_t row) -> Value {
      return convert(column.get_value<T>(row));
    });
  };
  switch (header.type) {
    case ColumnType::kNull:
    case ColumnType::kBoolean:
      return convert_values.operator()<uint8_t>(
          [](uint8_t byte) { return Value::from_boolean(byte != 0); });
    case ColumnType::kInteger:
      return convert_values.operator()<int64_t>(
          [&](int64_t number) { return make_integer(heap, number); });
    case ColumnType::kFloat:
      return convert_values.operator()<double>(
          [&](double number) { return heap.make_float(number); });
    case ColumnType::kDecimal:
      return convert_values.operator()<Decimal>([&, divisor = make_wide_integer(
                                                        heap, compute_power_of_ten(header.scale))](
                                                    Decimal units) {
        const auto magnitude = static_cast<WideMagnitude>(units);
        return divide_numbers(
            heap, make_wide_integer(heap, units < 0 ? -magnitude : magnitude, units < 0), divisor);
      });
    case ColumnType::kString:
      return build_column(heap, table, index, [&](const ColumnChunk& column, size_t row) -> Value {
        return heap.make_string(column.get_string(row));
      });
    default:
      TimeFormatter formatter(header);
      return convert_values.operator()<int64_t>([&](int64_t time) {
        return heap.make_string(header.type == ColumnType::kDate
                                    ? formatter.format_day(time)
                                    : formatter.format_timestamp(time));
      });
  }
}

}  // namespace

Value decode_table(Heap& heap, const TableView& table) {
  ListBuilder columns(heap);
  for (size_t index = 0; index < table.headers.size(); ++index) {
    const Value name = intern_symbol(encode_utf8(decode_utf8(table.headers[index].name)));
    columns.append_element(heap.make_pair(name, decode_column(heap, table, index)));
  }
  heap.charge_fuel(table.row_count * table.headers.size());
  return columns.finish_list();
}

}  // namespace alate
