#include "value/utf8.h"

#include <utf8proc.h>

namespace alate {

char32_t take_utf8_character(std::string_view& utf8) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(utf8.data());
  int32_t code_point = bytes[0];
  const ptrdiff_t size = code_point < 0x80 ? 1 : utf8proc_iterate(bytes, utf8.size(), &code_point);
  utf8.remove_prefix(std::max<ptrdiff_t>(size, 1));
  return size > 0 ? code_point : U'\uFFFD';
}

std::u32string decode_utf8(std::string_view utf8) {
  std::u32string text;
  text.reserve(utf8.size());
  while (!utf8.empty()) text.push_back(take_utf8_character(utf8));
  return text;
}

void append_multibyte_utf8(std::string& output, char32_t code_point) {
  uint8_t bytes[4];
  output.append(reinterpret_cast<const char*>(bytes), utf8proc_encode_char(code_point, bytes));
}

std::string encode_utf8(std::u32string_view text) {
  std::string output(text.size(), '\0');
  char32_t all_bits = 0;
  std::ranges::transform(text, output.begin(), [&](char32_t code_point) {
    all_bits |= code_point;
    return static_cast<char>(code_point);
  });
  if (all_bits < 0x80) return output;
  output.clear();
  for (const char32_t code_point : text) append_utf8(output, code_point);
  return output;
}

}  // namespace alate
