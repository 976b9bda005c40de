#include <array>

#include "builtins/helpers/table_conversion.h"
#include "data/bignum.h"
#include "data/errors.h"
#include "data/lists.h"
#include "value/call_limits.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using Column = std::span<const Value>;

[[noreturn]] void throw_value_error(const ColumnHeader& header, std::string_view problem,
                                    Value value) {
  throw SchemeError(fmt::format("the column {} {}:", header.name, problem), {value});
}

ColumnType get_value_type(const ColumnHeader& header, Value value) {
  if (is_float(value)) return ColumnType::kFloat;
  if (value.is_fixnum()) return ColumnType::kInteger;
  if (StringRef::matches(value) || is_symbol(value)) return ColumnType::kString;
  if (convert_to_int64(value)) return ColumnType::kInteger;
  if (value == kTrue) return ColumnType::kBoolean;
  if (is_exact_number(value)) return ColumnType::kDecimal;
  throw_value_error(header, "has a value that is no number, string, symbol or boolean", value);
}

bool is_numeric(ColumnType type) {
  return type >= ColumnType::kInteger && type <= ColumnType::kDecimal;
}

/// Returns nothing unless the exact `number` has at most `scale` digits after the point, and fits.
std::optional<Decimal> convert_to_decimal(Value number, uint8_t scale) {
  WideInteger numerator = 0;
  WideInteger denominator = 1;
  const Decimal unit_count = compute_power_of_ten(scale);
  Decimal result = 0;
  if (!load_wide_integer(get_numerator(number), numerator) ||
      !load_wide_integer(get_denominator(number), denominator) || unit_count % denominator != 0 ||
      __builtin_mul_overflow(numerator, unit_count / denominator, &result))
    return std::nullopt;
  constexpr Decimal kLimit = compute_power_of_ten(kMaxDecimalDigitCount);
  return -kLimit < result && result < kLimit ? std::optional(result) : std::nullopt;
}

[[noreturn]] void throw_decimal_error(const ColumnHeader& header, Value value) {
  throw_value_error(header, "needs a decimal of over 38 digits; convert it with `inexact`", value);
}

ColumnHeader infer_header(std::string name, Column column) {
  ColumnHeader header{std::move(name)};
  for (const Value value : column) {
    if (value.is_false()) continue;
    const ColumnType type = get_value_type(header, value);
    if (type == header.type) continue;
    if (header.type != ColumnType::kNull && !(is_numeric(type) && is_numeric(header.type)))
      throw_value_error(header, "has values of several types; the first of another is", value);
    if (header.type != ColumnType::kFloat)
      header.type = type == ColumnType::kFloat ? type : std::max(type, header.type);
  }
  if (header.type == ColumnType::kNull && !column.empty()) header.type = ColumnType::kBoolean;
  if (header.type != ColumnType::kDecimal) return header;
  for (const Value value : column) {
    while (is_ratio(value) && !convert_to_decimal(value, header.scale)) {
      if (++header.scale > kMaxDecimalDigitCount) throw_decimal_error(header, value);
    }
  }
  return header;
}

double convert_to_float(const ColumnHeader& header, Heap& heap, Value value) {
  const double number = convert_to_double(value);
  if (is_exact_integer(value) && !std::is_eq(compare_numbers(value, heap.make_float(number))))
    throw_value_error(header, "has floats, and an integer that no float equals", value);
  return number;
}

void write_chunk(Heap& heap, HelperChannel& channel, const ColumnHeader& header, Column values) {
  const size_t row_count = values.size();
  std::array<char, get_validity_size(kMaxChunkRowCount)> bits{};
  ByteView validity;
  if (header.type != ColumnType::kBoolean && std::ranges::count(values, kFalse) > 0) {
    for (size_t row = 0; row < row_count; ++row)
      bits[row / 8] = static_cast<char>(bits[row / 8] | !values[row].is_false() << (row % 8));
    validity = {bits.data(), get_validity_size(row_count)};
  }
  const auto write_values = [&]<typename T>(auto convert) {
    write_column_chunk<T>(channel, row_count, validity,
                          [&](size_t row) { return convert(values[row]); });
  };
  std::string text;
  size_t checked_size = channel.get_size();
  switch (header.type) {
    case ColumnType::kInteger:
      return write_values.operator()<int64_t>([](Value value) {
        return value.is_fixnum() ? value.get_fixnum() : convert_to_int64(value).value();
      });
    case ColumnType::kFloat:
      return write_values.operator()<double>([&](Value value) {
        return is_float(value) ? get_float(value) : convert_to_float(header, heap, value);
      });
    case ColumnType::kDecimal:
      return write_values.operator()<Decimal>([&](Value value) {
        if (const auto decimal = convert_to_decimal(value, header.scale)) return *decimal;
        throw_decimal_error(header, value);
      });
    case ColumnType::kString:
      return write_values.operator()<ByteView>([&](Value value) -> ByteView {
        if (channel.get_size() - checked_size > kMinTemporaryLimit)
          check_temporary_size(checked_size = channel.get_size(), "the tables of the query");
        if (is_symbol(value)) return get_symbol_name(value);
        text.clear();
        for (const char32_t character : get_text(StringRef(value))) append_utf8(text, character);
        return text;
      });
    default:
      return write_values.operator()<bool>([](Value value) { return value == kTrue; });
  }
}

}  // namespace

void encode_table(Heap& heap, Value columns, HelperChannel& channel) {
  std::vector<ColumnHeader> headers;
  std::vector<Column> values;
  for (const Value entry : ListElements(columns)) {
    const auto pair = convert_argument<PairRef>(entry);
    const Value name = convert_argument<Symbol&>(pair.get_car()).get_value();
    values.push_back(convert_argument<VectorRef>(pair.get_cdr()).get_slots());
    if (values.back().size() != values.front().size()) throw_error("the columns differ in length");
    headers.push_back(infer_header(std::string(get_symbol_name(name)), values.back()));
  }
  write_column_headers(channel, headers);
  const size_t row_count = values.empty() ? 0 : values.front().size();
  for (size_t start = 0; start < row_count; start += kMaxChunkRowCount) {
    const size_t count = std::min(kMaxChunkRowCount, row_count - start);
    channel.write_varint(count);
    for (size_t index = 0; index < headers.size(); ++index)
      write_chunk(heap, channel, headers[index], values[index].subspan(start, count));
    check_cancellation();
    check_temporary_size(channel.get_size(), "the tables of the query");
  }
  channel.write_varint(0);
  heap.charge_fuel(row_count * headers.size());
}

}  // namespace alate
