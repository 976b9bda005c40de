#pragma once

#include "cluster/channel/endpoint.h"
#include "cluster/storage/failure_encoding.h"
#include "cluster/wire_format.h"

// What other nodes send to a JobRunner.

namespace alate {

/// The thunk and a JobRecord. The reply is that of encode_completion().
inline constexpr char kSubmitJobMethod[] = "job.submit";
/// A revision and the JobRecord that had it. The reply is that of encode_completion().
inline constexpr char kTakeOverJobMethod[] = "job.take_over";
/// A run's serial, a RunQuery, and how long to wait for the end of the job. The reply is a
/// JobRecord, or empty if the node has no such run.
inline constexpr char kQueryRunMethod[] = "job.query";
/// The reply is the name and the user of each job whose run on that node cannot be repeated.
inline constexpr char kListUnrepeatableJobsMethod[] = "job.list_unrepeatable";

enum class RunQuery : uint8_t { kStatus, kLog, kCancel };

/// Tells the node of `run` that another node has changed the job's record.
inline void notify_runner(Endpoint& endpoint, GlobalId run) {
  if (!endpoint.has_exited(run.node))
    endpoint.send_frame(run.node, ServiceId::kJobs, encode_fields(run.serial));
}

}  // namespace alate
