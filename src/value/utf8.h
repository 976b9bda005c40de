#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "value/object.h"

namespace alate {

inline bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

/// Removes the first character from the non-empty `utf8`. An invalid byte becomes U+FFFD.
char32_t take_utf8_character(std::string_view& utf8);
std::u32string decode_utf8(std::string_view utf8);

void append_multibyte_utf8(std::string& output, char32_t code_point);
inline void append_utf8(std::string& output, char32_t code_point) {
  if (code_point < 0x80) return output.push_back(static_cast<char>(code_point));
  append_multibyte_utf8(output, code_point);
}
std::string encode_utf8(std::u32string_view text);
inline std::string encode_utf8(StringRef string) { return encode_utf8(get_text(string)); }

}  // namespace alate
