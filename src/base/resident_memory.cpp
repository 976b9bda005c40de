#include "base/resident_memory.h"

#include <unistd.h>

#include <fstream>

namespace alate {

size_t read_resident_bytes() {
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * ::sysconf(_SC_PAGESIZE);
}

}  // namespace alate
