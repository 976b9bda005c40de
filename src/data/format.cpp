#include "data/format.h"

#include <cmath>

#include "data/errors.h"
#include "data/integers.h"
#include "data/lists.h"
#include "data/number_text.h"
#include "data/powers.h"
#include "data/printer.h"
#include "data/unicode.h"
#include "value/utf8.h"

namespace alate {
namespace {

constexpr size_t kMaxWidth = 100'000;
constexpr int kMaxIndirectionCount = 200;
constexpr size_t kPrettyLineWidth = 78;

constexpr std::string_view kHelpText = R"((format [port] control argument ...)
~a  display                 ~s  write                ~w  write-shared
~d  decimal                 ~x  hexadecimal          ~o  octal
~b  binary                  ~c  character            ~y  pretty-print
~w,dF  a number with d decimals, or a string, right-aligned in w columns
~? or ~k  format a control string and a list of arguments
~%  newline                 ~&  newline unless at the start of a line
~t  tab                     ~_  space                ~~  tilde
~h  this text
)";

/// Puts each element of a list on its own line if the list does not fit on one.
void print_pretty(std::string& output, Value value, size_t indentation) {
  const std::string text = format_value(value);
  const bool has_cycle = text.find("#0=") != std::string::npos;
  if (!value.is_pair() || has_cycle || indentation + text.size() <= kPrettyLineWidth ||
      indentation > kPrettyLineWidth / 2) {
    output += text;
    return;
  }
  output += '(';
  for (; value.is_pair(); value = get_cdr(value)) {
    print_pretty(output, get_car(value), indentation + 1);
    if (!get_cdr(value).is_null()) output.append("\n").append(indentation + 1, ' ');
  }
  if (!value.is_null()) output.append(". ").append(format_value(value));
  output += ')';
}

std::string format_fixed_point(Heap& heap, Value number, size_t decimal_count) {
  if (!is_exact_number(number)) {
    const double value = convert_to_double(number);
    if (!std::isfinite(value)) return format_number(number);
    return std::abs(value) < 1e21 ? fmt::format("{:.{}f}", value, decimal_count)
                                  : fmt::format("{:.{}e}", value, decimal_count);
  }
  const Value scale = compute_power(heap, Value::from_fixnum(10),
                                    Value::from_fixnum(static_cast<int64_t>(decimal_count)));
  const Value scaled =
      round_number(heap, multiply_numbers(heap, number, scale), Rounding::kNearestEven);
  const std::string digits = format_number(scaled).substr(is_negative(scaled));
  std::string text =
      fmt::format("{}{:0>{}}", is_negative(number) ? "-" : "", digits, decimal_count + 1);
  if (decimal_count > 0) text.insert(text.size() - decimal_count, 1, '.');
  return text;
}

/// The unread parts of a control string and of its arguments.
class FormatInput {
 public:
  FormatInput(std::u32string_view control, std::span<const Value> arguments)
      : control_(control), arguments_(arguments) {}

  bool has_characters() const { return !control_.empty(); }
  size_t get_argument_count() const { return arguments_.size(); }

  char32_t take_character() {
    if (control_.empty()) throw_error("the control string ends inside a directive");
    return std::exchange(control_, control_.substr(1))[0];
  }

  bool take_comma() { return control_.starts_with(',') && take_character() == ','; }

  std::optional<size_t> take_number() {
    std::optional<size_t> number;
    while (has_characters() && control_[0] >= '0' && control_[0] <= '9') {
      number = number.value_or(0) * 10 + (take_character() - '0');
      if (*number > kMaxWidth) throw_error("a width or precision exceeds {}", kMaxWidth);
    }
    return number;
  }

  Value take_argument() {
    if (arguments_.empty()) throw_error("too few arguments for the control string");
    return std::exchange(arguments_, arguments_.subspan(1))[0];
  }

 private:
  std::u32string_view control_;
  std::span<const Value> arguments_;
};

class Formatter {
 public:
  Formatter(Heap& heap, std::string& output) : heap_(heap), output_(output) {}

  void format_input(FormatInput input) {
    while (input.has_characters()) {
      const char32_t character = input.take_character();
      character == '~' ? format_padded_directive(input) : append_utf8(output_, character);
    }
    if (input.get_argument_count() > 0) {
      throw_error("too many arguments: the control string leaves {} unused",
                  input.get_argument_count());
    }
  }

 private:
  void format_padded_directive(FormatInput& input) {
    const size_t width = input.take_number().value_or(0);
    const std::optional<size_t> precision = input.take_comma() ? input.take_number() : std::nullopt;
    const size_t start = output_.size();
    format_directive(input, precision);
    check_printed_size(output_.size());
    if (width == 0) return;
    const size_t length = decode_utf8(std::string_view(output_).substr(start)).size();
    if (length < width) output_.insert(start, width - length, ' ');
  }

  void format_directive(FormatInput& input, std::optional<size_t> precision) {
    const char32_t directive = input.take_character();
    switch (downcase_character(directive)) {
      // clang-format off
      case 'a': return print_value(output_, input.take_argument(), {.is_display = true});
      case 's': return print_value(output_, input.take_argument());
      case 'w': return print_value(output_, input.take_argument(), {.labels_shared = true});
      case 'y': return print_pretty(output_, input.take_argument(), 0);
      case 'd': return append_number(output_, input.take_argument(), 10);
      case 'x': return append_number(output_, input.take_argument(), 16);
      case 'o': return append_number(output_, input.take_argument(), 8);
      case 'b': return append_number(output_, input.take_argument(), 2);
      case 'c': return format_character(input.take_argument());
      case 'f': return format_fixed(input.take_argument(), precision);
      case '?': case 'k': return format_indirection(input);
      case '~': return output_.push_back('~');
      case 't': return output_.push_back('\t');
      case '_': return output_.push_back(' ');
      case '%': return output_.push_back('\n');
      case '&': output_.append(!output_.ends_with('\n'), '\n'); return;
      case 'h': output_ += kHelpText; return;
      default: throw_error("unknown directive ~{}; ~h lists them", encode_utf8({&directive, 1}));
        // clang-format on
    }
  }

  void format_character(Value argument) {
    if (!argument.is_character()) throw_type_error("a character for ~c", argument);
    append_utf8(output_, argument.get_character());
  }

  void format_fixed(Value argument, std::optional<size_t> precision) {
    if (StringRef::matches(argument)) return print_value(output_, argument, {.is_display = true});
    output_ +=
        precision ? format_fixed_point(heap_, argument, *precision) : format_number(argument);
  }

  void format_indirection(FormatInput& input) {
    if (++indirection_count_ > kMaxIndirectionCount) {
      throw SchemeError(ErrorKind::kLimit, "too many ~? directives");
    }
    const Value control = input.take_argument();
    if (!StringRef::matches(control)) throw_type_error("a control string for ~?", control);
    format_input({get_text(StringRef(control)), get_list_elements(input.take_argument())});
  }

  Heap& heap_;
  std::string& output_;
  int indirection_count_ = 0;
};

}  // namespace

std::string format_arguments(Heap& heap, std::u32string_view control,
                             std::span<const Value> arguments) {
  std::string output;
  prefix_errors("format", [&] { Formatter(heap, output).format_input({control, arguments}); });
  heap.charge_fuel(4 * output.size());
  return output;
}

}  // namespace alate
