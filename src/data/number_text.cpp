#include "data/number_text.h"

#include <fmt/compile.h>

#include <charconv>
#include <cmath>
#include <limits>

#include "base/ascii.h"
#include "data/bignum.h"
#include "data/powers.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

bool is_digit_in_radix(char byte, int radix) {
  if (is_ascii_digit(byte)) return byte - '0' < radix;
  return downcase_ascii(byte) >= 'a' && downcase_ascii(byte) - 'a' + 10 < radix;
}

std::string_view take_digits(std::string_view& text, int radix) {
  size_t count = 0;
  while (count < text.size() && is_digit_in_radix(text[count], radix)) ++count;
  return std::exchange(text, text.substr(count)).substr(0, count);
}

/// Removes the first byte of `text` if it is one of `lowercase_bytes`, and returns it; else 0.
char take_one_of(std::string_view& text, std::string_view lowercase_bytes) {
  if (text.empty() || std::ranges::count(lowercase_bytes, downcase_ascii(text[0])) == 0) return 0;
  return downcase_ascii(std::exchange(text, text.substr(1))[0]);
}

Value parse_digits(Heap& heap, std::string_view digits, int radix) {
  int64_t number = 0;
  if (std::from_chars(digits.begin(), digits.end(), number, radix).ec == std::errc{}) {
    return make_integer(heap, number);
  }
  check_integer_size(digits.size() * (std::bit_width(static_cast<unsigned>(radix)) - 1));
  ScratchInteger result;
  mpz_set_str(result, std::string(digits).c_str(), radix);
  charge_for_integer(heap, result);
  return import_integer(heap, result);
}

struct DecimalParts {
  std::string_view integer_digits;
  std::string_view fraction_digits;
  int64_t exponent = 0;
};

std::optional<DecimalParts> split_decimal(std::string_view text) {
  DecimalParts parts{.integer_digits = take_digits(text, 10)};
  if (take_one_of(text, ".")) parts.fraction_digits = take_digits(text, 10);
  if (parts.integer_digits.empty() && parts.fraction_digits.empty()) return std::nullopt;
  if (take_one_of(text, "esfdl")) {
    const int sign = take_one_of(text, "+-") == '-' ? -1 : 1;
    const std::string_view digits = take_digits(text, 10);
    if (digits.empty()) return std::nullopt;
    int32_t magnitude = std::numeric_limits<int32_t>::max();  // Stays so on overflow.
    std::from_chars(digits.begin(), digits.end(), magnitude);
    parts.exponent = sign * magnitude;
  }
  if (!text.empty()) return std::nullopt;
  return parts;
}

std::optional<Value> parse_decimal(Heap& heap, std::string_view text, bool is_exact) {
  const std::optional<DecimalParts> parts = split_decimal(text);
  if (!parts) return std::nullopt;
  if (!is_exact && parts->exponent == 0) return heap.make_float(parse_double(text));
  const std::string digits = std::string(parts->integer_digits).append(parts->fraction_digits);
  const int64_t exponent = parts->exponent - std::ssize(parts->fraction_digits);
  if (!is_exact) return heap.make_float(parse_double(digits + 'e' + std::to_string(exponent)));
  const Value scale = compute_power(heap, Value::from_fixnum(10), Value::from_fixnum(exponent));
  return multiply_numbers(heap, parse_digits(heap, digits, 10), scale);
}

std::optional<Value> parse_magnitude(Heap& heap, std::string_view text, int radix, bool is_exact) {
  std::string_view rest = text;
  const std::string_view numerator_digits = take_digits(rest, radix);
  if (!numerator_digits.empty() && rest.empty()) return parse_digits(heap, text, radix);
  if (!take_one_of(rest, "/")) {
    return radix == 10 ? parse_decimal(heap, text, is_exact) : std::nullopt;
  }
  const std::string_view denominator_digits = take_digits(rest, radix);
  if (numerator_digits.empty() || denominator_digits.empty() || !rest.empty()) return std::nullopt;
  const Value denominator = parse_digits(heap, denominator_digits, radix);
  if (is_zero(denominator)) return std::nullopt;
  return divide_numbers(heap, parse_digits(heap, numerator_digits, radix), denominator);
}

void append_integer(std::string& output, Value integer, int radix) {
  if (integer.is_fixnum()) {
    char buffer[64];
    output.append(buffer, std::to_chars(buffer, std::end(buffer), integer.get_fixnum(), radix).ptr);
    return;
  }
  const IntegerView view(integer);
  std::string digits(mpz_sizeinbase(view, radix) + 2, '\0');
  output += mpz_get_str(digits.data(), radix, view);
}

}  // namespace

std::optional<Value> parse_number(Heap& heap, std::string_view text, int radix) {
  char exactness = 0;
  char base = 0;
  while (take_one_of(text, "#")) {
    if (exactness == 0) {
      exactness = take_one_of(text, "ei");
      if (exactness != 0) continue;
    }
    if (base != 0) return std::nullopt;
    base = take_one_of(text, "bodx");
    if (base == 0) return std::nullopt;
    radix = base == 'b' ? 2 : base == 'o' ? 8 : base == 'd' ? 10 : 16;
  }
  const char sign = take_one_of(text, "+-");
  if (sign != 0 && exactness != 'e') {
    if (equals_ignoring_case(text, "inf.0")) {
      return heap.make_float(sign == '-' ? -kInfinity : kInfinity);
    }
    if (equals_ignoring_case(text, "nan.0")) {
      return heap.make_float(std::numeric_limits<double>::quiet_NaN());
    }
  }
  std::optional<Value> number = parse_magnitude(heap, text, radix, exactness == 'e');
  if (!number) return std::nullopt;
  if (exactness == 'i') number = heap.make_float(convert_to_double(*number));
  return sign == '-' ? negate_number(heap, *number) : *number;
}

double parse_double(std::string_view text) {
  double number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ec != std::errc::result_out_of_range) {
    return number;
  }
  const double sign = take_one_of(text, "-") ? -1 : 1;
  const DecimalParts parts = split_decimal(text).value_or(DecimalParts{});
  const auto leading_zero_count = static_cast<int64_t>(text.find_first_not_of("0."));
  const bool overflows = parts.exponent + std::ssize(parts.integer_digits) > leading_zero_count;
  return sign * (overflows ? kInfinity : 0);
}

void append_float(std::string& output, double number) {
  if (!std::isfinite(number)) {
    output += std::isnan(number) ? "+nan.0" : number > 0 ? "+inf.0" : "-inf.0";
    return;
  }
  const double magnitude = std::abs(number);
  const bool is_fixed = magnitude == 0 || (magnitude >= 1e-7 && magnitude < 1e21);
  const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  char buffer[40];
  // In this range, fmt writes the same text, and is twice as fast.
  const std::string_view text(buffer,
                              magnitude >= 1e-4 && magnitude < 1e15
                                  ? fmt::format_to(buffer, FMT_COMPILE("{}"), number)
                                  : std::to_chars(buffer, std::end(buffer), number, format).ptr);
  const std::string_view significand = is_fixed ? text : text.substr(0, text.find('e'));
  output += significand;
  if (significand.find('.') == std::string_view::npos) output += ".0";
  if (!is_fixed) output += text.substr(significand.size());
}

void append_number(std::string& output, Value number, int radix) {
  if (!is_exact_number(number)) {
    const double value = convert_to_double(number);
    if (radix != 10 && std::isfinite(value)) {
      throw SchemeError("an inexact number can be written only in radix 10:", {number});
    }
    return append_float(output, value);
  }
  append_integer(output, get_numerator(number), radix);
  if (!is_ratio(number)) return;
  output += '/';
  append_integer(output, get_denominator(number), radix);
}

std::string format_number(Value number, int radix) {
  std::string output;
  append_number(output, number, radix);
  return output;
}

}  // namespace alate
