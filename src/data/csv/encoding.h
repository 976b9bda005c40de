#pragma once

#include <string>
#include <string_view>

namespace alate {

inline bool has_utf16_byte_order_mark(std::string_view bytes) {
  return bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff");
}

/// `encoding` is a name that iconv knows. Throws SchemeError for an unknown name or invalid bytes.
std::string convert_to_utf8(std::string_view bytes, const std::string& encoding);

}  // namespace alate
