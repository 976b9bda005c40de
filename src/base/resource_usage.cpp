#include "base/resource_usage.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

namespace alate {

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

size_t read_resident_bytes() {
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * ::sysconf(_SC_PAGESIZE);
}

}  // namespace alate
