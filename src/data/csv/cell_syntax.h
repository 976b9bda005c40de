#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/ascii.h"

// Numbers as spreadsheets display them: either decimal separator, digit groups, a currency symbol,
// a percent sign, and accounting negatives.
namespace alate {

/// What the text of a cell allows. A column's traits are the union of its cells' traits. An empty
/// cell and a missing-value marker such as `#N/A` have none.
enum CellTrait : uint32_t {
  kCellText = 1 << 0,
  kCellNumber = 1 << 1,
  kCellNeedsDecimalPoint = 1 << 2,   ///< 7.50
  kCellNeedsDecimalComma = 1 << 3,   ///< 7,50
  kCellAmbiguousPoint = 1 << 4,      ///< 1.234
  kCellAmbiguousComma = 1 << 5,      ///< 1,234
  kCellMayBeTicks = 1 << 6,          ///< 110'165, which as a bond's price is 110 + 16.5/32.
  kCellHasApostropheGroup = 1 << 7,  ///< 1'500 or 1'234.50, which is no such price.
  kCellFractional = 1 << 8,          ///< Not an integer with either decimal separator.
  kCellHasComma = 1 << 9,
  kCellIdentifier = 1 << 10,  ///< 0700 or 34959E109, whose text a number would lose.
  /// From this bit up are the complement of a currency's number and the number, so two currencies
  /// together set more than kCurrencyBitCount bits.
  kCellFirstCurrency = 1 << 11,
};
inline constexpr int kCurrencyBitCount = 7;

uint32_t classify_cell(std::string_view text);

bool matches_ignoring_case(std::string_view text,
                           std::span<const std::string_view> lowercase_words);

/// True for an empty cell, `NA`, `#N/A`, `-` and the like.
bool is_missing_marker(std::string_view text);

/// True for the text of a row of units, such as `$`, `%`, `USD` or `(millions)`.
bool is_unit_label(std::string_view text);

/// Whether a column of only the missing-value `marker` may be text, as NA, None and - may.
bool may_be_text(std::string_view marker);

/// How strongly a cell marks its row as a total, in ascending order.
enum class TotalLabel : uint8_t {
  kNone,
  kPhrase,   ///< "FX Total", or "Total Return Swap".
  kWord,     ///< "Total" or "All", which may be a name.
  kCertain,  ///< "Grand Total", "Subtotal" or "Total (USD)".
};
TotalLabel classify_total_label(std::string_view text);

/// How a cell names a total or another statistic, in ascending order of strength.
enum class SummaryLabel : uint8_t {
  kNone,
  kPhrase,  ///< "Average price", or "Total Return Swap".
  kSuffix,  ///< "Mean", "Std. dev. (USD)" or "FX Count".
};
SummaryLabel classify_summary_label(std::string_view text);

/// Accepts `true`, `yes`, `1`, their opposites and the like, in any case. Empty text is false.
std::optional<bool> parse_boolean_cell(std::string_view text);

/// True if a spreadsheet would evaluate `text`, less any leading apostrophes, as a formula, or if
/// it is a number with a comma after an apostrophe. Such text is written with one more apostrophe.
bool needs_formula_guard(std::string_view text);

inline std::string_view remove_formula_guard(std::string_view text) {
  return text.substr(text.starts_with('\'') && needs_formula_guard(text));
}

/// Rewrites a cell as `[-]digits[.digits][e[-]digits]`, `[-]inf` or `nan` into `output`.
/// Returns false if it is not a number with that `decimal_separator`.
bool normalize_number(std::string_view text, char decimal_separator, std::string& output);

/// A cell of the form `[-]digits[{.,}digits]`, which most numeric cells are.
struct PlainDecimal {
  uint64_t significand = 0;
  size_t integer_digit_count = 0;
  size_t fraction_digit_count = 0;
  char separator = '\0';
  bool is_negative = false;

  /// Otherwise `significand` may have overflowed.
  bool is_short() const { return integer_digit_count + fraction_digit_count <= 18; }
};

inline bool parse_plain_decimal(std::string_view text, PlainDecimal& result) {
  const char* position = text.data();
  const char* const end = position + text.size();
  uint64_t significand = 0;
  const auto read_digits = [&] {
    const char* const start = position;
    for (; position != end && is_ascii_digit(*position); ++position) {
      significand = significand * 10 + (*position - '0');
    }
    return static_cast<size_t>(position - start);
  };
  result.is_negative = text.starts_with('-');
  position += result.is_negative;
  result.integer_digit_count = read_digits();
  if (position != end && (*position == '.' || *position == ',')) {
    result.separator = *position++;
    result.fraction_digit_count = read_digits();
    if (result.fraction_digit_count == 0) return false;
  }
  result.significand = significand;
  return position == end && result.integer_digit_count > 0;
}

inline uint32_t classify_leading_digits(std::string_view digits) {
  const bool is_padded = digits.size() > 1 && digits[0] == '0' && is_ascii_digit(digits[1]);
  return is_padded ? kCellNumber | kCellIdentifier : kCellNumber;
}

inline uint32_t classify_plain_decimal(std::string_view text, const PlainDecimal& decimal) {
  const std::string_view digits(text.begin() + decimal.is_negative, text.end());
  uint32_t traits = classify_leading_digits(digits);
  if (decimal.separator == '\0') return traits;
  const bool is_point = decimal.separator == '.';
  if (!is_point) traits |= kCellHasComma;
  if (decimal.fraction_digit_count == 3 && decimal.integer_digit_count <= 3 && digits[0] != '0') {
    return traits | (is_point ? kCellAmbiguousPoint : kCellAmbiguousComma);
  }
  return traits | kCellFractional | (is_point ? kCellNeedsDecimalPoint : kCellNeedsDecimalComma);
}

}  // namespace alate
