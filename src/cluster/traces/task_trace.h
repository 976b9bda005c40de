#pragma once

#include <array>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/tasks/task_times.h"

namespace alate {

/// The names of the phases for users, in order.
inline constexpr std::array<std::pair<std::string_view, Duration PhaseTimes::*>, 5> kPhaseNames{
    {{"queued", &PhaseTimes::queued},
     {"transferring", &PhaseTimes::transferring},
     {"compiling", &PhaseTimes::compiling},
     {"computing", &PhaseTimes::computing},
     {"returning", &PhaseTimes::returning}}};

/// The summary of one map, or of several with the same procedure and depth. Job records store its
/// fields in this order.
struct MapTrace {
  struct SlowTask {
    uint64_t index = 0;
    std::string node_name;
    Duration run_time{};
  };

  void add_map(const MapTrace& other);
  /// Such as "index 7 on n1 (12.500 ms), index 3 on n0 (2.100 ms)".
  std::string format_slow_tasks() const;

  std::string procedure;  ///< Its name and location.
  uint32_t depth = 0;     ///< How many tasks enclose its caller, without that of a job.
  uint64_t map_count = 1;
  uint64_t task_count = 0;
  uint64_t attempt_count = 0;  ///< Those that have returned or raised, which `phases` sums.
  Duration elapsed{};
  PhaseTimes phases;
  std::vector<SlowTask> slow_tasks;  ///< Slowest first.
};

/// The maps of an evaluation or a job, in bounded space.
struct TaskTrace {
  /// Until there are this many entries, a map of depth zero has its own.
  static constexpr size_t kMaxSeparateCount = 16;
  /// Then maps with further procedures share one entry.
  static constexpr size_t kMaxNamedCount = 32;

  void add_map(const MapTrace& map);
  void add_trace(const TaskTrace& other);
  void sort_by_depth();
  /// Comment lines, with the outer maps first.
  std::string format_maps() const;

  /// For JobRecord::trace. The encoding of no maps is empty.
  Bytes encode() const;
  /// Returns no maps if `bytes` is malformed.
  static TaskTrace decode(ByteView bytes);

  std::vector<MapTrace> maps;
};

}  // namespace alate
