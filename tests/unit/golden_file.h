#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "net/routed_frame.h"

namespace alate {

inline constexpr char kWireChangeAdvice[] =
    "the encoding has changed: delete the golden file, and run the test to create it again. If "
    "released_wire_versions.txt lists kWireVersion, increment that instead";

inline std::string read_golden_file(const std::string& name) {
  std::ostringstream content;
  content << std::ifstream("tests/golden/" + name).rdbuf();
  EXPECT_FALSE(content.view().empty()) << name;
  return content.str();
}

/// Whether tests/upgrade/pin_release.py runs this test, to extend its golden file.
inline bool is_pinning_release() { return std::getenv("ALATE_PIN_RELEASE") != nullptr; }

/// Appends `line` to the golden file `name`, unless the file has it.
inline void append_golden_line(const std::string& name, const std::string& line) {
  if (('\n' + read_golden_file(name)).find('\n' + line + '\n') != std::string::npos) return;
  std::ofstream("tests/golden/" + name, std::ios::app) << line << '\n';
}

/// Each line of the file has the name of a record, and its bytes in hexadecimal.
inline Bytes read_golden_record(const std::string& name) {
  std::istringstream lines(read_golden_file("stored_records_1.txt"));
  for (std::string line_name, digits; lines >> line_name >> digits;) {
    if (line_name == name) return boost::algorithm::unhex(digits);
  }
  ADD_FAILURE() << "there is no golden record " << name;
  return {};
}

/// Returns the file `name` of this wire version. If that is missing, writes `actual` to it and
/// fails.
inline std::string read_wire_golden_file(std::string_view name, ByteView actual) {
  const std::string file_name = fmt::format("wire_{}_{}", kWireVersion, name);
  if (const std::string path = "tests/golden/" + file_name; !std::filesystem::exists(path)) {
    std::ofstream(path) << actual;
    ADD_FAILURE() << "created " << path << "; commit it, and delete any of a previous version";
  }
  return read_golden_file(file_name);
}

}  // namespace alate
