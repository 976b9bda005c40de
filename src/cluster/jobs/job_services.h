#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_services.h"
#include "cluster/jobs/job_checkpoint.h"
#include "cluster/jobs/job_store.h"
#include "cluster/storage/files/cluster_quota.h"
#include "cluster/storage/recovery/adoption_registry.h"
#include "cluster/storage/replicas/server_registry.h"

namespace alate {

struct TaskTrace;

/// What the job protocol needs to know about a value that a job has raised.
struct RaisedValue {
  std::string description;  ///< One short line.
  bool is_node_down = false;
  bool is_dataset_error = false;
  bool is_lost_job_error = false;  ///< Another job's outcome, which its node cannot change.
  std::string node_name;  ///< The node that is down, if the error names one, or else its origin.
};

inline constexpr std::string_view kOtherProcessObstacle = "it has another process";
inline constexpr std::string_view kMemoryObstacle =
    "its checkpoint cannot be stored: its node has too little memory left";

/// The main process of a job, for a JobCheckpoint.
struct CapturedJobProcess {
  std::string obstacle;    ///< If it is set, no other field is.
  bool is_in_map = false;  ///< If it is false, no later field is set.
  Payload state;
  size_t heap_size = 0;
  /// The node-bound objects of the run itself, for which a resumed run has its own.
  std::vector<GlobalId> replaced_objects;
  Bytes log_writers;
  std::vector<GlobalId> remote_processes;  ///< See JobCheckpoint.
};

using JobUsers = std::map<std::string, std::string>;  ///< By the name of the job.
using FileCheckCallback = std::function<void(const std::string& message)>;

/// What jobs need from the layers that know values and processes.
class JobHost {
 public:
  struct CaptureCallbacks {
    /// Whether the job's user has memory for a checkpoint of a process of `byte_count` bytes.
    std::function<bool(size_t byte_count)> has_memory;
    /// Runs just before `on_done`, at an instant for which `log_writers` is exact.
    std::function<void()> collect_log;
    std::function<void(const CapturedJobProcess&)> on_done;
  };

  virtual ~JobHost() = default;

  // Conversion to and from the stored format. `on_done` runs like a timer callback.
  virtual void encode_job_value(Payload value, StorageHost::EncodeCallback on_done) = 0;
  virtual void decode_job_value(SharedBytes bytes, JobFile file, ValueCallback on_done) = 0;

  virtual JobTime get_unix_time() = 0;
  /// The TaskGroup::context of a run of `job`.
  virtual Bytes encode_job_context(const JobRecord& job) = 0;
  virtual RaisedValue describe_raised_value(const Payload& value) = 0;
  /// Kills the processes of every run of the job `name`, on every node.
  virtual void fence_job(const std::string& name) = 0;
  /// Whether this node has a process of one of `jobs` (by default any job), or exports an
  /// object that one may have made.
  virtual bool has_job_state(const std::optional<JobUsers>& jobs) = 0;
  /// Reports whether the processes of the job `name` only wait for each other, without timeouts,
  /// and have not run since the previous call.
  virtual void check_job_idleness(const std::string& name, std::function<void(bool)> on_done) = 0;
  /// Adds the maps that the job `name` is waiting for on this node.
  virtual void add_running_maps(const std::string& /*name*/, TaskTrace& /*trace*/) {}
  /// Whether `user` may start another job on this node, which is known to need `byte_count` bytes,
  /// while jobs that have yet to load need `reserved_byte_count`.
  virtual bool can_start_job(const std::string& user, size_t byte_count,
                             size_t reserved_byte_count) = 0;
  /// Reports why a file that the processes of `job_task` have left open here could not be flushed,
  /// or an empty message. `on_done` may run during the call.
  virtual void check_job_files(GlobalId job_task, FileCheckCallback on_done) = 0;

  /// Not zero. Nodes with the same version can resume each other's checkpoints.
  virtual uint64_t get_checkpoint_version() = 0;
  /// Copies the first process of `job_attempt`. The callbacks may run during the call.
  virtual void capture_job_process(const AttemptId& job_attempt, CaptureCallbacks callbacks) = 0;
  /// The message of a failure is an obstacle. `on_done` runs like a timer callback.
  virtual void encode_checkpoint(std::shared_ptr<const JobCheckpoint> checkpoint,
                                 std::vector<GlobalId> replaced_objects,
                                 StorageHost::EncodeCallback on_done) = 0;
  /// Returns the procedure that a resumed run starts in place of `thunk`. It decodes
  /// JobRun::get_checkpoint_file(), and calls restore_checkpoint() or restart_from_beginning().
  virtual Payload make_resumption_procedure(const Payload& thunk) = 0;
};

/// What the classes in this directory are built on. It must outlive them.
struct JobServices : ClusterServices {
  const ClusterQuota& cluster_quota;
  AdoptionRegistry& adoptions;
  ServerRegistry& server_registry;
  JobStore& store;
  JobHost& host;

  /// Kills what the runs of `job`, a committed record, have started, if it was cancelled or lost.
  void fence_if_stopped(const JobRecord& job) const {
    if (job.state == JobState::kCancelled || job.state == JobState::kLost) host.fence_job(job.name);
  }
};

}  // namespace alate
