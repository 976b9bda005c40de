#pragma once

#include <cstdint>

namespace alate {

/// Measures how busy the cores are on which this process may run.
class CpuMeter {
 public:
  /// The busy fraction since the previous call, or 1 if /proc/stat does not tell.
  double read_utilization();

 private:
  int64_t total_ticks_ = 0;
  int64_t idle_ticks_ = 0;
};

}  // namespace alate
