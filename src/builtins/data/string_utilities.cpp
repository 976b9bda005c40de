#include <boost/algorithm/searching/knuth_morris_pratt.hpp>

#include "builtins/data/array_operations.h"
#include "data/format.h"
#include "data/unicode.h"

namespace alate {
namespace {

constexpr size_t kNotFound = std::u32string_view::npos;

/// Takes linear time, where the library's search alone is quadratic for a long `pattern`.
size_t search_text(std::u32string_view text, std::u32string_view pattern) {
  constexpr size_t kMaxShortPatternLength = 32;
  if (pattern.size() <= kMaxShortPatternLength) return text.find(pattern);
  const auto match = boost::algorithm::knuth_morris_pratt_search(text, pattern).first;
  return match == text.end() ? kNotFound : match - text.begin();
}

Value find_substring(Heap& heap, StringRef string, StringRef pattern, OptionalIndex start) {
  const auto range = select_range(string, start, std::nullopt);
  const size_t index = search_text({range.data(), range.size()}, get_text(pattern));
  heap.charge_fuel(std::min(index, range.size()));
  return index == kNotFound ? kFalse : convert_result(heap, start.value_or(0) + index);
}

bool is_empty_string(StringRef string) { return string.get_length() == 0; }

bool is_prefix(StringRef prefix, StringRef string) {
  return get_text(string).starts_with(get_text(prefix));
}

bool is_suffix(StringRef suffix, StringRef string) {
  return get_text(string).ends_with(get_text(suffix));
}

StringRef join_strings(Heap& heap, Value strings, std::optional<StringRef> delimiter) {
  const Value separator = delimiter ? *delimiter : heap.make_string(" ");
  std::vector<Value> parts;
  for (const Value string : ListElements(strings)) {
    if (!parts.empty()) parts.push_back(separator);
    parts.push_back(string);
  }
  return append_arrays<StringRef>(heap, parts);
}

Value split_at_whitespace(Heap& heap, std::u32string_view text) {
  ListBuilder builder(heap);
  auto start = std::ranges::find_if_not(text, is_whitespace);
  while (start != text.end()) {
    const auto end = std::find_if(start, text.end(), is_whitespace);
    builder.append_element(heap.make_string(std::u32string_view(start, end)));
    start = std::find_if_not(end, text.end(), is_whitespace);
  }
  return builder.finish_list();
}

Value split_string(Heap& heap, StringRef string, std::optional<Value> delimiter) {
  std::u32string_view text = get_text(string);
  heap.charge_fuel(text.size());
  if (!delimiter) return split_at_whitespace(heap, text);
  const char32_t character = delimiter->get_character();
  const std::u32string_view separator = delimiter->is_character()
                                            ? std::u32string_view(&character, 1)
                                            : get_text(convert_argument<StringRef>(*delimiter));
  if (separator.empty()) throw_type_error("a non-empty delimiter", *delimiter);
  ListBuilder builder(heap);
  while (true) {
    const size_t index = search_text(text, separator);
    builder.append_element(heap.make_string(text.substr(0, index)));
    if (index == kNotFound) return builder.finish_list();
    text.remove_prefix(index + separator.size());
  }
}

template <bool kTrimsLeft, bool kTrimsRight>
StringRef trim_string(Heap& heap, StringRef string) {
  std::u32string_view text = get_text(string);
  heap.charge_fuel(text.size() / 4);
  while (kTrimsLeft && !text.empty() && is_whitespace(text.front())) text.remove_prefix(1);
  while (kTrimsRight && !text.empty() && is_whitespace(text.back())) text.remove_suffix(1);
  return heap.make_string(text);
}

template <bool kPadsLeft>
StringRef pad_string(Heap& heap, StringRef string, size_t width, std::optional<Value> fill) {
  const auto result = make_filled_array<StringRef>(heap, width, fill);
  const size_t count = std::min(width, string.get_length());
  const auto select_end = [count](auto elements) {
    return kPadsLeft ? elements.last(count) : elements.first(count);
  };
  std::ranges::copy(select_end(string.get_elements()),
                    select_end(Heap::get_writable_elements(result)).begin());
  return result;
}

std::string format_argument_list(Heap& heap, StringRef control, Value arguments) {
  return format_arguments(heap, get_text(control), get_list_elements(arguments));
}

constexpr Builtin kStringUtilityBuiltins[] = {
    {.signature = "(string-null? string)",
     .summary = "Returns #t if `string` is empty.",
     .entry = invoke_builtin<is_empty_string>},
    {.signature = "(string-prefix? prefix string)",
     .summary = "Returns #t if `string` starts with `prefix`.",
     .entry = invoke_builtin<is_prefix>},
    {.signature = "(string-suffix? suffix string)",
     .summary = "Returns #t if `string` ends with `suffix`.",
     .entry = invoke_builtin<is_suffix>},
    {.signature = "(string-contains string pattern [start])",
     .summary = "Returns the index of the first occurrence of the string `pattern`, or #f.",
     .entry = invoke_builtin<find_substring>},
    {.signature = "(string-join strings [delimiter])",
     .summary =
         "Concatenates the list `strings` with `delimiter`, by default a space, between them.",
     .entry = invoke_builtin<join_strings>},
    {.signature = "(string-split string [delimiter])",
     .summary = "Returns the list of the parts of `string` between occurrences of `delimiter`, a "
                "character or string. Without it, returns the words between white space.",
     .entry = invoke_builtin<split_string>},
    {.signature = "(string-trim string)",
     .summary = "Removes white space from both ends of `string`.",
     .entry = invoke_builtin<trim_string<true, true>>},
    {.signature = "(string-trim-left string)",
     .summary = "Removes white space from the start of `string`.",
     .entry = invoke_builtin<trim_string<true, false>>},
    {.signature = "(string-trim-right string)",
     .summary = "Removes white space from the end of `string`.",
     .entry = invoke_builtin<trim_string<false, true>>},
    {.signature = "(string-pad string width [char])",
     .summary = "Pads or truncates `string` on the left to `width` characters.",
     .entry = invoke_builtin<pad_string<true>>},
    {.signature = "(string-pad-right string width [char])",
     .summary = "Pads or truncates `string` on the right to `width` characters.",
     .entry = invoke_builtin<pad_string<false>>},
    {.signature = "(%format control arguments)",
     .summary = "Returns the text of `format` for the list `arguments`.",
     .entry = invoke_builtin<format_argument_list>},
};

const BuiltinTopic kTopic("String utilities", kStringUtilityBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
