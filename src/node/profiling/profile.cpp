#include "node/profiling/profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace alate {
namespace {

constexpr size_t kMaxRowCount = 15;
constexpr std::string_view kSectionTitles[] = {
    "CPU time by procedure", "CPU time by line", "Waits, summed over processes",
    "Hot loops that stayed scalar, with the CPU time of their procedures"};

}  // namespace

void Profile::add_row(Section section, const std::string& label, Row row) {
  Row& total = rows[{section, label}];
  total.time += row.time;
  total.count += row.count;
}

void Profile::add_profile(const Profile& other) {
  cpu_time += other.cpu_time;
  if (other.trace) (trace ? *trace : trace.emplace()).add_trace(*other.trace);
  for (const auto& [key, row] : other.rows) add_row(key.first, key.second, row);
}

std::string Profile::format_sections() const {
  std::string text;
  for (size_t index = 0; index < std::size(kSectionTitles); ++index) {
    const auto section = static_cast<Section>(index);
    std::vector<std::pair<std::string_view, Row>> section_rows;
    for (const auto& [key, row] : rows) {
      if (key.first == section) section_rows.emplace_back(key.second, row);
    }
    if (section_rows.empty()) continue;
    std::ranges::stable_sort(section_rows, std::greater(),
                             [](const auto& pair) { return pair.second.time; });
    section_rows.resize(std::min(section_rows.size(), kMaxRowCount));
    text += fmt::format("; {}\n", kSectionTitles[index]);
    for (const auto& [label, row] : section_rows) {
      const std::string detail =
          section == Section::kWait
              ? fmt::format("{}x", row.count)
              : fmt::format("{:.1f}%", 100.0 * row.time / std::max(cpu_time, Duration(1)));
      text +=
          fmt::format("; {:10.1f} ms {:>8}  {}\n",
                      std::chrono::duration<double, std::milli>(row.time).count(), detail, label);
    }
  }
  return trace ? text + trace->format_maps() : text;
}

}  // namespace alate
