#pragma once

#include <fmt/format.h>

#include <array>
#include <string>

namespace alate {

/// Returns "512 B" or "1.5 GiB".
inline std::string format_size(uint64_t byte_count) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB"};
  auto size = static_cast<double>(byte_count);
  size_t unit_index = 0;
  for (; size >= 1024 && unit_index + 1 < kUnits.size(); ++unit_index) size /= 1024;
  return fmt::format("{:.{}f} {}", size, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

}  // namespace alate
