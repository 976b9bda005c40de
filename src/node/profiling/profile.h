#pragma once

#include <map>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace alate {

/// What one client or job did on some nodes during a `time` or `profile` form.
struct Profile {
  enum class Section : uint8_t { kProcedure, kLine, kWait, kScalarLoop };
  struct Row {
    Duration time{};
    uint64_t count = 0;
  };

  void add_row(Section section, const std::string& label, Row row);
  Bytes encode() const;
  /// Adds the profile of another node. Throws DecodeError.
  void add_encoded_profile(ByteView encoding);
  /// Returns the largest rows of each section as comment lines.
  std::string format_sections() const;

  Duration cpu_time{};
  std::map<std::pair<Section, std::string>, Row> rows;
};

}  // namespace alate
