#include "data/csv/cell_syntax.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "data/number_text.h"

namespace alate {
namespace {

using Alternatives = std::span<const std::string_view>;

/// A mark comes before those that are a part of it.
constexpr std::string_view kCurrencySymbols[] = {
    "US$", "HK$", "NZ$", "NT$", "MX$", "CA$",    "AU$", "A$",  "C$",  "R$",  "S$",  "$",
    "€",   "£",   "CN¥", "JP¥", "¥",   "\uffe5", "₹",   "₩",   "₽", "₺",   "₪",   "₫",
    "₱",   "₴",   "₦",   "฿",   "₿", "円",     "元",  "zł",  "Kč",  "USD", "EUR", "GBP",
    "GBp", "GBX", "JPY", "CHF", "CAD", "AUD",    "NZD", "HKD", "SGD", "CNY", "CNH", "SEK",
    "NOK", "DKK", "PLN", "CZK", "HUF", "INR",    "KRW", "TWD", "BRL", "MXN", "ZAR", "TRY",
    "ILS", "AED", "SAR", "kr.", "kr",  "Fr.",    "Rs.", "Ft"};
static_assert(std::size(kCurrencySymbols) <= 1 << kCurrencyBitCount);
constexpr std::string_view kMinusSigns[] = {"-", "\u2212"};
constexpr std::string_view kSpaces[] = {" ", "\t", "\u00a0", "\u202f"};
constexpr std::string_view kGroupSeparators[] = {",", ".", " ", "'", "\u00a0", "\u202f", "\u2019"};
constexpr std::string_view kMissingMarkers[] = {
    "",       "na",      "n/a",    "n.a.",    "n.a",     "n/d",   "n.d.",  "n/m",
    "n.m.",   "nat",     "nil",    "null",    "none",    "\\n",   ".",     "..",
    "...",    "\u2026",  ":",      "?",       "-",       "--",    "---",   "\u2013",
    "\u2014", "\u2212",  "#na",    "#div/0!", "#value!", "#ref!", "#num!", "#name?",
    "#null!", "#spill!", "#calc!", "(blank)", "(empty)", "nd",    "nc",    "nm"};
constexpr std::string_view kNonFiniteNames[] = {"inf", "infinity", "nan"};
constexpr std::string_view kUnitNames[] = {"%", "bp", "bps"};
constexpr std::string_view kTotalWords[] = {
    "total", "totals",        "subtotal", "subtotals",      "sum",   "totale", "totaal", "totalt",
    "summe", "zwischensumme", "gesamt",   "gesamtergebnis", "somme", "suma"};
/// Each is also a company or a ticker.
constexpr std::string_view kAmbiguousTotalWords[] = {"total", "sum", "somme", "suma"};
constexpr std::string_view kTotalQualifiers[] = {"grand", "sub", "account", "portfolio", "overall"};
constexpr std::string_view kStatisticWords[] = {
    "average",    "averages",     "avg",       "mean",     "median",  "count",
    "min",        "minimum",      "max",       "maximum",  "std",     "stdev",
    "stddev",     "dev",          "deviation", "variance", "overall", "aggregate",
    "mittelwert", "durchschnitt", "anzahl",    "moyenne",  "promedio"};

/// Removes one of `prefixes` from `text` and returns its index, or -1.
int strip_prefix(std::string_view& text, Alternatives prefixes) {
  for (size_t index = 0; index < prefixes.size(); ++index) {
    if (!text.starts_with(prefixes[index].front()) || !text.starts_with(prefixes[index])) continue;
    text.remove_prefix(prefixes[index].size());
    return static_cast<int>(index);
  }
  return -1;
}

/// Removes one of `affixes` from either end of `text` and returns its index, or -1.
int strip_affix(std::string_view& text, Alternatives affixes) {
  for (size_t index = 0; index < affixes.size(); ++index) {
    if (!text.ends_with(affixes[index].back()) || !text.ends_with(affixes[index])) continue;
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

bool is_ascii_letter(char byte) { return downcase_ascii(byte) != upcase_ascii(byte); }

/// As strip_affix. A space must separate letters from the number, since EUR003 is an identifier.
int strip_currency(std::string_view& text) {
  std::string_view rest = text;
  const int index = strip_affix(rest, kCurrencySymbols);
  if (index < 0 || rest.empty()) return -1;
  const bool is_suffix = rest.data() == text.data();
  const char letter = is_suffix ? kCurrencySymbols[index].front() : kCurrencySymbols[index].back();
  const char neighbor = is_suffix ? rest.back() : rest.front();
  if (is_ascii_letter(letter) && neighbor != ' ' && static_cast<uint8_t>(neighbor) < 0x80)
    return -1;
  text = rest;
  return index;
}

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
    parts.currency_index = strip_currency(text);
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

bool is_bracketed(std::string_view text) {
  constexpr std::string_view kBrackets[] = {"()", "[]", "<>"};
  return std::ranges::any_of(kBrackets, [text](std::string_view pair) {
    return text.starts_with(pair[0]) && text.ends_with(pair[1]);
  });
}

/// Whether `text` is several digits, E and digits. Programs write a number with one digit before
/// the exponent, or with a decimal separator.
bool is_identifier_with_exponent(std::string_view text) {
  const size_t index = text.find_first_not_of("0123456789");
  return index > 1 && index < text.size() && text[index] == 'E' &&
         std::ranges::all_of(text.substr(index + 1), is_ascii_digit);
}

/// `parts` is a number. Whole thousands, such as 25'000, show nothing.
uint32_t classify_apostrophes(const NumberParts& parts) {
  std::string_view rest = parts.magnitude;
  rest.remove_prefix(std::min(rest.find_first_not_of("0123456789"), rest.size()));
  constexpr std::string_view kApostrophes[] = {"'", "\u2019"};
  if (strip_prefix(rest, kApostrophes) < 0) return 0;
  if (parts.currency_index >= 0 || rest.size() != 3 || rest >= "320")
    return kCellHasApostropheGroup;
  return rest == "000" ? 0U : uint32_t{kCellMayBeTicks};
}

[[gnu::noinline]] uint32_t classify_decorated_cell(std::string_view text) {
  // Of the words, only missing-value markers and non-finite numbers are not text.
  const char initial = text.empty() ? '\0' : downcase_ascii(text[0]);
  if (is_ascii_letter(initial) && initial != 'i' && initial != 'n' &&
      std::ranges::none_of(text, is_ascii_digit)) {
    return kCellText;
  }
  // Nor is a code such as AB12 a number, since a space separates a currency's letters from digits.
  const auto is_alphanumeric = [](char byte) {
    return is_ascii_letter(byte) || is_ascii_digit(byte);
  };
  if (is_ascii_letter(initial) && is_ascii_digit(text.back()) &&
      std::ranges::all_of(text, is_alphanumeric))
    return kCellText;
  if (is_missing_marker(text)) return 0;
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
  uint32_t traits = classify_leading_digits(parts.magnitude) | classify_apostrophes(parts);
  if (has_comma) traits |= kCellHasComma;
  if (is_identifier_with_exponent(text)) {
    traits |= kCellIdentifier;
  } else if (normalized.find('e') != std::string::npos && std::isinf(parse_double(normalized))) {
    return kCellText;
  }
  if (const int index = parts.currency_index; index >= 0) {
    traits |=
        kCellFirstCurrency * (index << kCurrencyBitCount | ((1 << kCurrencyBitCount) - 1 - index));
  }
  if (allows_point && allows_comma && with_point != with_comma) {
    traits |= has_comma ? kCellAmbiguousComma : kCellAmbiguousPoint;
    return normalized.find('e') == std::string::npos ? traits : traits | kCellFractional;
  }
  if (!allows_comma) traits |= kCellNeedsDecimalPoint;
  if (!allows_point) traits |= kCellNeedsDecimalComma;
  return normalized.find_first_of(".e") == std::string::npos ? traits : traits | kCellFractional;
}

bool is_number_with_comma(std::string_view text) {
  const uint32_t traits = classify_cell(text);
  return (traits & kCellNumber) != 0 && (traits & kCellHasComma) != 0;
}

/// Calls `visit(word, is_annotation)` for each word of `text`. An annotation starts at "(".
void visit_words(std::string_view text, const auto& visit) {
  const auto is_word_byte = [](char byte) {
    return is_ascii_letter(byte) || is_ascii_digit(byte) || static_cast<uint8_t>(byte) >= 0x80;
  };
  const auto annotation_start = std::ranges::find(text, '(');
  for (auto start = std::ranges::find_if(text, is_word_byte); start != text.end();) {
    const std::string_view word(start, std::find_if_not(start, text.end(), is_word_byte));
    visit(word, start > annotation_start);
    start = std::find_if(word.end(), text.end(), is_word_byte);
  }
}

}  // namespace

bool matches_ignoring_case(std::string_view text, Alternatives lowercase_words) {
  return std::ranges::any_of(
      lowercase_words, [&](std::string_view word) { return equals_ignoring_case(text, word); });
}

uint32_t classify_cell(std::string_view text) {
  PlainDecimal decimal;
  if (!parse_plain_decimal(text, decimal)) return classify_decorated_cell(text);
  return classify_plain_decimal(text, decimal);
}

bool is_missing_marker(std::string_view text) {
  // A data terminal gives a reason, as in "#N/A Invalid Security".
  if (equals_ignoring_case(text.substr(0, 4), "#n/a")) return true;
  if (matches_ignoring_case(text, kMissingMarkers)) return true;
  if (is_bracketed(text))
    return matches_ignoring_case(text.substr(1, text.size() - 2), kMissingMarkers);
  return text.find('-') != std::string_view::npos && split_number(text).magnitude.empty();
}

bool is_unit_label(std::string_view text) {
  if (is_bracketed(text)) return classify_cell(text) == kCellText;
  return matches_ignoring_case(text, kUnitNames) ||
         std::ranges::any_of(kCurrencySymbols, [text](std::string_view symbol) {
           return std::ranges::equal(text, symbol, {}, downcase_ascii, downcase_ascii);
         });
}

bool may_be_text(std::string_view marker) {
  constexpr std::string_view kNumberMarkers[] = {"", "n/a", "null", "."};
  return !marker.starts_with('#') && !matches_ignoring_case(marker, kNumberMarkers);
}

TotalLabel classify_total_label(std::string_view text) {
  if (text == "All") return TotalLabel::kWord;  // The margin of a pivot table.
  if (matches_ignoring_case(text, kAmbiguousTotalWords)) return TotalLabel::kWord;
  bool has_total_word = false;
  bool has_other_word = false;
  visit_words(text, [&](std::string_view word, bool is_annotation) {
    if (matches_ignoring_case(word, kTotalWords)) {
      has_total_word = true;
    } else if (!is_annotation) {
      has_other_word |= !matches_ignoring_case(word, kTotalQualifiers);
    }
  });
  if (!has_total_word) return TotalLabel::kNone;
  return has_other_word ? TotalLabel::kPhrase : TotalLabel::kCertain;
}

SummaryLabel classify_summary_label(std::string_view text) {
  if (text == "All" || text == "Net") return SummaryLabel::kSuffix;
  SummaryLabel label = SummaryLabel::kNone;
  visit_words(text, [&](std::string_view word, bool is_annotation) {
    if (matches_ignoring_case(word, kTotalWords) || matches_ignoring_case(word, kStatisticWords)) {
      label = SummaryLabel::kSuffix;
    } else if (!is_annotation) {
      label = std::min(label, SummaryLabel::kPhrase);
    }
  });
  return label;
}

std::optional<bool> parse_boolean_cell(std::string_view text) {
  constexpr std::string_view kTrueNames[] = {"true", "t", "yes", "y", "1"};
  constexpr std::string_view kFalseNames[] = {"false", "f", "no", "n", "0", ""};
  if (matches_ignoring_case(text, kTrueNames)) return true;
  if (matches_ignoring_case(text, kFalseNames)) return false;
  return std::nullopt;
}

bool needs_formula_guard(std::string_view text) {
  const bool has_apostrophe = text.starts_with('\'');
  while (text.starts_with('\'') || text.starts_with(' ')) text.remove_prefix(1);
  if (has_apostrophe && is_number_with_comma(text)) return true;
  return !text.empty() && std::ranges::count(std::string_view("=+-@\t\r"), text[0]) > 0;
}

bool normalize_number(std::string_view text, char decimal_separator, std::string& output) {
  return normalize_parts(split_number(text), decimal_separator, output);
}

}  // namespace alate
