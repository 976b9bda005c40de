#pragma once

#include <algorithm>
#include <string_view>

namespace alate {

// Unlike those of <cctype>, these ignore the locale and accept any byte of UTF-8 text.

constexpr bool is_ascii_digit(char byte) { return byte >= '0' && byte <= '9'; }

constexpr char downcase_ascii(char byte) {
  return byte >= 'A' && byte <= 'Z' ? byte - 'A' + 'a' : byte;
}

constexpr char upcase_ascii(char byte) {
  return byte >= 'a' && byte <= 'z' ? byte - 'a' + 'A' : byte;
}

constexpr bool equals_ignoring_case(std::string_view text, std::string_view lowercase) {
  return std::ranges::equal(text, lowercase, {}, downcase_ascii);
}

}  // namespace alate
