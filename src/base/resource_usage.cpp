#include "base/resource_usage.h"

#include <unistd.h>

#include <fstream>
#include <string>

namespace alate {

Duration get_thread_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

timespec make_timespec(Duration duration) {
  return {.tv_sec = duration / std::chrono::seconds(1),
          .tv_nsec = duration % std::chrono::seconds(1) / std::chrono::nanoseconds(1)};
}

size_t read_resident_bytes() {
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * ::sysconf(_SC_PAGESIZE);
}

size_t count_runnable_threads() {
  double load_average = 0;
  size_t count = SIZE_MAX / 2;
  std::ifstream("/proc/loadavg") >> load_average >> load_average >> load_average >> count;
  return count;
}

char read_process_state(pid_t pid) {
  std::string line;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), line);
  const size_t name_end = line.rfind(") ");
  return name_end == std::string::npos ? '\0' : line[name_end + 2];
}

}  // namespace alate
