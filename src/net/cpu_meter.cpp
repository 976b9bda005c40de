#include "net/cpu_meter.h"

#include <sched.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <numeric>
#include <string>
#include <utility>

namespace alate {

double CpuMeter::read_utilization() {
  constexpr std::string_view kRowPrefix = "cpu";
  constexpr size_t kIdleColumn = 3;
  constexpr size_t kIoWaitColumn = 4;
  cpu_set_t allowed_cores{};
  ::sched_getaffinity(0, sizeof(allowed_cores), &allowed_cores);

  const int64_t previous_total_ticks = std::exchange(total_ticks_, 0);
  const int64_t previous_idle_ticks = std::exchange(idle_ticks_, 0);
  std::ifstream file("/proc/stat");
  std::string name;
  // The first row, which is skipped, sums all cores.
  while (file.ignore(std::numeric_limits<std::streamsize>::max(), '\n') >> name &&
         name.starts_with(kRowPrefix)) {
    const int core = std::stoi(name.substr(kRowPrefix.size()));
    if (!CPU_ISSET(core, &allowed_cores)) continue;
    std::array<int64_t, 8> columns{};
    for (int64_t& ticks : columns) file >> ticks;
    total_ticks_ += std::reduce(columns.begin(), columns.end());
    idle_ticks_ += columns[kIdleColumn] + columns[kIoWaitColumn];
  }
  if (total_ticks_ <= previous_total_ticks) return 1;
  const double elapsed_ticks = total_ticks_ - previous_total_ticks;
  return std::clamp(1 - (idle_ticks_ - previous_idle_ticks) / elapsed_ticks, 0.0, 1.0);
}

}  // namespace alate
