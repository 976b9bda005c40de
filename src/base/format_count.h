#pragma once

#include <string>
#include <string_view>

namespace alate {

/// Returns "1 task" or "2 tasks". `noun` is singular, and its plural is regular.
inline std::string format_count(size_t count, std::string_view noun) {
  std::string text = std::to_string(count).append(" ").append(noun);
  if (count != 1) text += noun.ends_with('s') ? "es" : "s";
  return text;
}

}  // namespace alate
