#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/jobs/job_checkpoint.h"
#include "cluster/jobs/job_log.h"
#include "cluster/jobs/job_services.h"
#include "cluster/tasks/task_dispatcher.h"

namespace alate {

/// Takes the checkpoints of one run, while its main process waits in a map. The run destroys it
/// before the first outside effect, and commits its files.
///
/// An attempt has these steps, and neither the map nor the job waits for any of them:
/// 1. It copies the results that the map has.
/// 2. If the job has had processes on other nodes, or finished tasks may have left something
///    behind, it has a TerminationDetector prove that nothing of those remains.
/// 3. It copies the main process, if that is still in the same map, and then the log. So the log
///    has all output of the copied results, and none that the main process writes after the map.
/// 4. It encodes and uploads those parts.
///
/// Invariant: when a checkpoint is taken, every process, task and undelivered signal of the job,
/// other than the main process, is inside a task whose result the checkpoint lacks, and which a
/// resumption repeats.
class JobCheckpointer : public std::enable_shared_from_this<JobCheckpointer> {
 public:
  /// What it uses of its run, which must outlive it.
  struct Run {
    const JobRecord& record;
    const TaskGroup& job_group;  ///< Its only task is the main process.
    JobLog& log;
    TaskCounts& progress;
    std::string& obstacle;         ///< Why the last attempt took no checkpoint, or empty.
    JobTime& checkpoint_time;      ///< See JobRecord::checkpoint_time.
    const bool& has_lost_process;  ///< See JobCheckpoint.
    /// The node-bound objects that JobReferences keeps alive for the next run.
    std::set<GlobalId> thunk_objects;
    /// Must be followed by handle_commit_end().
    std::function<void(UploadPtr, size_t memory_size)> commit_upload;
  };

  JobCheckpointer(const JobServices& services, TaskDispatcher& dispatcher, Run run)
      : services_(services), dispatcher_(dispatcher), run_(std::move(run)) {}
  ~JobCheckpointer();

  /// Schedules the first attempt.
  void start_attempts();
  /// Restores the log and the progress, and gives the finished tasks to the next map.
  void restore_checkpoint(const JobCheckpoint& checkpoint);
  /// Call before a process of the job's own attempt submits the map `group` on this node.
  void attach_map(const TaskGroupPtr& group);
  /// Call when such a process is spawned on or from another node, or migrates.
  void record_remote_process() { ++remote_process_count_; }
  void handle_commit_end(bool is_committed);
  /// For each step of a drain. Returns true once an attempt that began during the drain has ended,
  /// or after a timeout.
  bool prepare_handover();

 private:
  struct Attempt {
    Instant start_time;
    JobTime unix_start_time;
    std::weak_ptr<TaskGroup> map;
    uint64_t map_number = 0;
    std::vector<bool> is_result_copied;  ///< By task index, for the tasks visited so far.
    size_t completed_count = 0;          ///< Of the map, at `start_time`.
    std::shared_ptr<JobCheckpoint> checkpoint = std::make_shared<JobCheckpoint>();
    size_t memory_size = 0;  ///< See JobRecord::checkpoint_memory_size.
    StorageQuota::Charge charge;
  };

  /// Returns a callback that calls `action`, unless the current attempt has ended.
  template <typename Action>
  auto bind_to_attempt(Action action) {
    return [weak_self = weak_from_this(), count = ended_attempt_count_,
            action = std::move(action)](const auto&... arguments) {
      const auto self = weak_self.lock();
      if (self && self->ended_attempt_count_ == count) action(arguments...);
    };
  }

  AttemptId get_job_attempt() const;
  /// The map that has neither finished nor failed, or null.
  TaskGroupPtr find_running_map() const;
  void schedule_attempt(Duration delay);
  void start_attempt();
  void copy_results();
  void check_other_processes(const TaskGroup& map);
  /// The attempts that a resumption would not repeat, unless they are known to have terminated.
  std::vector<AttemptId> list_outstanding_attempts(const TaskGroup& map) const;
  void capture_process();
  void handle_captured_process(const CapturedJobProcess& captured);
  std::string find_reference_obstacle(const std::vector<GlobalId>& replaced_objects) const;
  bool has_memory(size_t byte_count) const;
  /// Ends the attempt unless the user has memory for `byte_count` bytes of it.
  bool reserve_memory(size_t byte_count);
  void upload_file(const SharedBytes& file);
  /// An empty `obstacle` says that the stored checkpoint is current.
  void end_attempt(std::string obstacle);
  /// For an attempt whose map has ended too early.
  void repeat_attempt();

  const JobServices& services_;
  TaskDispatcher& dispatcher_;
  Run run_;
  TimerId timer_;

  std::weak_ptr<TaskGroup> map_;
  uint64_t map_count_ = 0;
  TaskCounts progress_before_map_;
  uint64_t remote_process_count_ = 0;
  uint64_t terminated_process_count_ = 0;  // The former, at the start of the last successful proof.
  std::optional<std::pair<uint64_t, FinishedTaskList>> restored_map_;  // With its task count.

  std::optional<Attempt> attempt_;
  uint64_t ended_attempt_count_ = 0;
  bool is_waiting_for_map_ = false;
  Duration previous_duration_ = Duration::max();
  /// The map number and the completed count that the stored checkpoint has at least.
  std::pair<uint64_t, size_t> stored_position_;
  std::optional<Instant> drain_start_time_;
  bool has_drain_attempt_ended_ = false;
};

}  // namespace alate
