#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/jobs/job_recovery.h"
#include "cluster/jobs/job_run.h"
#include "cluster/jobs/remote_job_monitor.h"

namespace alate {

/// The server's side of jobs: it starts a JobRun for each submission and takeover, routes queries
/// to the runs, and hands them over during a drain.
///
/// Invariants:
/// 1. A claimed job gets no other run. Its takeover ends it as JobState::kLost.
/// 2. A drain stops only a run that is repeatable.
class JobRunner final : public Service {
 public:
  JobRunner(const JobServices& services, TaskDispatcher& dispatcher, JobReferences& references);

  /// The latest run of the job `name` whose thunk is executing here, or null.
  JobRun* find_executing_run(const std::string& name) const;
  /// Without their thunks.
  std::vector<JobRecord> list_running_jobs() const;
  /// `visit` may end the run.
  void visit_runs(const std::function<void(JobRun&)>& visit);
  /// `listener` gets each new run before it starts.
  void set_run_listener(std::function<void(JobRun&)> listener) {
    run_listener_ = std::move(listener);
  }
  /// Lets no repeatable run, present or later, begin its first effect, because this node is about
  /// to stop.
  void withhold_claims();
  size_t get_run_count() const { return runs_.size(); }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_member_change(const Member& member) override;
  void continue_drain(std::vector<std::string>& remaining) override;
  bool has_unrepeatable_work() const override;

 private:
  void handle_submission(Payload thunk, SubmitJobRequest request,
                         Responder<SubmitJobRequest> respond);
  void handle_takeover(const TakeOverJobRequest& request, Responder<TakeOverJobRequest> respond);
  void handle_query(const QueryRunRequest& request, Responder<QueryRunRequest> respond);
  ListUnrepeatableJobsRequest::Reply list_unrepeatable_jobs() const;
  std::optional<Failure> check_availability() const;
  bool can_start_job(const JobRecord& record) const;
  Failure make_memory_failure(const std::string& user) const;
  std::shared_ptr<JobRun> add_run(JobRecord record, Revision revision);
  void record_ended_job(const JobRecord& record);

  const JobServices& services_;
  TaskDispatcher& dispatcher_;
  JobReferences& references_;
  JobRecovery recovery_{services_};
  RemoteJobMonitor remote_jobs_{services_};
  std::map<uint64_t, std::shared_ptr<JobRun>> runs_;  // By serial.
  std::set<std::pair<std::string, uint64_t>> names_and_serials_;
  std::set<uint64_t> resuming_serials_;  // Of the runs that have started with a checkpoint.
  uint64_t last_serial_ = 0;
  bool are_claims_withheld_ = false;
  std::function<void(JobRun&)> run_listener_;
};

}  // namespace alate
