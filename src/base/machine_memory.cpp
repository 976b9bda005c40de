#include "base/machine_memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <optional>

#include "base/control_groups.h"
#include "base/time.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

struct ControlGroupFormat {
  std::initializer_list<const char*> limit_files;
  const char* usage_file;
  const char* statistic_prefix;
};

const ControlGroupFormat kVersion1{{"memory.limit_in_bytes"}, "memory.usage_in_bytes", "total_"};
const ControlGroupFormat kVersion2{{"memory.max", "memory.high"}, "memory.current", ""};

/// The start of a file, after a newline. Nodes read these under their lock, and streams would take
/// several times as long.
class StatisticsFile {
 public:
  explicit StatisticsFile(const fs::path& path) {
    buffer_[0] = '\n';
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return;
    size_ += std::max<ssize_t>(read(descriptor, buffer_ + 1, sizeof(buffer_) - 1), 0);
    close(descriptor);
  }

  /// The number after the first line's start that is `prefix`, and after any spaces.
  std::optional<int64_t> find_number(const std::string& prefix = "") const {
    const std::string_view text(buffer_, size_);
    const size_t line_index = text.find('\n' + prefix);
    if (line_index == std::string_view::npos) return std::nullopt;
    const size_t index = text.find_first_not_of(" \t", line_index + 1 + prefix.size());
    int64_t number = 0;
    if (index == std::string_view::npos ||
        std::from_chars(buffer_ + index, buffer_ + size_, number).ec != std::errc())
      return std::nullopt;
    return number;
  }

 private:
  char buffer_[8192];
  size_t size_ = 1;
};

void apply_group_limit(const fs::path& directory, const ControlGroupFormat& format,
                       int64_t physical_bytes, MachineMemory& memory) {
  int64_t limit = physical_bytes;
  for (const char* name : format.limit_files) {
    limit = std::min(limit, StatisticsFile(directory / name).find_number().value_or(limit));
  }
  if (limit == physical_bytes) return;
  int64_t usage = StatisticsFile(directory / format.usage_file).find_number().value_or(0);
  const StatisticsFile statistics(directory / "memory.stat");
  const std::string prefix = format.statistic_prefix;
  for (const char* name : {"active_file ", "inactive_file "})
    usage -= statistics.find_number(prefix + name).value_or(0);
  memory.total_bytes = std::min(memory.total_bytes, limit);
  memory.available_bytes = std::clamp<int64_t>(limit - usage, 0, memory.available_bytes);
}

/// A process rarely moves to another group, and listing them takes as long as reading them.
const std::vector<ControlGroup>& list_memory_groups(const std::string& root) {
  constexpr std::chrono::seconds kLifetime(5);
  thread_local std::vector<ControlGroup> groups;
  thread_local Instant expiry_time;
  if (const Instant now = Clock::now(); root != "/" || now >= expiry_time) {
    groups = list_control_groups("memory", root);
    expiry_time = root == "/" ? now + kLifetime : Instant();
  }
  return groups;
}

}  // namespace

MachineMemory read_machine_memory(const std::string& root) {
  const StatisticsFile statistics(fs::path(root) / "proc/meminfo");
  const std::optional<int64_t> total_kilobytes = statistics.find_number("MemTotal:");
  const int64_t physical_bytes =
      total_kilobytes ? *total_kilobytes * 1024 : sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  MachineMemory memory{
      physical_bytes,
      statistics.find_number("MemAvailable:").value_or(physical_bytes / 1024) * 1024};

  for (const auto& [directory, is_version_2] : list_memory_groups(root)) {
    apply_group_limit(directory, is_version_2 ? kVersion2 : kVersion1, physical_bytes, memory);
  }
  return memory;
}

}  // namespace alate
