#include "cluster/jobs/job_client.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/timing.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxSubmitAttemptCount = 8;
/// A lookup that takes longer also searches the commit markers.
constexpr Duration kMarkerLookupDelay = 50ms;
constexpr Duration kCancellationPollInterval = 500ms;
/// While it answers, the runner of a cancelled job has this long to store its log.
constexpr Duration kCancellationTimeout = 20s;
/// The log of a running job is only on its runner. This covers a takeover.
constexpr Duration kLogTimeout = 10s;
constexpr Duration kPollInterval = 100ms;
/// The error for an unreadable file waits this long to learn whether its job was dropped.
constexpr Duration kDropLookupTimeout = 500ms;

Failure describe_failure(Failure failure, const std::string& verb, const std::string& name) {
  failure.message = "cannot " + verb + " job " + name + ": " + failure.message;
  return failure;
}

Failure make_name_failure(const std::string& name, const std::string& reason) {
  return {FailureKind::kInvalidName, "job " + name + " " + reason};
}

}  // namespace

struct JobClient::Submission {
  void finish_submission(std::optional<Failure> failure) {
    if (failure && may_be_applied && failure->kind != FailureKind::kInvalidName)
      failure->kind = FailureKind::kNodeDownUnknown;
    if (failure) failure = describe_failure(*failure, "submit", job.name);
    on_done(failure);
  }

  JobRecord job;
  Payload thunk;
  Instant start_time;
  CompletionCallback on_done;
  bool is_done = false;
  std::vector<NodeId> asked_servers;
  Failure last_failure{FailureKind::kNodeDownNotApplied, "no server is reachable"};
  bool may_be_applied = false;
};

void JobClient::submit_job(JobRecord job, Payload thunk, const CompletionCallback& on_done) {
  if (job.name.size() + job.user.size() > kMaxJobNameSize)
    return on_done(Failure{FailureKind::kMemoryLimit, "the name of a job exceeds 16 KiB"});
  Endpoint& endpoint = services_.endpoint;
  job.submission_id = {endpoint.generate_random(), endpoint.generate_random()};
  const auto submission = std::make_shared<Submission>(
      Submission{std::move(job), std::move(thunk), endpoint.get_now()});
  const CompletionCallback finish = [weak_submission = std::weak_ptr(submission),
                                     on_done](const std::optional<Failure>& failure) {
    if (const auto pending = weak_submission.lock()) pending->is_done = true;
    on_done(failure);
  };
  submission->on_done = quorum_monitor_.guard_operation(
      FailureKind::kNodeDownUnknown, "submit job " + submission->job.name, finish);
  send_submission(submission);
}

void JobClient::send_submission(const std::shared_ptr<Submission>& submission) {
  std::vector<NodeId>& asked_servers = submission->asked_servers;
  const NodeId server = services_.servers.select_random_server(asked_servers);
  if (server == kNoNode || asked_servers.size() == kMaxSubmitAttemptCount)
    return submission->finish_submission(submission->last_failure);
  asked_servers.push_back(server);
  if (!is_enabled(Safeguard::kJobSubmissionId)) ++submission->job.submission_id[1];
  const auto handle_reply = [=, this](const std::optional<CompletionReply>& reply) {
    if (submission->is_done) return;
    const std::optional<Failure> failure =
        reply ? reply->failure
              : Failure{FailureKind::kNodeDownUnknown, "no server answers", server};
    if (!failure || failure->kind == FailureKind::kInvalidName)
      return submission->finish_submission(failure);
    submission->may_be_applied |= failure->kind == FailureKind::kNodeDownUnknown;
    submission->last_failure = *failure;
    // No other server could commit without the second of two machines.
    if (const auto disk_failure = services_.files.check_second_disk();
        disk_failure && failure->kind != FailureKind::kMemoryLimit)
      return submission->finish_submission(disk_failure);
    // Without a quorum, another attempt would only make the outcome unknown.
    reply&& quorum_monitor_.is_quorum_overdue(submission->start_time)
        ? submission->finish_submission(failure)
        : send_submission(submission);
  };
  services_.payload_requests.send_request(server, submission->thunk,
                                          SubmitJobRequest{submission->job}, handle_reply);
}

void JobClient::find_job(const std::string& name, const FailureCallback& on_failure,
                         const JobStore::Callback& on_found) {
  const auto report = accept_first_call<const JobEntry&>([=](const JobEntry& job) {
    if (job.failure) return on_failure(describe_failure(*job.failure, "find", name));
    if (!job.record) return on_failure(make_name_failure(name, "does not exist"));
    if (job.record->state == JobState::kDropped)
      return on_failure(make_name_failure(name, "was dropped"));
    on_found(job);
  });
  // A failure is reported only once both lookups have failed.
  const auto has_failed = std::make_shared<bool>();
  const auto handle_entry = [=](const JobEntry& job) {
    if (!job.failure || std::exchange(*has_failed, true)) report(job);
  };
  const TimerId timer = services_.endpoint.start_timer(kMarkerLookupDelay, [=, this] {
    is_enabled(Safeguard::kJobMarkerLookup) ? services_.store.look_up_ended_job(name, handle_entry)
                                            : services_.store.look_up_job(name, handle_entry);
  });
  services_.store.look_up_job(name, [=, this](const JobEntry& job) {
    if (!job.failure) services_.endpoint.cancel_timer(timer);
    handle_entry(job);
  });
}

void JobClient::query_run(GlobalId run, RunQuery query, Duration max_wait,
                          const RunCallback& on_done) {
  Endpoint& endpoint = services_.endpoint;
  if (!services_.membership.may_answer(run.node)) {
    endpoint.start_timer(std::min(max_wait, kPollInterval), [=] { on_done(std::nullopt); });
    return;
  }
  std::optional<Duration> timeout;  // A log may take long to arrive.
  if (query == RunQuery::kStatus) timeout = max_wait + endpoint.get_timing().job_query_timeout;
  if (query == RunQuery::kCancel) timeout = endpoint.get_timing().job_cancellation_timeout;
  const auto handle_reply = [on_done](const std::optional<QueryRunRequest::Reply>& reply) {
    if (!reply || !reply->record || reply->record->state == JobState::kDropped)
      return on_done(std::nullopt);
    on_done(*reply->record);
  };
  services_.requests.send_request(run.node, QueryRunRequest{run.serial, query, max_wait},
                                  handle_reply, timeout);
}

void JobClient::wait_for_end(const std::string& name, Duration max_wait,
                             const QueryCallback& on_done) {
  const QueryCallback finish = quorum_monitor_.guard_operation(FailureKind::kNodeDownNotApplied,
                                                               "find job " + name, on_done);
  const auto report_entry = [finish](const JobEntry& job) { finish(JobReport{*job.record}); };
  find_job(name, finish, [=, this](const JobEntry& job) {
    if (job.record->state != JobState::kRunning) return report_entry(job);
    query_run(job.record->run, RunQuery::kStatus, max_wait, [=, this](const auto& record) {
      record ? finish(JobReport{*record}) : find_job(name, finish, report_entry);
    });
  });
}

void JobClient::get_status(const std::string& name, const QueryCallback& on_done) {
  wait_for_end(name, {}, on_done);
}

void JobClient::wait_for_result(const std::string& name, Duration max_wait,
                                const QueryCallback& on_done) {
  wait_for_end(name, max_wait, [=, this](const QueryResult& result) {
    const auto* job = std::get_if<JobReport>(&result);
    if (job != nullptr && job->record.state == JobState::kRunning) {
      if (const auto failure = services_.files.check_second_disk())
        return on_done(describe_failure(*failure, "wait for", name));
    }
    const bool has_result = job != nullptr && (job->record.state == JobState::kReturned ||
                                               job->record.state == JobState::kRaised);
    has_result ? read_content(job->record, JobFile::kResult, on_done) : on_done(result);
  });
}

void JobClient::read_log(const std::string& name, const QueryCallback& on_done) {
  const QueryCallback handle_record = [=, this](const QueryResult& result) {
    const auto* job = std::get_if<JobReport>(&result);
    job != nullptr ? read_content(job->record, JobFile::kLog, on_done) : on_done(result);
  };
  find_log(name, services_.endpoint.get_now() + kLogTimeout,
           quorum_monitor_.guard_operation(FailureKind::kNodeDownNotApplied, "find job " + name,
                                           handle_record));
}

void JobClient::find_log(const std::string& name, Instant deadline, const QueryCallback& on_done) {
  find_job(name, on_done, [=, this](const JobEntry& job) {
    if (job.record->state != JobState::kRunning) return on_done(JobReport{*job.record});
    const GlobalId run = job.record->run;
    query_run(run, RunQuery::kLog, {}, [=, this](const std::optional<JobRecord>& record) {
      if (record) return on_done(JobReport{*record});
      if (services_.endpoint.get_now() >= deadline) {
        return on_done(describe_failure(
            {FailureKind::kNodeDownNotApplied, "its node does not answer", run.node}, "read",
            name));
      }
      services_.endpoint.start_timer(kPollInterval,
                                     [=, this] { find_log(name, deadline, on_done); });
    });
  });
}

void JobClient::read_content(const JobRecord& record, JobFile file, const QueryCallback& on_done) {
  const auto report_result = [=](const std::variant<Payload, Failure>& result) {
    if (const auto* failure = std::get_if<Failure>(&result))
      return on_done(describe_failure(*failure, "read", record.name));
    on_done(JobReport{record, std::get<Payload>(result)});
  };
  services_.store.read_content(record, file, [=, this](const auto& content) {
    if (const auto* failure = std::get_if<Failure>(&content)) {
      const Failure unreadable = describe_failure(
          {FailureKind::kNodeDownNotApplied, failure->message}, "read", record.name);
      if (failure->kind == FailureKind::kNodeDownNotApplied) return on_done(unreadable);
      // A concurrent drop may have removed the file or its replicas.
      const QueryCallback finish = accept_first_call(on_done);
      services_.endpoint.start_timer(kDropLookupTimeout, std::bind_front(finish, unreadable));
      return services_.store.look_up_job(record.name, [=](const JobEntry& job) {
        const bool is_dropped = job.record && job.record->state == JobState::kDropped;
        finish(is_dropped ? make_name_failure(record.name, "was dropped") : unreadable);
      });
    }
    const auto& bytes = std::get<SharedBytes>(content);
    if (file == JobFile::kLog) return on_done(JobReport{.record = record, .log = bytes});
    references_.decode_value(record, bytes, report_result);
  });
}

void JobClient::cancel_job(const std::string& name, const CompletionCallback& on_done) {
  find_and_cancel_job(name, services_.endpoint.get_now() + kCancellationTimeout,
                      FailureKind::kNodeDownNotApplied,
                      quorum_monitor_.guard_operation(FailureKind::kNodeDownUnknown,
                                                      "cancel job " + name, on_done));
}

// The runner is asked first, because only it can store the log.
void JobClient::find_and_cancel_job(const std::string& name, Instant deadline,
                                    FailureKind node_down_kind, const CompletionCallback& on_done) {
  const auto report_failure = [=](Failure failure) {
    if (failure.kind == FailureKind::kNodeDownNotApplied) failure.kind = node_down_kind;
    on_done(failure);
  };
  // The node that committed the cancellation may fail before its own fence has left it.
  const auto report_end = [=, this](const JobRecord& record) {
    services_.fence_if_stopped(record);
    on_done(std::nullopt);
  };
  find_job(name, report_failure, [=, this](const JobEntry& job) {
    if (job.record->state != JobState::kRunning) return report_end(*job.record);
    if (const auto failure = services_.files.check_second_disk())
      return report_failure(describe_failure(*failure, "cancel", name));
    const auto handle_record = [=, this](const std::optional<JobRecord>& record) {
      if (record && record->state != JobState::kRunning) return report_end(*record);
      if (!record || services_.endpoint.get_now() >= deadline)
        return commit_cancellation(job, on_done);
      find_and_cancel_job(name, deadline, FailureKind::kNodeDownUnknown, on_done);
    };
    query_run(job.record->run, RunQuery::kCancel, kCancellationPollInterval, handle_record);
  });
}

void JobClient::commit_final_record(const JobRecord& record, const JobEntry& expected,
                                    const JobStore::Callback& on_done, size_t attempt_count) {
  const auto handle_entry = [=, this, start_time = services_.endpoint.get_now()](JobEntry current) {
    if (!current.failure) return on_done(current);
    if (attempt_count > 1) current.failure->kind = FailureKind::kNodeDownUnknown;
    if (current.failure->kind != FailureKind::kNodeDownUnknown ||
        !quorum_monitor_.should_repeat_commit(start_time, attempt_count))
      return on_done(current);
    commit_final_record(record, expected, on_done, attempt_count + 1);
  };
  services_.store.commit_record(record, expected, {}, handle_entry);
}

void JobClient::commit_cancellation(const JobEntry& job, const CompletionCallback& on_done) {
  const JobRecord cancelled =
      make_ended_record(*job.record, JobState::kCancelled, services_.host.get_unix_time());
  commit_final_record(cancelled, job, [=, this](const JobEntry& current) {
    if (current.failure) {
      return on_done(describe_failure({FailureKind::kNodeDownUnknown, current.failure->message},
                                      "cancel", cancelled.name));
    }
    if (current.record && current.record->state == JobState::kRunning)
      return commit_cancellation(current, on_done);
    notify_runner(services_.endpoint, cancelled.run);
    if (current.record) services_.fence_if_stopped(*current.record);
    on_done(std::nullopt);
  });
}

void JobClient::drop_job(const std::string& name, const std::string& user,
                         const CompletionCallback& on_done) {
  find_and_drop_job(
      name, user,
      quorum_monitor_.guard_operation(FailureKind::kNodeDownUnknown, "drop job " + name, on_done));
}

void JobClient::find_and_drop_job(const std::string& name, const std::string& user,
                                  const CompletionCallback& on_done) {
  find_job(name, on_done, [=, this](const JobEntry& job) {
    const JobRecord& record = *job.record;
    if (record.user != user) {
      return on_done(Failure{
          FailureKind::kInvalidName,
          "only the user " + record.user + ", who submitted job " + name + ", may drop it"});
    }
    if (record.state == JobState::kRunning)
      return on_done(make_name_failure(name, "is running; wait for it, or cancel it first"));
    const auto handle_entry = [=, this](const JobEntry& current) {
      if (current.failure) return on_done(describe_failure(*current.failure, "drop", name));
      const bool is_dropped = current.record && current.record->state == JobState::kDropped;
      is_dropped ? on_done(std::nullopt) : find_and_drop_job(name, user, on_done);
    };
    commit_final_record(make_ended_record(record, JobState::kDropped, record.end_time), job,
                        handle_entry);
  });
}

}  // namespace alate
