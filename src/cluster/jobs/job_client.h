#pragma once

#include <functional>
#include <memory>
#include <string>
#include <variant>

#include "cluster/catalog/quorum_monitor.h"
#include "cluster/jobs/job_references.h"
#include "cluster/jobs/job_requests.h"

namespace alate {

/// A job as a caller sees it.
struct JobReport {
  JobRecord record;
  Payload result;   ///< Only from wait_for_result(), if the job has returned or raised.
  SharedBytes log;  ///< Only from read_log().
};

/// The operations on jobs. It keeps no state, so any node can use any job.
///
/// Invariants:
/// 1. Only the catalog reports that a job is running or does not exist. The runner adds the
///    progress and log of a running job, and relays the end that it has committed.
/// 2. A failure other than kNodeDownUnknown means that the operation had no effect and never will.
class JobClient {
 public:
  using QueryResult = std::variant<JobReport, Failure>;
  using QueryCallback = std::function<void(const QueryResult&)>;

  JobClient(const JobServices& services, JobReferences& references)
      : services_(services), references_(references) {}

  /// `job` needs its name, user and is_idempotent. A name is used once.
  void submit_job(JobRecord job, Payload thunk, const CompletionCallback& on_done);
  /// The progress of a running job is zero if its runner does not answer.
  void get_status(const std::string& name, const QueryCallback& on_done);
  /// Reports a running job after `max_wait`, or earlier when its run is replaced.
  void wait_for_result(const std::string& name, Duration max_wait, const QueryCallback& on_done);
  void read_log(const std::string& name, const QueryCallback& on_done);
  /// Succeeds once the job has ended, with whichever outcome.
  void cancel_job(const std::string& name, const CompletionCallback& on_done);
  /// Removes the result and log of an ended job, which `user` must have submitted.
  void drop_job(const std::string& name, const std::string& user,
                const CompletionCallback& on_done);

 private:
  struct Submission;
  using FailureCallback = std::function<void(const Failure&)>;
  using RunCallback = std::function<void(const std::optional<JobRecord>&)>;

  void send_submission(const std::shared_ptr<Submission>& submission);
  /// Calls `on_failure` unless the job is running or has ended.
  void find_job(const std::string& name, const FailureCallback& on_failure,
                const JobStore::Callback& on_found);
  /// `on_done` gets nothing if the runner does not answer, or no longer has the run.
  void query_run(GlobalId run, RunQuery query, Duration max_wait, const RunCallback& on_done);
  void wait_for_end(const std::string& name, Duration max_wait, const QueryCallback& on_done);
  /// Reports a record with the log of a running job, or with which that of an ended one is found.
  void find_log(const std::string& name, Instant deadline, const QueryCallback& on_done);
  void read_content(const JobRecord& record, JobFile file, const QueryCallback& on_done);
  /// `node_down_kind` is the kind of a failed lookup.
  void find_and_cancel_job(const std::string& name, Instant deadline, FailureKind node_down_kind,
                           const CompletionCallback& on_done);
  /// Like JobStore::commit_record(), but repeats a commit whose outcome is unknown.
  void commit_final_record(const JobRecord& record, const JobEntry& expected,
                           const JobStore::Callback& on_done, size_t attempt_count = 1);
  void commit_cancellation(const JobEntry& job, const CompletionCallback& on_done);
  void find_and_drop_job(const std::string& name, const std::string& user,
                         const CompletionCallback& on_done);

  const JobServices& services_;
  JobReferences& references_;
  QuorumMonitor quorum_monitor_{services_.endpoint, services_.catalog};
};

}  // namespace alate
