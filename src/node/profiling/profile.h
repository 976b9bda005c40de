#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "cluster/traces/task_trace.h"

namespace alate {

/// What one client or job did on some nodes during a `time`, `profile` or `trace-tasks` form.
struct Profile {
  enum class Section : uint8_t { kProcedure, kLine, kWait, kScalarLoop };
  friend constexpr Section get_last_enumerator(Section /*type*/) { return Section::kScalarLoop; }
  struct Row {
    Duration time{};
    uint64_t count = 0;
  };

  void add_row(Section section, const std::string& label, Row row);
  /// Adds the profile of another node.
  void add_profile(const Profile& other);
  /// Returns the largest rows of each section, and any trace, as comment lines.
  std::string format_sections() const;

  Duration cpu_time{};
  std::map<std::pair<Section, std::string>, Row> rows;
  std::optional<TaskTrace> trace;
};

}  // namespace alate
