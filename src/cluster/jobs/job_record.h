#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/tasks/task_group.h"

namespace alate {

inline constexpr size_t kMaxJobLogSize = 16 << 20;
/// So that every transaction on a job is within the catalog's limits.
inline constexpr size_t kMaxJobNameSize = 16 << 10;
/// Starts the failure of a running job that waits for a readable replica of its thunk.
inline constexpr std::string_view kUnreadableThunkPrefix = "its thunk cannot be read: ";
/// Starts the failure of a running job whose outcome may be on a machine that is not yet adopted.
inline constexpr std::string_view kPendingAdoptionPrefix =
    "it may have ended before the recovery; ";

/// Starts the failure of an aborted job that has left a file open that cannot be flushed.
inline constexpr std::string_view kLostOutputPrefix = "its output was lost: ";

/// The failure of a job in JobState::kLost.
inline constexpr std::string_view kLostJobFailure =
    "it lost its node after it had begun an outside effect; (idempotent thunk) allows a rerun";

/// The values are stored in the catalog.
enum class JobState : uint8_t {
  kRunning = 0,
  kReturned = 1,
  kRaised = 2,
  kCancelled = 3,
  kLost = 4,       ///< Its node failed after it had begun an outside effect.
  kOverLimit = 5,  ///< Neither the disks nor its node's memory had space for its result.
  kAborted = 6,    ///< Its thunk could not be decoded, its result encoded, or a file flushed.
  kDropped = 7,
};

/// As `job-status` reports it.
std::string_view get_job_state_name(JobState state);

/// Since the Unix epoch, by the clock of the node that wrote it. Zero if it is not known.
using JobTime = std::chrono::microseconds;

/// What the catalog stores for a job.
struct JobRecord {
  std::string name;
  std::string user;
  /// Random. Distinguishes a repeated request from another submission of the name.
  std::array<uint64_t, 2> submission_id{};
  bool is_idempotent = false;
  JobState state = JobState::kRunning;

  uint64_t run_number = 0;
  GlobalId run;  ///< The runner, and the serial of the run there.
  std::string runner_name;
  bool is_claimed = false;  ///< The run may cause outside effects.

  TaskCounts progress;  ///< The catalog has it only once the job has ended.
  std::string failure;  ///< For the user: why the job failed, or why its result is not stored yet.
  /// The thunk while the job runs, then what it returned or raised. Nothing if that is in a file.
  std::optional<Bytes> inline_value = Bytes();
  std::optional<Bytes> inline_log = Bytes();  ///< Nothing if the log is in a file.

  // Release 0.3.0 wrote at most the first of these. They are encoded only if one is set.
  uint64_t retry_count = 0;  ///< The number of runs that have ended with a node-down error.
  JobTime submit_time{};
  JobTime end_time{};
  Bytes trace;  ///< An encoded TaskTrace. The catalog has it only once the job has ended.
  uint64_t resume_count = 0;        ///< The number of runs that have started from a checkpoint.
  uint64_t checkpoint_number = 0;   ///< Names the file of a running job's checkpoint, unless zero.
  uint64_t checkpoint_version = 0;  ///< The wire version of that file. Zero if no run may use it.
  // The catalog has these two only once the job has ended.
  std::string checkpoint_obstacle;
  JobTime checkpoint_time{};  ///< The run's checkpoint has all results that had arrived by then.
  uint64_t outage_retry_count = 0;  ///< Those of `retry_count` that ended while servers were down.
  uint64_t checkpoint_memory_size = 0;  ///< What a run needs to resume from the checkpoint.

  Bytes encode() const;
  /// Throws DecodeError, also for a later version of the format.
  static JobRecord decode(ByteView bytes);
};

/// The `record` of a running job after it has ended with `state`, without a result or a log.
/// Its `end_time` is `now`, but never before its `submit_time`.
JobRecord make_ended_record(JobRecord record, JobState state, JobTime now,
                            std::string failure = {});

}  // namespace alate
