#include <deque>
#include <optional>
#include <tuple>

#include "unit/cluster/simulation/workload.h"
#include "unit/cluster/tasks/model_map_job.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class JobWorkload final : public Workload {
 public:
  using Workload::Workload;

  Duration start_operation() override {
    if (names_.empty() || network_.draw_boolean(0.3)) {
      Name& name = names_.emplace_back(Name{std::to_string(names_.size())});
      for (int count = network_.draw_boolean(0.2) ? 2 : 1; count > 0; --count) {
        run_on_random_node([&](ModelNode& node) { submit_job(node, name); });
      }
      return 500ms;
    }
    run_on_random_node([this](ModelNode& node) {
      Name& name = network_.draw_element(names_);
      const uint64_t choice = network_.draw_integer(12);
      if (choice == 0) return cancel_job(node, name);
      if (choice == 1) return drop_job(node, name);
      if (choice == 2) return submit_job(node, name);
      query_job(node, name);
    });
    return 500ms;
  }

  void check_final_state() override {
    ModelNode& client = simulation_.get_late_client();
    const CatalogState& catalog = world_.storage.quorum.get_state();
    const auto has_run = [](const auto& node) {
      return !node->get_node().is_crashed &&
             node->get_tasks().jobs.get_runner().get_run_count() > 0;
    };
    const auto have_ended = [&] {
      return catalog.list_entries({"job/"}).entries.empty() &&
             std::ranges::none_of(simulation_.get_nodes(), has_run);
    };
    history_.check(simulation_.wait_until(have_ended, 30s), "progress: a job never ended");

    have_faults_ended_ = true;
    for (Name& name : names_) query_job(client, name);
    network_.run_for(5s);
    for (Name& name : names_) drop_job(client, name);
    network_.run_for(5s);
    for (const Name& name : names_) check_effects(name);
    history_.check(catalog.list_entries({"file/job/"}).entries.empty(),
                   "leak: a file of a dropped job remains");
  }

 private:
  struct Submission {
    TaskScript script;
    bool is_idempotent;
    Bytes thunk;  ///< It returns itself.
    bool is_refused = false;
  };
  /// What all callers together have been told about one name.
  struct Name {
    std::string text;
    std::deque<Submission> submissions;  ///< The user of each is its index.
    std::optional<std::string> accepted_user;
    std::optional<std::tuple<JobState, uint64_t, GlobalId>> outcome;
    bool has_ended = false;
    bool may_be_cancelled = false;
    bool may_be_dropped = false;
  };

  static JobClient& get_client(ModelNode& node) { return node.get_tasks().jobs.get_client(); }

  void record_acceptance(Name& name, const std::string& user) {
    history_.check(name.accepted_user.value_or(user) == user, "jobs: two jobs got one name");
    name.accepted_user = user;
  }

  void record_failure(const ModelNode& caller, Instant start_time,
                      const std::optional<Failure>& failure) {
    if (!failure || failure->kind == FailureKind::kInvalidName) return;
    ++world_.node_down_count;
    history_.check(
        faults_.may_lack_majority(caller.get_member().id, start_time) && !have_faults_ended_,
        "jobs: an operation failed although its caller had a quorum");
  }

  /// The maps take up to about 6 s in all, so that faults interrupt them.
  void add_maps(TaskScript& script) {
    script.time_before_effect /= 10;
    script.nesting_depth = 0;
    script.map_count = 1 + network_.draw_integer(4);
    script.nested_count = 1 + network_.draw_integer(12);
    script.map_task_time = network_.draw_duration(1ms, 6s) / script.map_count;
  }

  void submit_job(ModelNode& node, Name& name) {
    const std::string user = std::to_string(name.submissions.size());
    Submission& job = name.submissions.emplace_back(
        Submission{simulation_.draw_script(3s), network_.draw_boolean(0.2)});
    job.script.job_number = ++world_.job_count;
    if (job.script.job_number % 2 == 0) add_maps(job.script);
    const Payload thunk = world_.draw_payload(node.get_memory(), job.script.encode().bytes);
    job.thunk = thunk.bytes;
    const Instant start_time = network_.get_now();
    const auto finish = world_.begin_operation(node, "progress: a submission never ended");
    get_client(node).submit_job(
        {.name = name.text, .user = user, .is_idempotent = job.is_idempotent}, thunk,
        [=, this, &node, &name, &job](const std::optional<Failure>& failure) {
          finish();
          record_failure(node, start_time, failure);
          job.is_refused = failure && failure->kind != FailureKind::kNodeDownUnknown;
          if (!failure) record_acceptance(name, user);
        });
  }

  void cancel_job(ModelNode& node, Name& name) {
    name.may_be_cancelled = true;
    const Instant start_time = network_.get_now();
    const auto finish = world_.begin_operation(node, "progress: a cancellation never ended");
    get_client(node).cancel_job(name.text, [=, this, &node, &name](const auto& failure) {
      finish();
      record_failure(node, start_time, failure);
      name.has_ended |= !failure;
    });
  }

  void drop_job(ModelNode& node, Name& name) {
    if (!name.outcome) return;
    name.may_be_dropped = true;
    const Instant start_time = network_.get_now();
    const auto finish = world_.begin_operation(node, "progress: a drop of a job never ended");
    get_client(node).drop_job(name.text, *name.accepted_user,
                              [=, this, &node](const auto& failure) {
                                finish();
                                record_failure(node, start_time, failure);
                              });
  }

  void query_job(ModelNode& node, Name& name) {
    const Instant start_time = network_.get_now();
    const auto finish = world_.begin_operation(node, "progress: a query of a job never ended");
    const bool must_exist = name.accepted_user || name.has_ended;
    const bool must_have_ended = name.has_ended || have_faults_ended_;
    const auto check_result = [=, this, &node, &name](const JobClient::QueryResult& result) {
      finish();
      if (const auto* failure = std::get_if<Failure>(&result)) {
        history_.check(
            failure->kind != FailureKind::kInvalidName || !must_exist || name.may_be_dropped,
            "jobs: a confirmed job was not found");
        return record_failure(node, start_time, *failure);
      }
      const auto& report = std::get<JobReport>(result);
      record_acceptance(name, report.record.user);
      if (report.record.state != JobState::kRunning) return check_outcome(name, report);
      history_.check(!must_have_ended, "jobs: an outcome was withdrawn");
    };
    get_client(node).wait_for_result(name.text, network_.draw_duration({}, 1s), check_result);
  }

  void check_outcome(Name& name, const JobReport& report) {
    const JobRecord& record = report.record;
    const std::tuple outcome(record.state, record.run_number, record.run);
    history_.check(name.outcome.value_or(outcome) == outcome, "jobs: a job has two outcomes");
    name.outcome = outcome;
    name.has_ended = true;
    const Submission& job = name.submissions.at(std::stoul(record.user));
    if (record.state == JobState::kReturned) {
      history_.check(report.result.bytes == job.thunk, "jobs: a result is wrong");
      history_.check(record.resume_count < record.run_number, "jobs: a first run was resumed");
      if (job.script.map_count > 0) check_map_job(job.script, record);
    } else if (record.state == JobState::kCancelled) {
      history_.check(name.may_be_cancelled, "jobs: a job was cancelled by nobody");
    } else {
      ++world_.node_down_count;
      const bool is_lost = record.state == JobState::kLost && !job.is_idempotent;
      const bool has_lost_task = record.state == JobState::kRaised && job.script.nesting_depth > 0;
      history_.check((is_lost || has_lost_task) && job.script.has_effect != 0,
                     "jobs: a job that could be rerun failed");
    }
  }

  void check_map_job(const TaskScript& script, const JobRecord& record) {
    if (record.resume_count > 0) world_.resumed_jobs.insert(script.job_number);
    history_.check(record.inline_log == ModelMapJob::format_log(script.map_count),
                   "jobs: the log of a resumed job is wrong");
    const uint64_t task_count = script.map_count * script.nested_count;
    history_.check(record.progress == TaskCounts{task_count, task_count},
                   "jobs: the task counts of a resumed job are wrong");
  }

  void check_effects(const Name& name) {
    for (size_t index = 0; index < name.submissions.size(); ++index) {
      const Submission& job = name.submissions[index];
      const bool is_accepted = name.accepted_user == std::to_string(index);
      const int effect_count = world_.effect_counts[job.thunk];
      history_.check(!job.is_refused || !is_accepted, "jobs: a refused job exists");
      history_.check(is_accepted || effect_count == 0, "jobs: a job ran without its name");
      history_.check(job.is_idempotent || effect_count <= 1, "jobs: an effect was repeated");
      const bool has_returned =
          is_accepted && name.outcome && std::get<JobState>(*name.outcome) == JobState::kReturned;
      history_.check(!has_returned || job.script.has_effect == 0 ||
                         job.script.child_node != kNoNode || effect_count > 0,
                     "jobs: a job returned without its effect");
    }
  }

  std::deque<Name> names_;
  bool have_faults_ended_ = false;
};

}  // namespace

std::unique_ptr<Workload> make_job_workload(Simulation& simulation, const FaultInjector& faults) {
  return std::make_unique<JobWorkload>(simulation, faults);
}

}  // namespace alate
