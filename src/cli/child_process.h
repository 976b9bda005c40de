#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/file_descriptor.h"

namespace alate {

/// Starts other `alate` processes, and reads the start-up reports that they write to one pipe.
class ChildLauncher {
 public:
  ChildLauncher();

  /// Runs `alate ARGUMENTS` in its own process group, so that Ctrl-C does not reach it. Its output
  /// is appended to `log_path`, or goes to this process's stderr if that is empty.
  pid_t spawn_child(std::vector<std::string> arguments, const std::filesystem::path& log_path);

  /// Declares that no more children follow, which lets read_report() see the end.
  void finish_spawning() { write_end_ = {}; }

  /// Returns the next report, an empty string once every child has called finish_startup_reports()
  /// or exited, or nothing after `timeout`.
  std::optional<std::string> read_report(Duration timeout);

 private:
  FileDescriptor read_end_;
  FileDescriptor write_end_;
};

// For a child of a ChildLauncher.
void write_startup_report(const std::string& report);
void finish_startup_reports();

}  // namespace alate
