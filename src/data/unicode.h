#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

/// Unicode properties, case conversion and UTF-8. Nothing here depends on the locale.
namespace alate {

inline constexpr char32_t kReplacementCharacter = 0xfffd;

constexpr bool is_unicode_scalar(int64_t code) {
  return code >= 0 && code <= 0x10ffff && (code < 0xd800 || code > 0xdfff);
}

void append_utf8(std::string& output, char32_t character);
void append_utf8(std::string& output, std::u32string_view text);
std::string encode_utf8(std::u32string_view text);

/// Removes the first character of the non-empty `text` and returns it. For a malformed sequence,
/// removes one byte and returns nothing.
std::optional<char32_t> consume_utf8(std::string_view& text);

/// Returns the offset of the first malformed sequence, or nothing if `text` is valid UTF-8.
std::optional<size_t> find_invalid_utf8(std::string_view text);

/// Each malformed byte becomes kReplacementCharacter.
std::u32string decode_utf8(std::string_view text);

bool is_ascii(std::string_view text);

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

char32_t upcase_character(char32_t character);
char32_t downcase_character(char32_t character);
char32_t foldcase_character(char32_t character);

/// Full case mappings, which can change the length: "ß" becomes "SS".
std::u32string upcase_text(std::u32string_view text);
std::u32string downcase_text(std::u32string_view text);
std::u32string foldcase_text(std::u32string_view text);

}  // namespace alate
