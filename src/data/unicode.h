#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// Unicode properties and case conversion. Nothing here depends on the locale.
namespace alate {

constexpr bool is_unicode_scalar(int64_t code) {
  return code >= 0 && code <= 0x10ffff && (code < 0xd800 || code > 0xdfff);
}

/// Returns the offset of the first malformed sequence, or nothing if `text` is valid UTF-8.
std::optional<size_t> find_invalid_utf8(std::string_view text);

/// The names of R7RS, such as "space" for `#\space`.
std::optional<char32_t> find_character_by_name(std::string_view name);
std::optional<std::string_view> find_character_name(char32_t character);

bool is_alphabetic(char32_t character);
bool is_whitespace(char32_t character);
bool is_upper_case(char32_t character);
bool is_lower_case(char32_t character);
/// False for control, format, separator, private-use and unassigned characters.
bool is_graphic(char32_t character);
std::optional<int> get_digit_value(char32_t character);
inline bool is_decimal_digit(char32_t character) { return get_digit_value(character).has_value(); }

char32_t upcase_character(char32_t character);
char32_t downcase_character(char32_t character);
char32_t foldcase_character(char32_t character);

/// Full case mappings, which can change the length: "ß" becomes "SS".
std::u32string upcase_text(std::u32string_view text);
std::u32string downcase_text(std::u32string_view text);
std::u32string foldcase_text(std::u32string_view text);

}  // namespace alate
