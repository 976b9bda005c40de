#pragma once

#include <functional>
#include <memory>

#include "unit/cluster/tasks/task_node.h"

namespace alate {

/// The main process of a job that runs the maps of its TaskScript. Every second map is a sum. The
/// arguments of each depend on all earlier results, so any wrong one changes the outcome.
class ModelMapJob : public std::enable_shared_from_this<ModelMapJob> {
 public:
  enum class Outcome : uint8_t { kRightResult, kWrongResult, kFailed };

  /// `create_group` returns null once the process has been killed.
  ModelMapJob(TaskNode& node, GlobalId job_task, const TaskScript& script,
              std::function<TaskGroupPtr()> create_group, std::function<void(Outcome)> on_done)
      : node_(node),
        job_task_(job_task),
        script_(script),
        create_group_(std::move(create_group)),
        on_done_(std::move(on_done)) {}

  /// Continues from the checkpoint of its run, if that has one.
  void start_process();
  /// The log of a job that has started `map_count` maps.
  static Bytes format_log(uint64_t map_count);

 private:
  struct State {
    uint64_t map_index = 0;
    uint64_t digest = 0;  ///< Of the results so far.
  };

  JobRun* find_run() const;
  void start_next_map();
  void submit_map();
  void handle_map_end(const TaskGroup& group);
  /// The argument of a task, which is also its result.
  static uint64_t compute_term(State state, size_t task_index);
  uint64_t compute_expected_digest() const;

  TaskNode& node_;
  const GlobalId job_task_;
  const TaskScript script_;
  std::function<TaskGroupPtr()> create_group_;
  std::function<void(Outcome)> on_done_;
  State state_;
  std::shared_ptr<Bytes> unread_log_ = std::make_shared<Bytes>();
};

}  // namespace alate
