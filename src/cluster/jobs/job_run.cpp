#include "cluster/jobs/job_run.h"

#include "cluster/safeguards.h"

namespace alate {
namespace {

/// For a run that was cut off when notify_runner() was called.
constexpr std::chrono::seconds kVerificationInterval{10};
/// After a restart, the machines with the replicas of a thunk may start this much later.
constexpr std::chrono::seconds kThunkFailureDelay{30};

}  // namespace

JobRun::JobRun(const JobServices& services, TaskDispatcher& dispatcher, JobReferences& references,
               JobRecord record, Revision revision, EndCallback on_end)
    : services_(services),
      dispatcher_(dispatcher),
      references_(references),
      on_end_(std::move(on_end)),
      record_(std::move(record)),
      revision_(revision),
      log_(services.quota, record_.user),
      counts_as_resumption_(has_usable_checkpoint()) {
  record_.resume_count += counts_as_resumption_;
}

void JobRun::set_phase(Phase phase) {
  phase_ = phase;
  ++phase_change_count_;
  reconcile_record();
}

void JobRun::submit_job(Payload thunk, CompletionCallback on_started) {
  on_started_ = std::move(on_started);
  value_ = std::move(thunk);
  services_.host.encode_job_value(
      value_, bind_to_phase([this](const auto& encoded) {
        if (const auto* failure = std::get_if<Failure>(&encoded)) return refuse_start(*failure);
        store_content(std::get<SharedBytes>(encoded), record_.inline_value, uploads_.value,
                      [this](const std::optional<Failure>& failure) {
                        failure ? refuse_start(*failure) : set_phase(Phase::kAcquiring);
                      });
      }));
}

void JobRun::take_over_job(CompletionCallback on_started) {
  on_started_ = std::move(on_started);
  set_phase(Phase::kAcquiring);
}

void JobRun::report_start(const std::optional<Failure>& failure) {
  if (on_started_) std::exchange(on_started_, nullptr)(failure);
}

void JobRun::refuse_start(const Failure& failure) {
  report_start(failure);
  end_run(nullptr);
}

void JobRun::verify_record() {
  needs_verification_ = true;
  reconcile_record();
}

void JobRun::reconcile_record() {
  if (is_request_in_flight_ || phase_ == Phase::kStoringThunk || phase_ == Phase::kEnded) return;
  const bool sends_outcome = phase_ == Phase::kCommittingOutcome;
  const SentChange change = sends_outcome        ? SentChange::kOutcome
                            : checkpoint_upload_ ? SentChange::kCheckpoint
                                                 : SentChange::kOther;
  const auto handle_result = [weak_run = weak_from_this(), change](const JobEntry& entry) {
    if (const auto run = weak_run.lock()) run->handle_entry(entry, change);
  };
  is_request_in_flight_ = true;
  if (phase_ == Phase::kAcquiring || sends_outcome) {
    services_.store.commit_record(sends_outcome ? outcome_ : record_,
                                  {.record = record_, .revision = revision_}, uploads_,
                                  handle_result);
  } else if (checkpoint_upload_) {
    commit_checkpoint(handle_result);
  } else if (phase_ == Phase::kRunning && needs_claim_ && !record_.is_claimed) {
    JobRecord claimed = record_;
    claimed.is_claimed = true;
    services_.store.commit_record(claimed, {.record = record_, .revision = revision_}, {},
                                  handle_result);
  } else if (is_checkpoint_released_ && record_.checkpoint_number != 0) {
    remove_checkpoint(handle_result);
  } else if (std::exchange(needs_verification_, false)) {
    services_.store.look_up_job(record_.name, handle_result);
  } else {
    is_request_in_flight_ = false;
  }
}

void JobRun::handle_entry(const JobEntry& entry, SentChange sent_change) {
  is_request_in_flight_ = false;
  Endpoint& endpoint = services_.endpoint;
  endpoint.cancel_timer(verification_timer_);
  if (entry.failure || is_enabled(Safeguard::kJobRunVerification)) {
    const Duration delay = entry.failure ? kRetryDelay : Duration(kVerificationInterval);
    verification_timer_ = endpoint.start_timer(delay, [this] { verify_record(); });
  }
  if (entry.failure) return handle_catalog_failure(*entry.failure);
  if (!entry.record && on_started_ && uploads_.value) {
    // The upload has been collected, or one of its stores has been decommissioned.
    set_phase(Phase::kStoringThunk);
    return submit_job(value_, on_started_);
  }
  if (!entry.record)
    return refuse_start({FailureKind::kNodeDownNotApplied, "the upload of its thunk expired"});
  const JobRecord& current = *entry.record;
  if (current.submission_id != record_.submission_id)
    return refuse_start({FailureKind::kInvalidName, "it already exists; use a new name"});
  report_start(std::nullopt);
  if (current.state != JobState::kRunning) return end_run(&current);
  if (current.run != record_.run) return end_run(nullptr);

  const bool is_newly_claimed = current.is_claimed && !record_.is_claimed;
  const bool is_upload_collected =
      sent_change == SentChange::kOutcome && entry.revision == revision_;
  const bool has_new_checkpoint = current.checkpoint_number > record_.checkpoint_number;
  record_ = current;
  revision_ = entry.revision;
  if (checkpoint_upload_ && sent_change == SentChange::kCheckpoint) {
    checkpoint_upload_ = nullptr;
    checkpointer_->handle_commit_end(has_new_checkpoint);
  }
  if (phase_ == Phase::kAcquiring && is_cancellation_prepared_) {
    uploads_ = {};
    set_phase(Phase::kAwaitingCancellation);
    if (is_cancellation_requested_) cancel_job();
  } else if (phase_ == Phase::kAcquiring) {
    uploads_ = {};
    set_phase(Phase::kRunning);
    record_.run_number == 1 ? start_thunk(std::exchange(value_, {}))
                            : load_thunk(endpoint.get_now());
  } else if (is_upload_collected) {
    set_phase(Phase::kStoringOutcome);
    store_result();
  } else if (is_newly_claimed && phase_ == Phase::kRunning) {
    dispatcher_.apply_parent_decision({record_.run}, true);
  }
  reconcile_record();
}

void JobRun::handle_catalog_failure(Failure failure) {
  if (phase_ == Phase::kRunning && needs_claim_ && !record_.is_claimed) {
    may_be_claimed_ |= failure.kind == FailureKind::kNodeDownUnknown;
    if (is_claim_withheld_ && !may_be_claimed_) {
      needs_claim_ = false;
      is_claim_deferred_ = true;
    }
  }
  if (phase_ != Phase::kAcquiring) return;
  may_be_acquired_ |=
      failure.kind == FailureKind::kNodeDownUnknown && is_enabled(Safeguard::kJobCommitRetry);
  may_be_acquired_ ? report_start(failure) : refuse_start(failure);
}

void JobRun::load_thunk(Instant start_time) {
  const auto start = bind_to_phase([this](const std::variant<Payload, Failure>& thunk) {
    if (const auto* failure = std::get_if<Failure>(&thunk))
      return finish_job(JobState::kAborted, "its thunk cannot be decoded: " + failure->message);
    counts_as_resumption_ ? load_checkpoint(std::get<Payload>(thunk), services_.endpoint.get_now())
                          : start_thunk(std::get<Payload>(thunk));
  });
  const auto decode = bind_to_phase([=, this](const auto& content) {
    thunk_failure_.clear();
    if (const auto* bytes = std::get_if<SharedBytes>(&content))
      return references_.decode_value(record_, *bytes, start);
    // The job does not fail, because a machine with an intact replica may still return.
    if (services_.endpoint.get_now() - start_time >= kThunkFailureDelay)
      thunk_failure_ = std::string(kUnreadableThunkPrefix) + std::get<Failure>(content).message;
    services_.endpoint.start_timer(4 * kRetryDelay,
                                   bind_to_phase([=, this] { load_thunk(start_time); }));
  });
  services_.store.read_content(record_, JobFile::kThunk, decode);
}

void JobRun::start_thunk(Payload thunk) {
  references_.hold_references(record_, thunk);
  const auto group = group_ = std::make_shared<TaskGroup>();
  group->context = services_.host.encode_job_context(record_);
  start_checkpointer(thunk);
  group->procedure =
      checkpoint_file_ ? services_.host.make_resumption_procedure(thunk) : std::move(thunk);
  group->lineage = record_.submission_id[0];
  group->pinned_node = record_.run.node;
  group->parent = AttemptId{record_.run};  // No task has an attempt numbered zero.
  if (is_enabled(Safeguard::kJobClaim))
    group->request_parent_claim = bind_to_phase([this] { handle_claim_request(); });
  group->on_process_loss = bind_to_phase([this](NodeId node) { handle_process_loss(node); });
  group->on_done = bind_to_phase([this] { handle_thunk_exit(); });
  group->add_task({}, "");
  dispatcher_.submit_group(group);
}

// An idempotent job needs no committed claim. It only reports its first effect in this way.
void JobRun::handle_claim_request() {
  is_claim_deferred_ = is_claim_withheld_ && !record_.is_idempotent && is_repeatable();
  if (is_claim_deferred_) return;
  if (is_enabled(Safeguard::kCheckpointEffectCheck)) stop_checkpointer();
  checkpoint_obstacle_ = "it has begun an outside effect";
  if (record_.is_idempotent) return dispatcher_.apply_parent_decision({record_.run}, true);
  needs_claim_ = true;
  reconcile_record();
}

void JobRun::review_deferred_claim() {
  if (is_claim_deferred_ && phase_ == Phase::kRunning) handle_claim_request();
}

void JobRun::stop_thunk() {
  stop_checkpointer();
  log_.close_log();
  if (group_) dispatcher_.cancel_group(std::exchange(group_, nullptr));
}

bool JobRun::is_repeatable() const {
  const bool has_begun_put = group_ && group_->tasks[0].exclusivity == Exclusivity::kDatasetPut;
  return was_thunk_repeatable_ && !needs_claim_ && !has_begun_put;
}

void JobRun::hand_over_job() {
  if (phase_ != Phase::kRunning && phase_ != Phase::kAwaitingRestart) return;
  set_phase(Phase::kHandingOver);
  stop_thunk();
  request_takeover();
}

// After the end of the drain, this node may be selected too.
void JobRun::request_takeover() {
  const auto retry = bind_to_phase([this](const std::optional<CompletionReply>& /*reply*/) {
    verify_record();
    services_.endpoint.start_timer(kRetryDelay, bind_to_phase([this] { request_takeover(); }));
  });
  const NodeId server = services_.servers.select_random_server();
  if (server == kNoNode) return retry(std::nullopt);
  TakeOverJobRequest request{revision_, record_};
  request.record.retry_count += retry_kind_ != RetryKind::kNone ? 1 : 0;
  request.record.outage_retry_count += retry_kind_ == RetryKind::kInOutage ? 1 : 0;
  if (discards_checkpoint_) {
    // The takeover that started this run has counted it as a resumption.
    if (counts_as_resumption_ && !has_resumed_) --request.record.resume_count;
    request.record.checkpoint_version = 0;
  }
  services_.requests.send_request(server, request, retry);
}

JobRecord JobRun::get_status() const {
  JobRecord status = record_;
  status.inline_value = Bytes();
  status.progress = *progress_;
  TaskTrace trace = trace_;
  services_.host.add_running_maps(record_.name, trace);
  status.trace = trace.encode();
  status.checkpoint_obstacle = checkpoint_obstacle_;
  status.checkpoint_time = checkpoint_time_;
  status.failure = phase_ == Phase::kRunning ? thunk_failure_ : space_failure_;
  return status;
}

void JobRun::cancel_job() {
  is_cancellation_requested_ = is_cancellation_prepared_;
  const bool is_unfinished = phase_ >= Phase::kRunning && phase_ <= Phase::kAwaitingCancellation;
  if (is_unfinished || !space_failure_.empty()) finish_job(JobState::kCancelled);
}

void JobRun::prepare_cancellation() {
  is_cancellation_prepared_ = true;
  if (phase_ < Phase::kRunning || phase_ > Phase::kHandingOver) return;
  set_phase(Phase::kAwaitingCancellation);
}

void JobRun::answer_query(const QueryRunRequest& request, Responder<QueryRunRequest> respond) {
  if (request.query == RunQuery::kCancel) cancel_job();
  const auto timer = std::make_shared<TimerId>();
  *timer = services_.endpoint.start_timer(request.max_wait, [=, this] {
    waiters_.erase(*timer);
    JobRecord status = get_status();
    if (request.query == RunQuery::kLog) {
      log_.collect_text();
      status.inline_log = log_.get_text();
    }
    if (phase_ == Phase::kCommittingOutcome && !is_enabled(Safeguard::kJobOutcomeCommit))
      status = outcome_;
    respond({std::move(status)});
  });
  waiters_.emplace(*timer, respond);
}

void JobRun::end_run(const JobRecord* ended_record) {
  set_phase(Phase::kEnded);
  stop_thunk();
  services_.endpoint.cancel_timer(verification_timer_);
  // The processes that the thunk has left behind continue only if the outcome is that of this run.
  const bool is_own_outcome = ended_record != nullptr && ended_record->run == record_.run &&
                              ended_record->is_claimed && outcome_.is_claimed;
  dispatcher_.apply_parent_decision({record_.run}, is_own_outcome);
  for (const auto& [timer, respond] : waiters_) {
    services_.endpoint.cancel_timer(timer);
    ended_record != nullptr ? respond({*ended_record}) : respond();
  }
  if (ended_record != nullptr) {
    references_.release_thunk_references(record_.name);
    if (is_own_outcome && ended_record->state == outcome_.state)
      references_.hold_references(outcome_, value_);
  }
  on_end_(ended_record);
}

}  // namespace alate
