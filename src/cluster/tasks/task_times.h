#pragma once

#include <boost/container/static_vector.hpp>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace alate {

/// How the time from the start of a map to a result divides, for one task or summed over several.
struct PhaseTimes {
  PhaseTimes& operator+=(const PhaseTimes& other);
  /// From the first instruction of the task to its exit, without the waits for datasets.
  Duration get_run_time() const { return compiling + computing; }

  void write(ByteWriter& writer) const;
  /// Throws DecodeError.
  static PhaseTimes read(ByteReader& reader);

  Duration queued{};  ///< For room in a window, for admission or a worker, or for a rerun.
  /// Of code, captures, arguments and datasets. An executor derives it from two wall clocks, so it
  /// may be negative until TaskTimes::add_results has corrected it.
  Duration transferring{};
  Duration compiling{};
  Duration computing{};  ///< Includes the task's own waits.
  Duration returning{};  ///< Only the caller knows it.
};

/// The times of some finished attempts of one map. They travel to the caller with the results.
struct TaskTimes {
  static constexpr size_t kSlowTaskCount = 3;
  struct SlowTask {
    uint64_t index = 0;
    NodeId node = kNoNode;
    Duration run_time{};
  };

  void add_attempt(uint64_t index, NodeId node, const PhaseTimes& times);
  void add_times(const TaskTimes& other);
  /// For the caller, which has received the results of `other` at `elapsed` after the start of the
  /// map. The phases that it adds have a sum of `elapsed` per attempt, whatever the skew of the
  /// clocks, unless the executors have measured more.
  void add_results(TaskTimes other, Duration elapsed);

  void write(ByteWriter& writer) const;
  /// Throws DecodeError.
  static TaskTimes read(ByteReader& reader);

  uint64_t attempt_count = 0;
  PhaseTimes phases;
  boost::container::static_vector<SlowTask, kSlowTaskCount> slow_tasks;  ///< Slowest first.
};

/// Inserts `task` into `tasks`, which are the TaskTimes::kSlowTaskCount slowest in order.
template <typename Tasks>
void insert_slow_task(Tasks& tasks, const typename Tasks::value_type& task) {
  if (tasks.size() >= TaskTimes::kSlowTaskCount) {
    if (task.run_time <= tasks.back().run_time) return;
    tasks.pop_back();
  }
  auto position = tasks.begin();
  while (position != tasks.end() && position->run_time >= task.run_time) ++position;
  tasks.insert(position, task);
}

}  // namespace alate
