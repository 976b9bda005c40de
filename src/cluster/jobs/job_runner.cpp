#include "cluster/jobs/job_runner.h"

#include <algorithm>

#include "base/log.h"

namespace alate {

JobRunner::JobRunner(const JobServices& services, TaskDispatcher& dispatcher,
                     JobReferences& references)
    : services_(services), dispatcher_(dispatcher), references_(references) {
  services.endpoint.register_service(ServiceId::kJobs, *this);
  RequestService& requests = services.requests;
  services.payload_requests.register_method<SubmitJobRequest>(
      std::bind_front(&JobRunner::handle_submission, this));
  requests.register_method<TakeOverJobRequest>(std::bind_front(&JobRunner::handle_takeover, this));
  requests.register_method<QueryRunRequest>(std::bind_front(&JobRunner::handle_query, this));
  requests.register_method<ListUnrepeatableJobsRequest>(
      [this](auto /*request*/, auto respond) { respond(list_unrepeatable_jobs()); });
  requests.register_method<JobFileNoticeRequest>([this](const auto& request, auto respond) {
    if (JobRun* run = find_executing_run(std::string(request.job_name)))
      run->get_file_check().add_node(respond.get_requester(), request.job_task);
    respond();
  });
  requests.register_method<ReleaseCheckpointRequest>([this](const auto& request, auto respond) {
    JobRun* run = find_executing_run(std::string(request.job_name));
    respond(run != nullptr && run->release_checkpoint_space());
  });
  requests.register_method<ReportLostSpawnRequest>([this](const auto& request, auto respond) {
    JobRun* run = find_executing_run(std::string(request.job_name));
    if (run != nullptr && run->get_job_task() == request.job_task)
      run->handle_process_loss(request.node);
    respond();
  });
  requests.register_method<CheckJobFilesRequest>([this](const auto& request, auto respond) {
    services_.host.check_job_files(request.job_task, respond);
  });
}

JobRun* JobRunner::find_executing_run(const std::string& name) const {
  JobRun* latest = nullptr;
  for (auto entry = names_and_serials_.lower_bound({name, 0});
       entry != names_and_serials_.end() && entry->first == name; ++entry) {
    JobRun& run = *runs_.at(entry->second);
    if (run.is_executing() &&
        (latest == nullptr || run.get_run_number() > latest->get_run_number()))
      latest = &run;
  }
  return latest;
}

std::vector<JobRecord> JobRunner::list_running_jobs() const {
  std::vector<JobRecord> jobs;
  jobs.reserve(runs_.size());
  for (const auto& [serial, run] : runs_) jobs.push_back(run->get_status());
  return jobs;
}

std::optional<Failure> JobRunner::check_availability() const {
  const Member& self = services_.membership.get_self();
  if (!self.is_draining || (self.is_live() && !services_.servers.is_available(
                                                  services_.servers.select_random_server()))) {
    return std::nullopt;
  }
  return Failure{FailureKind::kNodeDownNotApplied, "node " + self.name + " is draining"};
}

bool JobRunner::can_start_job(const JobRecord& record) const {
  const size_t byte_count = record.checkpoint_version != 0 ? record.checkpoint_memory_size : 0;
  size_t reserved_byte_count = 0;
  for (const uint64_t serial : resuming_serials_) {
    const JobRun& run = *runs_.at(serial);
    if (run.get_user() == record.user) reserved_byte_count += run.get_reserved_memory_size();
  }
  return services_.host.can_start_job(record.user, byte_count, reserved_byte_count);
}

Failure JobRunner::make_memory_failure(const std::string& user) const {
  return {FailureKind::kMemoryLimit, "node " + services_.membership.get_self().name +
                                         " has too little memory left for user " + user +
                                         "; cancel jobs, or raise --max-memory"};
}

void JobRunner::handle_submission(Payload thunk, SubmitJobRequest request,
                                  Responder<SubmitJobRequest> respond) {
  JobRecord& record = request.record;
  const auto send_reply = [respond](const std::optional<Failure>& failure) { respond({failure}); };
  if (const std::optional<Failure> failure = check_availability()) return send_reply(failure);
  if (auto failure = services_.cluster_quota.check_addition("it", record.user))
    return send_reply(*failure);
  if (thunk.dependencies.is_refused || !can_start_job(record))
    return send_reply(make_memory_failure(record.user));
  record.submit_time = services_.host.get_unix_time();
  add_run(std::move(record), kAbsentRevision)->submit_job(std::move(thunk), send_reply);
}

void JobRunner::handle_takeover(const TakeOverJobRequest& request,
                                Responder<TakeOverJobRequest> respond) {
  const auto& [revision, record] = request;
  const auto send_reply = [this, respond, run = record.run](const std::optional<Failure>& failure) {
    if (!failure) notify_runner(services_.endpoint, run);
    respond({failure});
  };
  if (const std::optional<Failure> failure = check_availability()) return send_reply(failure);
  if (!record.is_claimed || !is_enabled(Safeguard::kJobClaimFinality)) {
    // The requester then asks another server.
    if (!can_start_job(record)) return send_reply(make_memory_failure(record.user));
    return add_run(record, revision)->take_over_job(send_reply);
  }

  const JobRecord lost = make_ended_record(record, JobState::kLost, services_.host.get_unix_time(),
                                           std::string(kLostJobFailure));
  services_.store.commit_record(lost, {.record = record, .revision = revision}, {},
                                [=, this](const JobEntry& entry) {
                                  if (entry.record) record_ended_job(*entry.record);
                                  send_reply(entry.failure);
                                });
}

std::shared_ptr<JobRun> JobRunner::add_run(JobRecord record, Revision revision) {
  const uint64_t serial = ++last_serial_;
  ++record.run_number;
  record.run = {services_.endpoint.get_node_id(), serial};
  record.runner_name = services_.membership.get_self().name;
  record.is_claimed = false;
  record.failure.clear();
  if (record.checkpoint_version != 0) resuming_serials_.insert(serial);
  const auto entry = names_and_serials_.emplace(record.name, serial).first;
  const auto remove_run = [this, serial, entry](const JobRecord* ended_record) {
    if (ended_record != nullptr) record_ended_job(*ended_record);
    names_and_serials_.erase(entry);
    resuming_serials_.erase(serial);
    runs_.erase(serial);
  };
  auto run = runs_[serial] = std::make_shared<JobRun>(services_, dispatcher_, references_,
                                                      std::move(record), revision, remove_run);
  if (are_claims_withheld_) run->withhold_claim();
  if (run_listener_) run_listener_(*run);
  return run;
}

void JobRunner::record_ended_job(const JobRecord& record) {
  if (record.state == JobState::kRunning || record.state == JobState::kDropped) return;
  services_.fence_if_stopped(record);
  if (!record.failure.empty()) {
    log_info("job_failed",
             {{"job", record.name}, {"user", record.user}, {"reason", record.failure}});
  }
}

void JobRunner::handle_query(const QueryRunRequest& request, Responder<QueryRunRequest> respond) {
  const auto entry = runs_.find(request.run_serial);
  if (entry == runs_.end()) return respond();
  entry->second->answer_query(request, respond);
}

void JobRunner::visit_runs(const std::function<void(JobRun&)>& visit) {
  for (const auto& [serial, run] : std::map(runs_)) visit(*run);
}

ListUnrepeatableJobsRequest::Reply JobRunner::list_unrepeatable_jobs() const {
  ListUnrepeatableJobsRequest::Reply jobs;
  for (const auto& [serial, run] : runs_) {
    if (!run->is_repeatable()) jobs.push_back({run->get_name(), run->get_status().user});
  }
  return jobs;
}

void JobRunner::handle_frame(NodeId /*source*/, ByteView payload) {
  JobFrames::dispatch(payload, [this](JobRecordChangeFrame frame) {
    const auto entry = runs_.find(frame.run_serial);
    if (entry != runs_.end()) entry->second->verify_record();
  });
}

void JobRunner::handle_member_change(const Member& member) {
  recovery_.handle_server_change();
  references_.handle_server_change(member);
}

void JobRunner::continue_drain(std::vector<std::string>& remaining) {
  const bool has_destination =
      services_.servers.is_available(services_.servers.select_random_server());
  for (const auto& [serial, run] : runs_) {
    run->review_deferred_claim();
    const bool is_repeatable = run->is_repeatable();
    JobCheckpointer* checkpointer = is_repeatable ? run->find_checkpointer() : nullptr;
    const bool is_prepared = checkpointer == nullptr || checkpointer->prepare_handover();
    if (is_repeatable && is_prepared && has_destination) run->hand_over_job();
    remaining.push_back("job " + run->get_name() +
                        (is_repeatable ? ", which is running" : ", which cannot be rerun"));
  }
  references_.continue_drain(remaining);
  remote_jobs_.poll_runners();
}

void JobRunner::withhold_claims() {
  are_claims_withheld_ = true;
  for (const auto& [serial, run] : runs_) run->withhold_claim();
}

bool JobRunner::has_unrepeatable_work() const {
  return remote_jobs_.is_node_needed() || std::ranges::any_of(runs_, [](const auto& entry) {
           return !entry.second->is_repeatable();
         });
}

}  // namespace alate
