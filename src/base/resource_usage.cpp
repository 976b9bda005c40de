#include "base/resource_usage.h"

#include <unistd.h>

#include <array>
#include <cstdlib>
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

// malloc_trim skips the end of every arena but the first. glibc shrinks that only when a free makes
// it longer than a threshold, which rises to as much as 64 MiB.
void trim_thread_arena() {
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  constexpr size_t kBlockSize = size_t{120} << 10;  // A larger block may be mapped separately.
  std::array<void* volatile, (size_t{64} << 20) / kBlockSize> blocks;
  for (void* volatile& block : blocks) block = std::malloc(kBlockSize);
  for (void* block : blocks) std::free(block);
#endif
}

}  // namespace alate
