// The primitives under lib/jobs.scm.
#include <algorithm>

#include "builtins/tasks/task_support.h"
#include "codec/segments/freeze.h"
#include "codec/wire/wire.h"
#include "data/lists.h"
#include "heap/condition.h"
#include "node/components/job_component.h"
#include "node/components/job_process.h"
#include "node/race_checks/carried_reads.h"

namespace alate {
namespace {

/// A waiting caller reads the catalog this often, to follow a takeover. With
/// QuorumMonitor::kTimeout, this is under the 5 s within which the loss of the quorum must be
/// reported.
constexpr double kMaxPollSeconds = 0.5;

void check_independent_of_clients(Heap& heap, const Payload& thunk) {
  if (!find_client_object(thunk)) return;
  // A captured part of a content may bring its whole segment. A copy has only what it reaches.
  const Payload copy = encode_value(heap, decode_value(heap, thunk), kSpawnOptions);
  if (const std::optional<Value> object = find_client_object(copy)) {
    throw SchemeError(
        "job-submit: a job outlives its client, so the thunk and the parameter bindings may not "
        "reach a cell or port whose home is a client; create it inside the thunk instead:",
        {*object});
  }
}

/// Runs an operation that changes a job. `start` gets the JobClient and a CompletionCallback,
/// possibly after this call. Returns false while the builtin must suspend.
template <typename Start>
bool await_change(const Start& start) {
  const std::optional<Answer> answer = await_request([&](RequestToken token) {
    const NodeLock lock;
    call_when_connected([start, token] {
      if (!token.is_pending()) return;
      start(get_job_protocol().get_client(),
            [token](const std::optional<Failure>& failure) { token.complete({.data = failure}); });
    });
  });
  if (!answer) return false;
  if (const auto failure = std::any_cast<std::optional<Failure>>(answer->data))
    throw make_failure_error(*failure, ErrorKind::kGeneral);
  return true;
}

/// Runs a query whose result is a Result or a Failure. Returns nothing while the builtin must
/// suspend.
template <typename Result, typename Start>
std::optional<Result> await_query(const Start& start) {
  auto result = await_query_result<std::variant<Result, Failure>>(start);
  if (!result) return std::nullopt;
  if (const auto* failure = std::get_if<Failure>(&*result))
    throw make_failure_error(*failure, ErrorKind::kGeneral);
  return std::get<Result>(std::move(*result));
}

/// Unless `kAreCellsChecked`, returns (thunk name . is_idempotent) and submits nothing if `thunk`
/// reaches a node-bound object.
template <bool kAreCellsChecked>
Value submit_job(CallContext& call, Value name, Value thunk, bool is_idempotent) {
  const JobRecord job{.name = format_datum_name(name),
                      .user = get_current_owner().get_id().user,
                      .is_idempotent = is_idempotent};
  if (!acquire_effect_permission()) return call.suspend();
  Payload payload;
  if (!has_started_request()) {
    payload = encode_task_procedure(call, thunk, list_detached_bindings(call), /*is_stored=*/true);
    check_independent_of_clients(call.get_heap(), payload);
    if (!kAreCellsChecked && !list_bound_objects(payload.dependencies).empty()) {
      Heap& heap = call.get_heap();
      return heap.make_pair(thunk, heap.make_pair(name, Value::from_boolean(is_idempotent)));
    }
  }
  const bool is_done = await_change(
      [=](JobClient& client, auto on_done) { client.submit_job(job, payload, on_done); });
  return is_done ? name : call.suspend();
}

Value open_job_log(CallContext& call) {
  const NodeLock lock;
  const Value port =
      get_node().get_component<JobComponent>().create_log_port(get_current_owner().get_id().job);
  call.set_process_local(get_job_log_key(), port);
  return port;
}

Value make_job_time(Heap& heap, JobTime time) {
  return time == JobTime() ? kFalse : heap.make_float(Seconds(time).count());
}

Value make_optional_text(Heap& heap, const std::string& text) {
  return text.empty() ? kFalse : Value(heap.make_string(text));
}

Value get_job_status(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  const auto report = await_query<JobReport>(
      [&](auto on_done) { get_job_protocol().get_client().get_status(written_name, on_done); });
  if (!report) return call.suspend();
  const JobRecord& job = report->record;
  Heap& heap = call.get_heap();
  return make_association_list(
      heap, {{"state", intern_symbol(get_job_state_name(job.state))},
             {"user", heap.make_string(job.user)},
             {"node", intern_symbol(job.runner_name)},
             {"run-count", Value::from_fixnum(job.run_number)},
             {"tasks-completed", Value::from_fixnum(job.progress.completed)},
             {"tasks-total", Value::from_fixnum(job.progress.total)},
             {"failure", make_optional_text(heap, job.failure)},
             {"submit-time", make_job_time(heap, job.submit_time)},
             {"end-time", make_job_time(heap, job.end_time)},
             {"resume-count", Value::from_fixnum(job.resume_count)},
             {"checkpoint-time", make_job_time(heap, job.checkpoint_time)},
             {"checkpoint-obstacle", make_optional_text(heap, job.checkpoint_obstacle)}});
}

/// The entries from `map-count` to `slowest-tasks`, followed by `rest`.
Value describe_phases(Heap& heap, const MapTrace& map, Value rest) {
  const auto make_seconds = [&](Duration time) { return heap.make_float(Seconds(time).count()); };
  ListBuilder slow_tasks(heap);
  for (const auto& [index, node_name, run_time] : map.slow_tasks) {
    slow_tasks.append_element(make_association_list(heap, {{"index", Value::from_fixnum(index)},
                                                           {"node", intern_symbol(node_name)},
                                                           {"seconds", make_seconds(run_time)}}));
  }
  std::vector<std::pair<std::string_view, Value>> entries{
      {"map-count", Value::from_fixnum(map.map_count)},
      {"task-count", Value::from_fixnum(map.task_count)},
      {"elapsed", make_seconds(map.elapsed)}};
  for (const auto& [name, phase] : kPhaseNames)
    entries.emplace_back(name, make_seconds(map.phases.*phase));
  entries.emplace_back("slowest-tasks", slow_tasks.finish_list());
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry)
    rest = heap.make_pair(heap.make_pair(intern_symbol(entry->first), entry->second), rest);
  return rest;
}

Value get_job_trace(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  const auto report = await_query<JobReport>(
      [&](auto on_done) { get_job_protocol().get_client().get_status(written_name, on_done); });
  if (!report) return call.suspend();
  Heap& heap = call.get_heap();
  MapTrace total{.map_count = 0};
  ListBuilder maps(heap);
  TaskTrace trace = TaskTrace::decode(report->record.trace);
  trace.sort_by_depth();
  for (const MapTrace& map : trace.maps) {
    // The time of a nested map is part of that of its caller's task.
    if (map.depth == trace.maps.front().depth) total.add_map(map);
    maps.append_element(
        describe_phases(heap, map,
                        make_association_list(heap, {{"procedure", heap.make_string(map.procedure)},
                                                     {"depth", Value::from_fixnum(map.depth)}})));
  }
  return describe_phases(heap, total, make_association_list(heap, {{"maps", maps.finish_list()}}));
}

/// The error for a job that has no result to return or raise.
SchemeError make_job_error(const JobRecord& job, Value name) {
  if (job.state == JobState::kCancelled) return SchemeError("the job was cancelled:", {name});
  const std::string message = "job " + job.name + ": " + job.failure;
  if (job.failure.starts_with(kLostOutputPrefix)) return {ErrorKind::kFile, message};
  if (job.state == JobState::kAborted) return SchemeError(message);
  if (job.failure.starts_with(kUnreadableThunkPrefix) ||
      job.failure.starts_with(kPendingAdoptionPrefix))
    return make_failure_error({FailureKind::kNodeDownUnknown, message});
  if (job.state != JobState::kLost) return {ErrorKind::kLimit, message};
  SchemeError error = make_failure_error({FailureKind::kNodeDownUnknown, message});
  error.node_name = job.runner_name;
  return error;
}

Value poll_job_result(CallContext& call, Value name, double timeout) {
  const std::string written_name = format_datum_name(name);
  const auto max_wait = std::chrono::duration_cast<Duration>(
      Seconds(timeout > 0 ? std::min(timeout, kMaxPollSeconds) : 0));
  const auto report = await_query<JobReport>([&](auto on_done) {
    get_job_protocol().get_client().wait_for_result(written_name, max_wait, on_done);
  });
  if (!report) return call.suspend();
  const JobRecord& job = report->record;
  if (job.state == JobState::kRunning && job.failure.empty()) return kFalse;
  if (job.state != JobState::kReturned && job.state != JobState::kRaised)
    throw make_job_error(job, name);
  const Value value = decode_without_stamps(call.get_heap(), report->result);
  if (job.state == JobState::kReturned)
    return call.get_heap().make_list({detach_reads(call, value)});
  // The record does not say whether any run put a dataset.
  return call.raise(make_outcome_unknown(call.get_heap(), value));
}

void raise_job_timeout(Value name) {
  throw SchemeError(ErrorKind::kTimeout,
                    "job-result: the job is still running after the timeout:", {name});
}

Value get_job_log(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  const auto report = await_query<JobReport>(
      [&](auto on_done) { get_job_protocol().get_client().read_log(written_name, on_done); });
  return report ? Value(call.get_heap().make_string(*report->log)) : call.suspend();
}

Value cancel_job(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  const bool is_done =
      acquire_effect_permission() && await_change([=](JobClient& client, auto on_done) {
        client.cancel_job(written_name, on_done);
      });
  return is_done ? kUnspecified : call.suspend();
}

Value drop_job(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  const std::string user = get_current_owner().get_id().user;
  const bool is_done =
      acquire_effect_permission() && await_change([=](JobClient& client, auto on_done) {
        client.drop_job(written_name, user, on_done);
      });
  return is_done ? kUnspecified : call.suspend();
}

Value list_job_names(CallContext& call) {
  const auto names = await_query<JobStore::SharedNames>(
      [](auto on_done) { get_job_protocol().get_store().list_names(on_done); });
  if (!names) return call.suspend();
  ListBuilder list(call.get_heap());
  for (const std::string& name : **names) list.append_element(call.get_heap().make_string(name));
  return list.finish_list();
}

constexpr Builtin kJobBuiltins[] = {
    {"(job-status name)",
     "Returns an alist with the job's `state` (running, done, failed or cancelled), `user`, "
     "`node`, `run-count`, `resume-count`, `tasks-completed`, `tasks-total`, `failure` and "
     "`checkpoint-obstacle` (a string or #f), and `submit-time`, `end-time` and `checkpoint-time` "
     "(seconds since the epoch, or #f).",
     invoke_builtin<get_job_status>},
    {"(job-trace name)",
     "Returns an alist with the seconds that the tasks of the job's maps have spent `queued`, "
     "`transferring`, `compiling`, `computing` and `returning`, its `slowest-tasks`, and under "
     "`maps` such an alist for each map.",
     invoke_builtin<get_job_trace>},
    {"(job-log name)", "Returns what the job and its tasks have written so far, as a string.",
     invoke_builtin<get_job_log>},
    {"(job-cancel! name)", "Kills the job and its tasks and processes, unless it has finished.",
     invoke_builtin<cancel_job>},
    {"(job-drop! name)",
     "Frees the result and log of a finished job. Only the user who submitted it may do so, and "
     "the name cannot be used again.",
     invoke_builtin<drop_job>},
    {"(%submit-job name thunk idempotent?)", "Stores the job durably and returns `name`.",
     invoke_builtin<submit_job<false>>},
    {"(%submit-checked-job name thunk idempotent?)",
     "As `%submit-job`, after `%check-nested-cells`.", invoke_builtin<submit_job<true>>},
    {"(%open-job-log)", "Returns a port to the running job's log.", invoke_builtin<open_job_log>},
    {"(%poll-job-result name timeout)",
     "Waits for the job for at most `timeout` seconds. Returns a list of its result, or #f if it "
     "is still running.",
     invoke_builtin<poll_job_result>},
    {"(%raise-job-timeout name)", "Raises a timeout error.", invoke_builtin<raise_job_timeout>},
    {"(%list-job-names)", "Returns the written form of every job's name.",
     invoke_builtin<list_job_names>},
};
const BuiltinTopic kTopic("Jobs", kJobBuiltins);

}  // namespace
}  // namespace alate
