#pragma once

#include "cluster/jobs/job_services.h"
#include "value/value.h"

// The main process of a job, as its checkpoints see it. It runs each map with `%run-job-map`, in
// lib/jobs.scm. A resumed process continues there as if that had been an empty map, and then starts
// the real one again.

namespace alate {

/// A process-local key that only the main process of a job has: the port of its log.
Value get_job_log_key();
/// Likewise: the task group in which it waits, #t if it has just been resumed, or else #f.
Value get_job_map_key();

// These implement the methods of JobHost that have their names, and need the NodeLock.
void capture_job_process(const AttemptId& job_attempt, JobHost::CaptureCallbacks callbacks);
Payload make_resumption_procedure();

/// Replaces the running process, which must then suspend, with that of its run's checkpoint.
/// `empty_group` and `log_port` take the place of that process's map and log.
void resume_job_process(Value empty_group, Value log_port);

}  // namespace alate
