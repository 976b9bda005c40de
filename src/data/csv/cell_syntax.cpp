#include "data/csv/cell_syntax.h"

#include <algorithm>
#include <span>

namespace alate {
namespace {

using Alternatives = std::span<const std::string_view>;

constexpr std::string_view kCurrencySymbols[] = {"$", "€", "£", "¥", "₹"};
constexpr std::string_view kMinusSigns[] = {"-", "\u2212"};
constexpr std::string_view kSpaces[] = {" ", "\t", "\u00a0", "\u202f"};
constexpr std::string_view kGroupSeparators[] = {",", ".", " ", "'", "\u00a0", "\u202f", "\u2019"};
constexpr std::string_view kMissingMarkers[] = {
    "",  "na",     "n/a",    "n.a.",    "#n/a",    "#n/a n/a", "null",  "none",   ".",
    "-", "\u2013", "\u2014", "#div/0!", "#value!", "#ref!",    "#num!", "#name?", "#null!"};
constexpr std::string_view kNonFiniteNames[] = {"inf", "infinity", "nan"};
constexpr std::string_view kUnitNames[] = {"%", "bp", "bps", "usd", "eur", "gbp", "jpy", "chf"};
constexpr std::string_view kTotalLabels[] = {"total", "totals", "grand total", "sum"};

bool matches_ignoring_case(std::string_view text, Alternatives lowercase_words) {
  return std::ranges::any_of(
      lowercase_words, [&](std::string_view word) { return equals_ignoring_case(text, word); });
}

/// Removes one of `prefixes` from `text` and returns its index, or -1.
int strip_prefix(std::string_view& text, Alternatives prefixes) {
  for (size_t index = 0; index < prefixes.size(); ++index) {
    if (!text.starts_with(prefixes[index])) continue;
    text.remove_prefix(prefixes[index].size());
    return static_cast<int>(index);
  }
  return -1;
}

/// Removes one of `affixes` from either end of `text` and returns its index, or -1.
int strip_affix(std::string_view& text, Alternatives affixes) {
  for (size_t index = 0; index < affixes.size(); ++index) {
    if (!text.ends_with(affixes[index])) continue;
    text.remove_suffix(affixes[index].size());
    return static_cast<int>(index);
  }
  return strip_prefix(text, affixes);
}

struct NumberParts {
  std::string_view magnitude;
  char sign = '\0';
  bool is_percent = false;
  int currency_index = -1;
};

/// Removes one sign, currency symbol, percent sign or space from the ends of `parts.magnitude`.
bool strip_decoration(NumberParts& parts) {
  std::string_view& text = parts.magnitude;
  if (text.empty() || (is_ascii_digit(text.front()) && is_ascii_digit(text.back()))) return false;
  if (strip_affix(text, kSpaces) >= 0) return true;
  if (parts.currency_index < 0 && !parts.is_percent) {
    parts.is_percent = text.ends_with('%');
    if (parts.is_percent) {
      text.remove_suffix(1);
      return true;
    }
    parts.currency_index = strip_affix(text, kCurrencySymbols);
    if (parts.currency_index >= 0) return true;
  }
  if (parts.sign != '\0') return false;
  if (text.starts_with('(') && text.ends_with(')')) {
    text = text.substr(1, text.size() - 2);
    parts.sign = '-';
  } else if (strip_affix(text, kMinusSigns) >= 0) {
    parts.sign = '-';
  } else if (text.starts_with('+')) {
    text.remove_prefix(1);
    parts.sign = '+';
  }
  return parts.sign != '\0';
}

NumberParts split_number(std::string_view text) {
  NumberParts parts{.magnitude = text};
  while (strip_decoration(parts)) {
  }
  return parts;
}

size_t move_digits(std::string_view& text, std::string& output) {
  const size_t count = std::ranges::find_if_not(text, is_ascii_digit) - text.begin();
  output += text.substr(0, count);
  text.remove_prefix(count);
  return count;
}

/// Moves the digit groups after the first. Indian grouping has two digits in all but the last.
bool move_digit_groups(std::string_view& text, char decimal_separator, std::string& output) {
  int first_separator = -1;
  size_t group_size = 3;
  while (!text.starts_with(decimal_separator)) {
    const int separator = strip_prefix(text, kGroupSeparators);
    if (separator < 0) break;
    if (first_separator >= 0 && separator != first_separator) return false;
    first_separator = separator;
    group_size = move_digits(text, output);
    if (group_size != 3 && (group_size != 2 || kGroupSeparators[separator] != ",")) return false;
  }
  return group_size == 3;
}

bool move_exponent(std::string_view& text, std::string& output) {
  if (!text.starts_with('e') && !text.starts_with('E')) return true;
  text.remove_prefix(1);
  output += text.starts_with('-') ? "e-" : "e";
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  const size_t digit_count = move_digits(text, output);
  return digit_count >= 1 && digit_count <= 3;
}

bool normalize_parts(const NumberParts& parts, char decimal_separator, std::string& output) {
  std::string_view text = parts.magnitude;
  output.assign(parts.sign == '-', '-');
  if (!text.empty() && !is_ascii_digit(text[0]) && matches_ignoring_case(text, kNonFiniteNames)) {
    output += text[0] == 'n' || text[0] == 'N' ? "nan" : "inf";
    return true;
  }
  const bool has_leading_zero = text.starts_with('0');
  size_t digit_count = move_digits(text, output);
  if (digit_count >= 1 && digit_count <= 3 && !has_leading_zero &&
      !move_digit_groups(text, decimal_separator, output)) {
    return false;
  }
  if (text.starts_with(decimal_separator)) {
    text.remove_prefix(1);
    output += '.';
    digit_count += move_digits(text, output);
  }
  if (parts.is_percent) output += "e-2";
  return digit_count > 0 && (parts.is_percent || move_exponent(text, output)) && text.empty();
}

[[gnu::noinline]] uint32_t classify_decorated_cell(std::string_view text) {
  // Of the words, only missing-value markers and non-finite numbers are not text.
  const char initial = text.empty() ? '\0' : static_cast<char>(text[0] | 0x20);
  if (initial >= 'a' && initial <= 'z' && initial != 'i' && initial != 'n') return kCellText;
  if (matches_ignoring_case(text, kMissingMarkers)) return 0;
  const NumberParts parts = split_number(text);
  std::string with_point;
  std::string with_comma;
  const bool allows_point = normalize_parts(parts, '.', with_point);
  const bool allows_comma = normalize_parts(parts, ',', with_comma);
  if (!allows_point && !allows_comma) return kCellText;

  const std::string& normalized = allows_point ? with_point : with_comma;
  // NAN and INF are also tickers, so they make no column numeric by themselves.
  if (normalized.ends_with("nan") || normalized.ends_with("inf")) return kCellFractional;
  const bool has_comma = text.find(',') != std::string_view::npos;
  uint32_t traits = classify_leading_digits(parts.magnitude);
  if (has_comma) traits |= kCellHasComma;
  if (parts.currency_index >= 0) traits |= kCellFirstCurrency << parts.currency_index;
  if (allows_point && allows_comma && with_point != with_comma) {
    traits |= has_comma ? kCellAmbiguousComma : kCellAmbiguousPoint;
    return normalized.find('e') == std::string::npos ? traits : traits | kCellFractional;
  }
  if (!allows_comma) traits |= kCellNeedsDecimalPoint;
  if (!allows_point) traits |= kCellNeedsDecimalComma;
  return normalized.find_first_of(".e") == std::string::npos ? traits : traits | kCellFractional;
}

}  // namespace

uint32_t classify_cell(std::string_view text) {
  PlainDecimal decimal;
  if (!parse_plain_decimal(text, decimal)) return classify_decorated_cell(text);
  return classify_plain_decimal(text, decimal);
}

bool is_unit_label(std::string_view text) {
  if ((text.starts_with('(') && text.ends_with(')')) ||
      (text.starts_with('[') && text.ends_with(']'))) {
    return classify_cell(text) == kCellText;
  }
  return matches_ignoring_case(text, kCurrencySymbols) || matches_ignoring_case(text, kUnitNames);
}

bool is_total_label(std::string_view text) {
  if (text.ends_with(':')) text.remove_suffix(1);
  return matches_ignoring_case(text, kTotalLabels);
}

std::optional<bool> parse_boolean_cell(std::string_view text) {
  constexpr std::string_view kTrueNames[] = {"true", "t", "yes", "y", "1"};
  constexpr std::string_view kFalseNames[] = {"false", "f", "no", "n", "0", ""};
  if (matches_ignoring_case(text, kTrueNames)) return true;
  if (matches_ignoring_case(text, kFalseNames)) return false;
  return std::nullopt;
}

bool needs_formula_guard(std::string_view text) {
  while (text.starts_with('\'') || text.starts_with(' ')) text.remove_prefix(1);
  return !text.empty() && std::ranges::count(std::string_view("=+-@\t\r"), text[0]) > 0;
}

bool normalize_number(std::string_view text, char decimal_separator, std::string& output) {
  return normalize_parts(split_number(text), decimal_separator, output);
}

}  // namespace alate
