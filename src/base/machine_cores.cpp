#include "base/machine_cores.h"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>

#include "base/control_groups.h"

namespace alate {

size_t read_core_quota(const std::string& root) {
  size_t core_count = SIZE_MAX;
  for (const auto& [directory, is_version_2] : list_control_groups("cpu", root)) {
    int64_t quota = 0;  // Without a limit, the file says "max" or -1.
    int64_t period = 0;
    if (is_version_2) {
      std::ifstream(directory / "cpu.max") >> quota >> period;
    } else {
      std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
      std::ifstream(directory / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0)
      core_count = std::min<size_t>(core_count, (quota - 1) / period + 1);
  }
  return core_count;
}

size_t count_available_cores() {
  static const size_t kQuota = read_core_quota();
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? std::min<size_t>(CPU_COUNT(&cpus), kQuota)
                                                        : 1;
}

}  // namespace alate
