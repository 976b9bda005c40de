// The primitives under lib/jobs.scm.
#include <array>

#include "builtins/tasks/task_support.h"
#include "codec/wire/wire.h"
#include "data/lists.h"

namespace alate {
namespace {

void check_independent_of_clients(const Payload& thunk) {
  if (const std::optional<Value> object = find_client_object(thunk)) {
    throw SchemeError(
        "job-submit: a job outlives its client, so the thunk may not reach a cell or port whose "
        "home is a client; create it inside the thunk instead:",
        {*object});
  }
}

Value submit_job(CallContext& call, Value name, Value thunk, bool is_idempotent) {
  JobRecord job{.name = format_datum_name(name), .is_idempotent = is_idempotent};
  if (!acquire_effect_permission()) return call.suspend();
  if (!has_started_request()) {
    job.value = encode_task_procedure(call.get_heap(), thunk, kNull);
    check_independent_of_clients(job.value);
    job.binding.user = get_current_owner().get_id().user;
    job.context = encode_task_context({.user = job.binding.user, .job = job.name});
  }
  const auto failure = await_result<std::optional<Failure>>(
      [&](auto on_done) { get_task_component().get_job_client().submit_job(job, on_done); });
  if (!failure) return call.suspend();
  if (*failure) throw make_failure_error(**failure, ErrorKind::kGeneral);
  return name;
}

Value open_job_log() {
  const NodeLock lock;
  return get_task_component().create_job_log_port(get_current_owner().get_id().job);
}

/// Returns nothing while the builtin must suspend.
std::optional<JobRecord> query_job(Value name, JobQuery query) {
  const std::string written_name = format_datum_name(name);
  auto result = await_result<JobClient::QueryResult>(
      [&](auto on_done) {
        get_task_component().get_job_client().query_job(written_name, query, on_done);
      },
      {.is_restartable = true});
  if (!result) return std::nullopt;
  if (const auto* failure = std::get_if<Failure>(&*result)) {
    throw make_failure_error(*failure, ErrorKind::kGeneral);
  }
  return std::get<JobRecord>(std::move(*result));
}

Value get_job_status(CallContext& call, Value name) {
  constexpr std::array kStateNames{"running", "failed", "failed", "cancelled", "failed", "done"};
  const std::optional<JobRecord> job = query_job(name, JobQuery::kStatus);
  if (!job) return call.suspend();
  Heap& heap = call.get_heap();
  return make_association_list(
      heap, {{"state", intern_symbol(kStateNames[static_cast<size_t>(job->state)])},
             {"user", heap.make_string(job->binding.user)},
             {"node", intern_symbol(get_node().get_node_name(job->runner))},
             {"run-count", Value::from_fixnum(job->run_number)},
             {"tasks-completed", Value::from_fixnum(job->progress.completed)},
             {"tasks-total", Value::from_fixnum(job->progress.total)}});
}

Value poll_job_result(CallContext& call, Value name) {
  const std::optional<JobRecord> job = query_job(name, JobQuery::kResult);
  if (!job) return call.suspend();
  if (job->state == JobState::kRunning) return kFalse;
  if (job->state == JobState::kCancelled) throw SchemeError("the job was cancelled:", {name});
  if (job->state == JobState::kOverLimit) {
    throw SchemeError(ErrorKind::kLimit,
                      "the result of job " + job->name +
                          " was not kept: a node had too little memory left for user " +
                          job->binding.user + "; drop datasets or jobs, or raise --max-memory");
  }
  if (job->state == JobState::kLost) {
    throw make_failure_error({FailureKind::kNodeDownUnknown,
                              "job " + job->name +
                                  " lost its node after it had begun an outside "
                                  "effect; (idempotent thunk) allows a rerun",
                              job->runner});
  }
  const Value value = decode_value(call.get_heap(), job->value);
  return job->state == JobState::kRaised ? call.raise(value) : call.get_heap().make_list({value});
}

void raise_job_timeout(Value name) {
  throw SchemeError(ErrorKind::kTimeout,
                    "job-result: the job is still running after the timeout:", {name});
}

Value get_job_log(CallContext& call, Value name) {
  const std::optional<JobRecord> job = query_job(name, JobQuery::kLog);
  return job ? Value(call.get_heap().make_string(job->log)) : call.suspend();
}

Value cancel_job(CallContext& call, Value name) {
  if (!acquire_effect_permission()) return call.suspend();
  return query_job(name, JobQuery::kCancel) ? kUnspecified : call.suspend();
}

Value drop_job(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  if (!acquire_effect_permission()) return call.suspend();
  const auto failure = await_result<std::optional<Failure>>([&](auto on_done) {
    get_task_component().get_job_client().drop_job(written_name, get_current_owner().get_id().user,
                                                   on_done);
  });
  if (!failure) return call.suspend();
  if (*failure) throw make_failure_error(**failure, ErrorKind::kGeneral);
  return kUnspecified;
}

Value list_job_names(CallContext& call) { return list_directory_names(call, kJobKeyPrefix); }

constexpr Builtin kJobBuiltins[] = {
    {"(job-status name)",
     "Returns an alist with the job's `state` (running, done, failed or cancelled), `user`, "
     "`node`, `run-count`, `tasks-completed` and `tasks-total`.",
     invoke_builtin<get_job_status>},
    {"(job-log name)", "Returns what the job and its tasks have written so far, as a string.",
     invoke_builtin<get_job_log>},
    {"(job-cancel! name)", "Kills the job and its tasks and processes, unless it has finished.",
     invoke_builtin<cancel_job>},
    {"(job-drop! name)",
     "Frees the result and log of a finished job. Only the user who submitted it may do so, and "
     "the name cannot be used again.",
     invoke_builtin<drop_job>},
    {"(%submit-job name thunk idempotent?)", "Stores the job on its keepers and returns `name`.",
     invoke_builtin<submit_job>},
    {"(%open-job-log)", "Returns a port to the running job's log.", invoke_builtin<open_job_log>},
    {"(%poll-job-result name)",
     "Waits briefly for the job. Returns a list of its result, or #f if it is still running.",
     invoke_builtin<poll_job_result>},
    {"(%raise-job-timeout name)", "Raises a timeout error.", invoke_builtin<raise_job_timeout>},
    {"(%list-job-names)", "Returns the written form of every job's name.",
     invoke_builtin<list_job_names>},
};
const BuiltinTopic kTopic("Jobs", kJobBuiltins);

}  // namespace
}  // namespace alate
