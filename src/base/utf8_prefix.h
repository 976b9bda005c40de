#pragma once

#include <string_view>

namespace alate {

/// The longest prefix of the UTF-8 `text` that has at most `max_size` bytes and splits no
/// character.
constexpr std::string_view get_utf8_prefix(std::string_view text, size_t max_size) {
  if (text.size() <= max_size) return text;
  while (max_size > 0 && (text[max_size] & 0xC0) == 0x80) --max_size;  // A continuation byte.
  return text.substr(0, max_size);
}

}  // namespace alate
