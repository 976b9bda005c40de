#include <functional>

#include "builtins/data/comparison.h"
#include "data/errors.h"
#include "data/unicode.h"

namespace alate {
namespace {

bool is_character(Value value) { return value.is_character(); }
char32_t get_character(Value value) { return convert_argument<char32_t>(value); }
char32_t get_folded_character(Value value) { return foldcase_character(get_character(value)); }
int64_t get_code_point(char32_t character) { return character; }
char32_t make_character(int64_t code_point) {
  if (!is_unicode_scalar(code_point)) throw_error("{} is not a Unicode scalar value", code_point);
  return static_cast<char32_t>(code_point);
}

Value find_digit_value(char32_t character) {
  const std::optional<int> digit = get_digit_value(character);
  return digit ? Value::from_fixnum(*digit) : kFalse;
}

constexpr Builtin kCharacterBuiltins[] = {
    {.signature = "(char? value)",
     .summary = "Returns #t if `value` is a character.",
     .entry = invoke_builtin<is_character>},
    {.signature = "(char->integer char)",
     .summary = "Returns the Unicode code point of `char`.",
     .entry = invoke_builtin<get_code_point>},
    {.signature = "(integer->char code-point)",
     .summary = "Returns the character with the Unicode `code-point`.",
     .entry = invoke_builtin<make_character>},
    {.signature = "(char-alphabetic? char)",
     .summary = "Returns #t if `char` is a letter.",
     .entry = invoke_builtin<is_alphabetic>},
    {.signature = "(char-numeric? char)",
     .summary = "Returns #t if `char` is a decimal digit in any script.",
     .entry = invoke_builtin<is_decimal_digit>},
    {.signature = "(char-whitespace? char)",
     .summary = "Returns #t if `char` is white space.",
     .entry = invoke_builtin<is_whitespace>},
    {.signature = "(char-upper-case? char)",
     .summary = "Returns #t if `char` is an upper-case letter.",
     .entry = invoke_builtin<is_upper_case>},
    {.signature = "(char-lower-case? char)",
     .summary = "Returns #t if `char` is a lower-case letter.",
     .entry = invoke_builtin<is_lower_case>},
    {.signature = "(digit-value char)",
     .summary = "Returns the value of the decimal digit `char`, or #f.",
     .entry = invoke_builtin<find_digit_value>},
    {.signature = "(char-upcase char)",
     .summary = "Returns the upper case of `char`.",
     .entry = invoke_builtin<upcase_character>},
    {.signature = "(char-downcase char)",
     .summary = "Returns the lower case of `char`.",
     .entry = invoke_builtin<downcase_character>},
    {.signature = "(char-foldcase char)",
     .summary = "Applies simple Unicode case folding to `char`.",
     .entry = invoke_builtin<foldcase_character>},
    {.signature = "(char=? char ...)",
     .summary = "Returns #t if the code points are equal.",
     .entry = invoke_builtin<compare_arguments<get_character, std::equal_to<>>>},
    {.signature = "(char<? char ...)",
     .summary = "Returns #t if the code points increase strictly.",
     .entry = invoke_builtin<compare_arguments<get_character, std::less<>>>},
    {.signature = "(char>? char ...)",
     .summary = "Returns #t if the code points decrease strictly.",
     .entry = invoke_builtin<compare_arguments<get_character, std::greater<>>>},
    {.signature = "(char<=? char ...)",
     .summary = "Returns #t if the code points never decrease.",
     .entry = invoke_builtin<compare_arguments<get_character, std::less_equal<>>>},
    {.signature = "(char>=? char ...)",
     .summary = "Returns #t if the code points never increase.",
     .entry = invoke_builtin<compare_arguments<get_character, std::greater_equal<>>>},
    {.signature = "(char-ci=? char ...)",
     .summary = "Returns #t if the code points are equal after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_character, std::equal_to<>>>},
    {.signature = "(char-ci<? char ...)",
     .summary = "Returns #t if the code points increase strictly after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_character, std::less<>>>},
    {.signature = "(char-ci>? char ...)",
     .summary = "Returns #t if the code points decrease strictly after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_character, std::greater<>>>},
    {.signature = "(char-ci<=? char ...)",
     .summary = "Returns #t if the code points never decrease after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_character, std::less_equal<>>>},
    {.signature = "(char-ci>=? char ...)",
     .summary = "Returns #t if the code points never increase after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_character, std::greater_equal<>>>},
};

const BuiltinTopic kTopic("Characters", kCharacterBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
