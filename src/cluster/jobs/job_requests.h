#pragma once

#include "cluster/catalog/catalog.h"
#include "cluster/jobs/job_record.h"
#include "cluster/request_service.h"
#include "cluster/service_frames.h"
#include "cluster/storage/failure_encoding.h"

namespace alate {

/// The stored encoding, after its size.
template <>
struct FieldCodec<JobRecord> {
  static void write(ByteWriter& writer, const JobRecord& record) {
    writer.write_bytes(record.encode());
  }
  static JobRecord read(ByteReader& reader) { return JobRecord::decode(reader.read_bytes()); }
};

/// Follows the thunk; see PayloadRequests.
struct SubmitJobRequest {
  static constexpr std::string_view kMethod = "job.submit";
  using Reply = CompletionReply;
  JobRecord record;
};

struct TakeOverJobRequest {
  static constexpr std::string_view kMethod = "job.take_over";
  using Reply = CompletionReply;
  Revision revision = kAbsentRevision;  ///< Of `record`.
  JobRecord record;
};

enum class RunQuery : uint8_t { kStatus, kLog, kCancel };
constexpr RunQuery get_last_enumerator(RunQuery /*type*/) { return RunQuery::kCancel; }

struct QueryRunRequest {
  static constexpr std::string_view kMethod = "job.query";
  struct Reply {
    TrailingOptional<JobRecord> record;  ///< Nothing if the node has no such run.
  };
  uint64_t run_serial = 0;
  RunQuery query = RunQuery::kStatus;
  Duration max_wait{};  ///< For the end of the job.
};

/// Lists the jobs whose runs on the receiver cannot be repeated.
struct ListUnrepeatableJobsRequest {
  static constexpr std::string_view kMethod = "job.list_unrepeatable";
  struct Job {
    std::string name;
    std::string user;
  };
  using Reply = TrailingList<Job>;
};

/// To a runner: a job has opened an output file on the sender.
struct JobFileNoticeRequest {
  static constexpr std::string_view kMethod = "job.file_notice";
  using Reply = EmptyReply;
  GlobalId job_task;  ///< The outermost task of the job.
  TrailingView job_name;
};

/// From a runner. The reply is the message of JobHost::check_job_files().
struct CheckJobFilesRequest {
  static constexpr std::string_view kMethod = "job.check_files";
  using Reply = TrailingView;
  GlobalId job_task;
};

/// To a runner: a put of the job has found no space. The reply is whether to repeat the put; see
/// JobRun::release_checkpoint_space().
struct ReleaseCheckpointRequest {
  static constexpr std::string_view kMethod = "job.release_checkpoint";
  using Reply = bool;
  TrailingView job_name;
};

/// To a runner: the spawn of a process of the job on `node` may have been lost.
struct ReportLostSpawnRequest {
  static constexpr std::string_view kMethod = "job.lost_spawn";
  using Reply = EmptyReply;
  GlobalId job_task;
  NodeId node = kNoNode;
  TrailingView job_name;
};

/// A job in a later state has no value, and so no references.
constexpr JobState get_last_enumerator(JobState /*type*/) { return JobState::kRaised; }

/// Follows a payload with the references of a thunk or a result. The reply is whether they are
/// held.
struct HoldJobReferencesRequest {
  static constexpr std::string_view kMethod = "job.hold";
  using Reply = bool;
  JobState state = JobState::kRunning;
  TrailingView job_name;
};

/// The reply is that payload, or is empty if the receiver does not hold it.
struct FetchJobReferencesRequest {
  static constexpr std::string_view kMethod = "job.fetch_references";
  using Reply = TrailingView;
  JobState state = JobState::kRunning;
  TrailingView job_name;
};

/// To a runner: another node has changed the record of the job of a run.
struct JobRecordChangeFrame {
  uint64_t run_serial = 0;
};
using JobFrames = ServiceFrames<ServiceId::kJobs, JobRecordChangeFrame>;

inline void notify_runner(Endpoint& endpoint, GlobalId run) {
  if (!endpoint.has_exited(run.node))
    JobFrames::send(endpoint, run.node, JobRecordChangeFrame{run.serial});
}

}  // namespace alate
