#include <bit>

#include "base/parallel_steps.h"
#include "builtins/helpers/table_conversion.h"
#include "data/bignum.h"
#include "data/errors.h"
#include "data/lists.h"
#include "helper/sql/table_writer.h"
#include "value/call_limits.h"
#include "value/utf8.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using Column = std::span<const Value>;

[[noreturn]] void throw_value_error(const ColumnHeader& header, std::string_view problem,
                                    Value value) {
  throw SchemeError(fmt::format("the column {} {}:", header.name, problem), {value});
}

/// A bit for each ColumnType, and one for any other value.
using TypeSet = uint32_t;

constexpr TypeSet get_type_bit(ColumnType type) { return 1U << static_cast<int>(type); }

constexpr TypeSet kUnsupportedType = 1U << 31;
constexpr TypeSet kExactTypes =
    get_type_bit(ColumnType::kInteger) | get_type_bit(ColumnType::kDecimal);
constexpr TypeSet kNumericTypes = kExactTypes | get_type_bit(ColumnType::kFloat);

TypeSet collect_types(Column values) {
  const auto classify_value = [](Value value) -> TypeSet {
    if (value.is_fixnum()) return get_type_bit(ColumnType::kInteger);
    if (is_float(value)) return get_type_bit(ColumnType::kFloat);
    if (value.is_false()) return 0;
    if (StringRef::matches(value) || is_symbol(value)) return get_type_bit(ColumnType::kString);
    if (value == kTrue) return get_type_bit(ColumnType::kBoolean);
    if (convert_to_int64(value)) return get_type_bit(ColumnType::kInteger);
    return is_exact_number(value) ? get_type_bit(ColumnType::kDecimal) : kUnsupportedType;
  };
  TypeSet types = 0;
  for (const Value value : values) types |= classify_value(value);
  return types;
}

bool fits_one_column(TypeSet types) {
  return (types & ~kNumericTypes) == 0 || (std::has_single_bit(types) && types != kUnsupportedType);
}

/// Throws for the first value of `column` that does not fit those before it.
void check_types(const ColumnHeader& header, Column column) {
  TypeSet types = 0;
  for (const Value& value : column) {
    types |= collect_types({&value, 1});
    if ((types & kUnsupportedType) != 0)
      throw_value_error(header, "has a value that is no number, string, symbol or boolean", value);
    if (!fits_one_column(types))
      throw_value_error(header, "has values of several types; the first of another is", value);
  }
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

void check_float_equals_integers(Heap& heap, const ColumnHeader& header, Column column) {
  for (const Value value : column) {
    if (is_exact_integer(value) &&
        !std::is_eq(compare_numbers(value, heap.make_float(convert_to_double(value)))))
      throw_value_error(header, "has floats, and an integer that no float equals", value);
  }
}

/// Sets the type and scale of `header`. `types` are those of `column`.
void resolve_header(Heap& heap, ColumnHeader& header, Column column, TypeSet types) {
  if (!fits_one_column(types)) check_types(header, column);
  if (types == 0) {
    header.type = column.empty() ? ColumnType::kNull : ColumnType::kBoolean;
  } else if ((types & get_type_bit(ColumnType::kFloat)) != 0) {
    header.type = ColumnType::kFloat;
    if ((types & kExactTypes) != 0) check_float_equals_integers(heap, header, column);
  } else {
    header.type = static_cast<ColumnType>(std::bit_width(types) - 1);
  }
  if (header.type != ColumnType::kDecimal) return;
  for (const Value value : column) {
    while (is_ratio(value) && !convert_to_decimal(value, header.scale)) {
      if (++header.scale > kMaxDecimalDigitCount) throw_decimal_error(header, value);
    }
  }
}

void check_size(size_t size, size_t max_size) {
  if (size <= max_size) return;
  throw SchemeError(
      ErrorKind::kLimit,
      fmt::format("the tables of the query exceed the available memory of {} bytes", max_size));
}

void encode_column(ChunkEncoder& encoder, const ColumnHeader& header, Column values,
                   size_t max_size) {
  const auto append_words = [&](auto convert) {
    encoder.append_rows(
        values.size(), [=](size_t row) { return values[row].is_false(); },
        [=](size_t row) { return convert(values[row]); });
  };
  const auto append_entries = [&](auto append_entry) {
    ChunkEncoder::EntryIndexes<Value> indexes;
    append_words([&](Value value) {
      return encoder.obtain_entry(indexes, value,
                                  [&](Bytes& bytes) { append_entry(bytes, value); });
    });
  };
  switch (header.type) {
    case ColumnType::kInteger:
      return append_words([](Value value) {
        return value.is_fixnum() ? value.get_fixnum() : convert_to_int64(value).value();
      });
    case ColumnType::kFloat:
      return append_words([](Value value) {
        return std::bit_cast<uint64_t>(is_float(value) ? get_float(value)
                                                       : convert_to_double(value));
      });
    case ColumnType::kDecimal:
      return append_entries([&](Bytes& bytes, Value value) {
        const std::optional<Decimal> decimal = convert_to_decimal(value, header.scale);
        if (!decimal) throw_decimal_error(header, value);
        bytes += view_as_bytes(&*decimal);
      });
    case ColumnType::kString:
      return append_entries([&](Bytes& bytes, Value value) {
        const size_t start = bytes.size();
        bytes +=
            is_symbol(value) ? get_symbol_name(value) : ByteView(encode_utf8(StringRef(value)));
        check_size(bytes.size(), max_size);
        if (bytes.size() - start > UINT32_MAX)
          throw_error("the column {} has a string of 4 GiB or more", header.name);
      });
    default:
      return encoder.append_rows(
          values.size(), [](size_t) { return false; },
          [=](size_t row) { return values[row] == kTrue; });
  }
}

}  // namespace

void encode_table(Heap& heap, Value columns, HelperChannel& channel, size_t thread_count) {
  std::vector<ColumnHeader> headers;
  std::vector<Column> values;
  for (const Value entry : ListElements(columns)) {
    const auto pair = convert_argument<PairRef>(entry);
    const Value name = convert_argument<Symbol&>(pair.get_car()).get_value();
    values.push_back(convert_argument<VectorRef>(pair.get_cdr()).get_slots());
    if (values.back().size() != values.front().size()) throw_error("the columns differ in length");
    headers.push_back({std::string(get_symbol_name(name))});
  }
  const size_t row_count = values.empty() ? 0 : values.front().size();
  // `visit(first_row, count)` runs on several threads, so it must not allocate in the heap.
  const auto visit_chunks = [&, max_count = compute_chunk_row_count(headers.size())](auto visit) {
    run_parallel_steps(limit_thread_count(thread_count, row_count * headers.size()),
                       (row_count + max_count - 1) / max_count, [&](size_t index) {
                         check_cancellation();
                         visit(index * max_count,
                               std::min(max_count, row_count - index * max_count));
                       });
  };

  std::vector<std::atomic<TypeSet>> types(headers.size());
  visit_chunks([&](size_t first_row, size_t count) {
    for (size_t index = 0; index < headers.size(); ++index)
      types[index] |= collect_types(values[index].subspan(first_row, count));
  });
  for (size_t index = 0; index < headers.size(); ++index)
    resolve_header(heap, headers[index], values[index], types[index]);

  TableWriter writer(channel, headers);
  const size_t max_size = get_temporary_limit();
  visit_chunks([&](size_t first_row, size_t count) {
    ChunkEncoder encoder(count, first_row);
    for (size_t index = 0; index < headers.size(); ++index) {
      encode_column(encoder, headers[index], values[index].subspan(first_row, count), max_size);
      encoder.finish_column(headers[index].type);
      check_size(encoder.get_content().size(), max_size);
    }
    check_size(writer.append_chunk(encoder), max_size);
  });
  writer.finish_table();
  heap.charge_fuel(row_count * headers.size());
}

}  // namespace alate
