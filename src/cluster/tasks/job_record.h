#pragma once

#include <cstdint>
#include <string>

#include "cluster/directory/directory_record.h"
#include "cluster/tasks/task_group.h"

namespace alate {

inline constexpr char kJobKeyPrefix[] = "job:";

/// Of two records of one job, that with the later state is the better one.
enum class JobState : uint8_t {
  kRunning,
  kLost,       ///< Its node failed after it had begun an outside effect.
  kOverLimit,  ///< A keeper had no room for its result.
  kCancelled,
  kRaised,
  kReturned,
};

/// What a client asks of a job's keeper.
enum class JobQuery : uint8_t {
  kStatus,
  kLog,
  kResult,  ///< Answered once the job has ended.
  kCancel,
};

/// The replicated state of a job.
struct JobRecord {
  std::string name;
  NameBinding binding;
  Bytes context;  ///< See TaskGroup::context.
  bool is_idempotent = false;
  JobState state = JobState::kRunning;
  NodeId runner = kNoNode;
  uint64_t run_number = 1;
  std::vector<NodeId> arbiters;  ///< See JobClaims.
  TaskCounts progress;
  Bytes log;
  /// The thunk while the job runs, and then the value that it returned or raised. Not encoded.
  Payload value;

  /// Includes the part of `log` from `log_offset` on.
  Bytes encode(size_t log_offset) const;
  static JobRecord read(ByteReader& reader, Payload value);
};

/// The fields of a request that makes its receiver a keeper of `record`, together with `partner`.
/// With kNoNode the receiver keeps the partner that it has. With `is_refusable` it may answer that
/// it has no room for the value.
Bytes encode_job_update(const JobRecord& record, NodeId partner, size_t log_offset,
                        bool is_refusable = false);

}  // namespace alate
