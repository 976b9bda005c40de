#include <functional>

#include "base/bytes.h"
#include "builtins/data/array_operations.h"
#include "builtins/data/comparison.h"
#include "data/unicode.h"

namespace alate {
namespace {

std::u32string_view get_checked_text(Value value) {
  return get_text(convert_argument<StringRef>(value));
}

std::u32string get_folded_text(Value value) { return foldcase_text(get_checked_text(value)); }

template <auto kConvert>
StringRef convert_case(Heap& heap, StringRef string) {
  heap.charge_fuel(string.get_length());
  return heap.make_string(kConvert(get_text(string)));
}

BytevectorRef encode_string(Heap& heap, StringRef string, OptionalIndex start, OptionalIndex end) {
  const auto range = select_range(string, start, end);
  heap.charge_fuel(range.size());
  return heap.make_bytevector(encode_utf8({range.data(), range.size()}));
}

StringRef decode_bytevector(Heap& heap, BytevectorRef bytes, OptionalIndex start,
                            OptionalIndex end) {
  const auto range = select_range(bytes, start, end);
  const std::string_view text = view_as_bytes(range.data(), range.size());
  if (const auto offset = find_invalid_utf8(text)) {
    throw_error("the bytes at index {} are not valid UTF-8", start.value_or(0) + *offset);
  }
  heap.charge_fuel(range.size());
  return heap.make_string(text);
}

constexpr Builtin kStringBuiltins[] = {
    {.signature = "(string? value)",
     .summary = "Returns #t if `value` is a string.",
     .entry = invoke_builtin<StringRef::matches>},
    {.signature = "(make-string length [char])",
     .summary = "Returns a string of `length` copies of `char`.",
     .entry = invoke_builtin<make_filled_array<StringRef>>},
    {.signature = "(string char ...)",
     .summary = "Returns a string of the characters.",
     .entry = invoke_builtin<make_array_of_arguments<StringRef>>},
    {.signature = "(string-length string)",
     .summary = "Returns the number of characters in `string`.",
     .entry = invoke_builtin<get_array_length<StringRef>>},
    {.signature = "(string-ref string index)",
     .summary = "Returns the character at the zero-based `index`, in constant time.",
     .entry = invoke_builtin<load_array_element<StringRef>>},
    {.signature = "(string-set! string index char)",
     .summary = "Stores `char` at the zero-based `index`.",
     .entry = invoke_builtin<store_array_element<StringRef>>},
    {.signature = "(substring string start [end])",
     .summary = "Returns a copy of the range [`start`, `end`) of `string`.",
     .entry = invoke_builtin<copy_array<StringRef>>},
    {.signature = "(string-copy string [start [end]])",
     .summary = "Returns a copy of `string`, or of a range of it.",
     .entry = invoke_builtin<copy_array<StringRef>>},
    {.signature = "(string-copy! target offset source [start [end]])",
     .summary = "Copies `source`, or a range of it, into `target` at `offset`.",
     .entry = invoke_builtin<copy_into_array<StringRef>>},
    {.signature = "(string-fill! string char [start [end]])",
     .summary = "Stores `char` throughout `string`, or a range of it.",
     .entry = invoke_builtin<fill_array<StringRef>>},
    {.signature = "(string-append string ...)",
     .summary = "Returns the concatenation of the strings.",
     .entry = invoke_builtin<append_arrays<StringRef>>},
    {.signature = "(string-concatenate strings)",
     .summary = "Returns the concatenation of the list `strings`.",
     .entry = invoke_builtin<concatenate_arrays<StringRef>>},
    {.signature = "(string->list string [start [end]])",
     .summary = "Returns the characters of `string` as a list.",
     .entry = invoke_builtin<convert_array_to_list<StringRef>>},
    {.signature = "(list->string list)",
     .summary = "Returns a string of the characters in `list`.",
     .entry = invoke_builtin<convert_list_to_array<StringRef>>},
    {.signature = "(string->vector string [start [end]])",
     .summary = "Returns the characters of `string` as a vector.",
     .entry = invoke_builtin<convert_array<StringRef, VectorRef>>},
    {.signature = "(vector->string vector [start [end]])",
     .summary = "Returns a string of the characters in `vector`.",
     .entry = invoke_builtin<convert_array<VectorRef, StringRef>>},
    {.signature = "(string->utf8 string [start [end]])",
     .summary = "Returns the UTF-8 encoding of `string` as a bytevector.",
     .entry = invoke_builtin<encode_string>},
    {.signature = "(utf8->string bytevector [start [end]])",
     .summary = "Decodes UTF-8. Raises for a malformed sequence.",
     .entry = invoke_builtin<decode_bytevector>},
    {.signature = "(string-upcase string)",
     .summary = "Returns `string` in upper case.",
     .entry = invoke_builtin<convert_case<upcase_text>>},
    {.signature = "(string-downcase string)",
     .summary = "Returns `string` in lower case.",
     .entry = invoke_builtin<convert_case<downcase_text>>},
    {.signature = "(string-foldcase string)",
     .summary = "Applies full Unicode case folding to `string`.",
     .entry = invoke_builtin<convert_case<foldcase_text>>},
    {.signature = "(string=? string ...)",
     .summary = "Returns #t if the strings are equal, by code point.",
     .entry = invoke_builtin<compare_arguments<get_checked_text, std::equal_to<>>>},
    {.signature = "(string<? string ...)",
     .summary = "Returns #t if the strings increase strictly, by code point.",
     .entry = invoke_builtin<compare_arguments<get_checked_text, std::less<>>>},
    {.signature = "(string>? string ...)",
     .summary = "Returns #t if the strings decrease strictly, by code point.",
     .entry = invoke_builtin<compare_arguments<get_checked_text, std::greater<>>>},
    {.signature = "(string<=? string ...)",
     .summary = "Returns #t if the strings never decrease, by code point.",
     .entry = invoke_builtin<compare_arguments<get_checked_text, std::less_equal<>>>},
    {.signature = "(string>=? string ...)",
     .summary = "Returns #t if the strings never increase, by code point.",
     .entry = invoke_builtin<compare_arguments<get_checked_text, std::greater_equal<>>>},
    {.signature = "(string-ci=? string ...)",
     .summary = "Returns #t if the strings are equal after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_text, std::equal_to<>>>},
    {.signature = "(string-ci<? string ...)",
     .summary = "Returns #t if the strings increase strictly after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_text, std::less<>>>},
    {.signature = "(string-ci>? string ...)",
     .summary = "Returns #t if the strings decrease strictly after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_text, std::greater<>>>},
    {.signature = "(string-ci<=? string ...)",
     .summary = "Returns #t if the strings never decrease after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_text, std::less_equal<>>>},
    {.signature = "(string-ci>=? string ...)",
     .summary = "Returns #t if the strings never increase after case folding.",
     .entry = invoke_builtin<compare_arguments<get_folded_text, std::greater_equal<>>>},
};

const BuiltinTopic kTopic("Strings", kStringBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
