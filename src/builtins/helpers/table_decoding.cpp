#include <bit>

#include "base/parallel_steps.h"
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
    TimeOfDay time{.clock_time = std::chrono::seconds(clock_units / units_per_second_),
                   .fraction = {digits.data() + 1, digits.size() - 1}};
    if (header_.type == ColumnType::kUtcTimestamp) time.utc_offset = std::chrono::minutes(0);
    text_ = format_day(unit_count / units_per_day - (unit_count % units_per_day < 0));
    append_canonical_time(text_, time);
    return text_;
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

size_t count_string_words(size_t length) {
  return Header(ObjectType::kString, length * sizeof(char32_t)).get_word_count();
}

/// Fills the part of a column's vector that one ColumnChunk has. `fill_slots` does not use the
/// heap, so it can run on any thread.
class ChunkDecoder {
 public:
  ChunkDecoder(const ColumnHeader& header, const ColumnChunk& column, std::span<Value> slots)
      : header_(header), column_(column), slots_(slots) {}

  /// Reserves an upper bound for the strings of the dictionary.
  void allocate_strings(Heap& heap) {
    if (header_.type == ColumnType::kString) {
      for (size_t index = 0; index < column_.entry_count; ++index)
        free_word_count_ += count_string_words(column_.get_entry(index).size());
    } else if (header_.type > ColumnType::kString) {
      free_word_count_ = column_.entry_count * count_string_words(get_max_time_length());
    }
    free_words_ = heap.allocate_words(free_word_count_);
  }

  /// Leaves the work that needs further allocation to `finish`.
  void fill_slots() {
    switch (header_.type) {
      case ColumnType::kNull:
      case ColumnType::kBoolean:
        return fill_booleans();
      case ColumnType::kInteger:
        return fill_immediates([](uint64_t word) {
          const auto number = static_cast<int64_t>(word);
          return std::pair(Value::from_fixnum(number), Value::fits_fixnum(number));
        });
      case ColumnType::kFloat:
        return fill_immediates([](uint64_t word) {
          const Value value = Value::encode_float(std::bit_cast<double>(word));
          return std::pair(value, value.is_immediate_float());
        });
      case ColumnType::kDecimal:
        needs_heap_ = true;
        return;
      case ColumnType::kString:
        return fill_from_dictionary(
            [&](size_t index) { return create_string(column_.get_entry(index)); });
      default:
        TimeFormatter formatter(header_);
        return fill_from_dictionary([&](size_t index) {
          const auto time = column_.get_number_entry<int64_t>(index);
          return create_string(header_.type == ColumnType::kDate
                                   ? formatter.format_day(time)
                                   : formatter.format_timestamp(time));
        });
    }
  }

  void finish(Heap& heap) {
    if (!needs_heap_) return;
    if (header_.type == ColumnType::kInteger)
      return fill_rows(
          [&](uint64_t word) { return make_integer(heap, static_cast<int64_t>(word)); });
    if (header_.type == ColumnType::kFloat)
      return fill_rows([&](uint64_t word) { return heap.make_float(std::bit_cast<double>(word)); });
    const Value divisor = make_wide_integer(heap, compute_power_of_ten(header_.scale));
    fill_from_dictionary([&](size_t index) {
      const auto units = column_.get_number_entry<Decimal>(index);
      const auto magnitude = static_cast<WideMagnitude>(units);
      return divide_numbers(
          heap, make_wide_integer(heap, units < 0 ? -magnitude : magnitude, units < 0), divisor);
    });
  }

 private:
  size_t get_max_time_length() const {
    using namespace std::string_view_literals;
    if (header_.type == ColumnType::kDate) return "2027-01-08"sv.size();
    return "2027-01-08 09:30:00."sv.size() + header_.scale +
           (header_.type == ColumnType::kUtcTimestamp ? "+00:00"sv.size() : 0);
  }

  Value create_string(ByteView utf8) {
    const auto copy_characters = [&](auto characters) {
      const Header header(ObjectType::kString, characters.size() * sizeof(char32_t));
      if (header.get_word_count() > free_word_count_) throw_decode_error("a string has grown");
      const StringRef string(Heap::initialize_object(free_words_, header));
      free_words_ += header.get_word_count();
      free_word_count_ -= header.get_word_count();
      std::ranges::copy(characters, Heap::get_writable_elements(string).begin());
      return string;
    };
    return is_ascii(utf8) ? copy_characters(utf8) : copy_characters(decode_utf8(utf8));
  }

  /// Stores without a write barrier, because the first collection scans all of a new vector.
  void fill_rows(auto convert) {
    Value* const slots = slots_.data();
    column_.words.visit_words(0, slots_.size(),
                              [&](size_t row, uint64_t word) { slots[row] = convert(word); });
    if (column_.validity.empty()) return;
    for (size_t row = 0; row < slots_.size(); ++row)
      slots[row] = column_.is_null(row) ? kFalse : slots[row];
  }

  /// `convert` returns a Value and whether it is valid.
  void fill_immediates(auto convert) {
    bool is_complete = true;
    fill_rows([&](uint64_t word) {
      const auto [value, is_valid] = convert(word);
      if (is_valid) [[likely]]
        return value;
      is_complete = false;
      return kFalse;
    });
    needs_heap_ = !is_complete;
  }

  void fill_from_dictionary(auto convert_entry) {
    std::vector<Value> entries(std::max<size_t>(column_.entry_count, 1), kFalse);  // For nulls.
    for (size_t index = 0; index < column_.entry_count; ++index)
      entries[index] = convert_entry(index);
    fill_rows([values = std::span(entries)](uint64_t index) {
      if (index >= values.size()) throw_decode_error("an index is outside its dictionary");
      return values[index];
    });
  }

  void fill_booleans() {
    fill_rows([](uint64_t word) { return Value::from_boolean(word != 0); });
    if (header_.type == ColumnType::kBoolean && !column_.validity.empty()) {
      throw_error(
          "the boolean column {0} has nulls, which #f cannot tell from false; cast it, as in "
          "CAST({0} AS INTEGER), or omit it",
          header_.name);
    }
  }

  const ColumnHeader& header_;
  const ColumnChunk& column_;
  std::span<Value> slots_;
  Value* free_words_ = nullptr;
  size_t free_word_count_ = 0;
  bool needs_heap_ = false;
};

}  // namespace

Value decode_table(Heap& heap, const TableView& table, size_t thread_count) {
  ListBuilder columns(heap);
  std::vector<ChunkDecoder> decoders;
  for (size_t index = 0; index < table.headers.size(); ++index) {
    const ColumnHeader& header = table.headers[index];
    const Value vector = heap.allocate_object(ObjectType::kVector, table.row_count);
    columns.append_element(
        heap.make_pair(intern_symbol(encode_utf8(decode_utf8(header.name))), vector));
    for (const TableChunk& chunk : table.chunks) {
      decoders.emplace_back(header, chunk.columns[index],
                            std::span(vector.get_address() + 1 + chunk.first_row, chunk.row_count));
    }
  }
  const size_t value_count = table.row_count * table.headers.size();
  const auto visit_decoders = [&](size_t max_thread_count, auto visit) {
    run_parallel_steps(limit_thread_count(max_thread_count, value_count), decoders.size(),
                       [&](size_t index) {
                         check_cancellation();
                         visit(decoders[index]);
                       });
  };
  visit_decoders(1, [&](ChunkDecoder& decoder) { decoder.allocate_strings(heap); });
  visit_decoders(thread_count, [](ChunkDecoder& decoder) { decoder.fill_slots(); });
  visit_decoders(1, [&](ChunkDecoder& decoder) { decoder.finish(heap); });
  heap.charge_fuel(value_count);
  return columns.finish_list();
}

}  // namespace alate
