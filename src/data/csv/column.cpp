#include "data/csv/column.h"

#include <array>

#include "data/arithmetic.h"
#include "data/errors.h"
#include "data/number_text.h"
#include "data/unicode.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// In the order of CsvColumnType.
constexpr std::string_view kTypeNames[] = {"auto",   "number", "integer", "float", "exact",
                                           "string", "symbol", "boolean", "date",  "skip"};

constexpr auto kPowersOfTen = [] {
  std::array<double, 19> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

[[gnu::noinline]] Value convert_decorated_number(Heap& heap, std::string_view text,
                                                 const CsvColumn& column) {
  std::string normalized;
  if (!normalize_number(text, column.decimal_separator, normalized)) {
    return classify_cell(text) == 0 ? kFalse : kAbsent;
  }
  if (column.type == CsvColumnType::kFloat) return heap.make_float(parse_double(normalized));
  const Value number = parse_number(heap, "#e" + normalized).value_or(kAbsent);
  return column.type == CsvColumnType::kInteger && is_ratio(number) ? kAbsent : number;
}

Value convert_number(Heap& heap, std::string_view text, CsvColumn& column) {
  if (text.empty()) return kFalse;
  PlainDecimal decimal;
  const bool is_plain = parse_plain_decimal(text, decimal);
  column.traits |= is_plain ? classify_plain_decimal(text, decimal) : classify_cell(text);
  if (!is_plain || (decimal.separator != '\0' && decimal.separator != column.decimal_separator)) {
    return convert_decorated_number(heap, text, column);
  }
  if (column.type == CsvColumnType::kInteger && decimal.separator == '\0' && decimal.is_short()) {
    const auto magnitude = static_cast<int64_t>(decimal.significand);
    return Value::from_fixnum(decimal.is_negative ? -magnitude : magnitude);
  }
  if (column.type != CsvColumnType::kFloat) return convert_decorated_number(heap, text, column);
  if (decimal.is_short() && decimal.significand <= uint64_t{1} << 53) {
    // Both operands are exact, so the division is the only rounding.
    const double magnitude =
        static_cast<double>(decimal.significand) / kPowersOfTen[decimal.fraction_digit_count];
    return heap.make_float(decimal.is_negative ? -magnitude : magnitude);
  }
  return decimal.separator == ',' ? convert_decorated_number(heap, text, column)
                                  : heap.make_float(parse_double(text));
}

[[gnu::noinline]] Value convert_text(Heap& heap, const CsvField& field, CsvColumnType type) {
  std::string buffer;
  const std::string_view text = remove_formula_guard(field.unescape_text(buffer));
  if (find_invalid_utf8(text)) return kAbsent;
  if (type == CsvColumnType::kString || type == CsvColumnType::kDate) return heap.make_string(text);
  if (type == CsvColumnType::kSymbol) return text.empty() ? kFalse : intern_symbol(text);
  const std::optional<bool> truth = parse_boolean_cell(text);
  return truth ? Value::from_boolean(*truth) : kAbsent;
}

}  // namespace

CsvColumnType parse_column_type(Value name) {
  const std::string_view text = is_symbol(name) ? get_symbol_name(name) : "";
  const auto* found = std::ranges::find(kTypeNames, text);
  if (found == std::end(kTypeNames)) {
    throw_type_error(fmt::format("a column type ({})", fmt::join(kTypeNames, ", ")), name);
  }
  return static_cast<CsvColumnType>(found - kTypeNames);
}

void CsvColumn::record_traits(uint32_t new_traits, CsvCursor row) {
  traits |= new_traits;
  for (size_t bit = 0; bit < std::size(first_rows); ++bit) {
    if ((new_traits >> bit & 1) != 0) first_rows[bit] = row;
  }
}

bool CsvColumn::differs_from_sample(const CsvColumn& sample) const {
  // An ambiguous cell changes nothing in a column that has shown its decimal separator.
  const uint32_t settled_traits =
      !sample.has_trait(kCellFractional)         ? 0U
      : sample.has_trait(kCellNeedsDecimalPoint) ? uint32_t{kCellAmbiguousPoint}
      : sample.has_trait(kCellNeedsDecimalComma) ? uint32_t{kCellAmbiguousComma}
                                                 : 0U;
  return (traits & ~sample.traits & ~settled_traits) != 0 || has_values != sample.has_values ||
         has_unquoted_value != sample.has_unquoted_value;
}

bool CsvColumn::looks_numeric(char delimiter) const {
  const bool mixes_currencies = std::popcount(traits / kCellFirstCurrency) > kCurrencyBitCount;
  // In a comma-separated file, 192.168.100.200 is an address and not a number with digit groups.
  const bool is_dotted_identifier =
      delimiter == ',' && has_trait(kCellNeedsDecimalComma) && !has_trait(kCellHasComma);
  return has_trait(kCellNumber) && !has_trait(kCellText | kCellIdentifier) && !mixes_currencies &&
         !is_dotted_identifier;
}

bool CsvColumn::has_stray_text() const {
  // Identifiers such as 7203 and IBM share a column, so they need a larger majority of numbers.
  constexpr size_t kMinIntegersPerIdentifier = 4;
  const bool may_be_identifiers = !has_lowercase_text && !has_trait(kCellFractional);
  return text_count > 0 && !has_trait(kCellIdentifier) &&
         (may_be_identifiers ? number_count >= kMinIntegersPerIdentifier * text_count
                             : number_count > text_count);
}

Value CsvColumn::convert_cell(Heap& heap, const CsvField& field) {
  if (type == CsvColumnType::kString && !field.has_doubled_quotes &&
      !field.text.starts_with('\'')) {
    // Assuming ASCII lets one loop both check and copy the bytes.
    const auto string = heap.allocate_array<StringRef>(field.text.size());
    char32_t* characters = Heap::get_writable_elements(string).data();
    char32_t bits = 0;
    for (const unsigned char byte : field.text) {
      bits |= byte;
      *characters++ = byte;
    }
    if (bits < 0x80) return string;
  }
  return is_numeric() ? convert_number(heap, field.text, *this) : convert_text(heap, field, type);
}

std::string CsvColumn::describe_conversion_failure(const CsvField& field) const {
  if (const auto offset = find_invalid_utf8(field.text)) {
    return fmt::format(
        "byte 0x{:02x} is not valid UTF-8; save the file as UTF-8, or pass an option such as "
        "(encoding . \"windows-1252\")",
        static_cast<uint8_t>(field.text[*offset]));
  }
  const bool has_other_separator =
      is_numeric() &&
      (classify_cell(field.text) &
       (decimal_separator == '.' ? kCellNeedsDecimalComma : kCellNeedsDecimalPoint));
  return fmt::format("\"{:.60}\" is not {}{}", field.text,
                     type == CsvColumnType::kBoolean                            ? "a boolean"
                     : type == CsvColumnType::kInteger && !has_trait(kCellText) ? "an integer"
                                                                                : "a number",
                     has_other_separator
                         ? fmt::format(" with the decimal separator '{}'", decimal_separator)
                         : "");
}

}  // namespace alate
