#include "base/machine_memory.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "base/control_groups.h"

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

/// Reads a file whose lines start with a name and a number.
std::map<std::string, int64_t> read_statistics(const fs::path& path) {
  std::map<std::string, int64_t> statistics;
  std::ifstream file(path);
  for (std::string name, rest; file >> name && std::getline(file, rest);) {
    std::istringstream(rest) >> statistics[name];
  }
  return statistics;
}

void apply_group_limit(const fs::path& directory, const ControlGroupFormat& format,
                       int64_t physical_bytes, MachineMemory& memory) {
  int64_t limit = physical_bytes;
  for (const char* name : format.limit_files) {
    if (int64_t value = 0; std::ifstream(directory / name) >> value) limit = std::min(limit, value);
  }
  if (limit == physical_bytes) return;
  int64_t usage = 0;
  std::ifstream(directory / format.usage_file) >> usage;
  auto statistics = read_statistics(directory / "memory.stat");
  const std::string prefix = format.statistic_prefix;
  usage -= statistics[prefix + "active_file"] + statistics[prefix + "inactive_file"];
  memory.total_bytes = std::min(memory.total_bytes, limit);
  memory.available_bytes = std::clamp<int64_t>(limit - usage, 0, memory.available_bytes);
}

}  // namespace

MachineMemory read_machine_memory(const std::string& root) {
  auto statistics = read_statistics(fs::path(root) / "proc/meminfo");
  statistics.try_emplace("MemTotal:", sysconf(_SC_PHYS_PAGES) * (sysconf(_SC_PAGESIZE) / 1024));
  statistics.try_emplace("MemAvailable:", statistics["MemTotal:"]);
  const int64_t physical_bytes = statistics["MemTotal:"] * 1024;
  MachineMemory memory{physical_bytes, statistics["MemAvailable:"] * 1024};

  for (const auto& [directory, is_version_2] : list_control_groups("memory", root)) {
    apply_group_limit(directory, is_version_2 ? kVersion2 : kVersion1, physical_bytes, memory);
  }
  return memory;
}

}  // namespace alate
