#include <deque>
#include <optional>
#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class JobWorkload final : public Workload {
 public:
  using Workload::Workload;

  Duration start_operation() override {
    if (jobs_.empty() || network_.draw_boolean(0.3)) {
      const std::string name = std::to_string(jobs_.size());
      for (int count = network_.draw_boolean(0.2) ? 2 : 1; count > 0; --count) {
        run_on_random_node([&](ModelNode& node) { submit_job(node, name); });
      }
    } else {
      run_on_random_node([this](ModelNode& node) {
        const JobQuery query = network_.draw_boolean(0.1) ? JobQuery::kCancel : JobQuery::kResult;
        query_job(node, network_.draw_element(jobs_), query, /*must_have_ended=*/false);
      });
    }
    return 800ms;
  }

  void check_final_state() override {
    ModelNode& client = simulation_.get_late_client();
    if (faults_.has_overlapping_faults()) {
      // A run whose arbiters have crashed waits for them.
      has_running_job_ = false;
      for (Job& job : jobs_) query_job(client, job, JobQuery::kStatus, /*must_have_ended=*/false);
      network_.run_for(8s);
      if (has_running_job_) network_.run_for(JobClaims::kClaimTimeout);
    }
    for (Job& job : jobs_) {
      history_.check(job.is_idempotent || count_effects(job) <= 1, "jobs: an effect was repeated");
      history_.check(!job.is_refused || count_effects(job) == 0, "jobs: a refused job ran");
      query_job(client, job, JobQuery::kResult, /*must_have_ended=*/true);
    }
  }

 private:
  struct Job {
    std::string name;
    TaskScript script;
    bool is_idempotent;
    Bytes thunk;  ///< It returns itself.
    bool is_confirmed = false;
    bool is_refused = false;
    bool has_returned = false;
  };

  int count_effects(const Job& job) { return world_.effect_counts[job.thunk]; }

  void submit_job(ModelNode& node, const std::string& name) {
    Job& job =
        jobs_.emplace_back(Job{name, simulation_.draw_script(3s), network_.draw_boolean(0.2)});
    job.script.job_number = ++world_.job_count;
    const Payload thunk = world_.draw_payload(node.get_memory(), job.script.encode().bytes);
    job.thunk = thunk.bytes;
    // A job's record is kept for good, and so is whatever its result refers to.
    world_.has_permanent_payloads = true;
    const auto finish = world_.begin_operation(node, "progress: a submission never ended");
    node.get_tasks().job_client.submit_job(
        {.name = name, .is_idempotent = job.is_idempotent, .value = thunk},
        [=, this, &job](const std::optional<Failure>& failure) {
          finish();
          job.is_confirmed = !failure;
          job.is_refused = failure && failure->kind != FailureKind::kNodeDownUnknown;
          if (failure && failure->kind != FailureKind::kInvalidName) ++world_.node_down_count;
          history_.check(
              failure || confirmed_names_.insert(name).second || faults_.has_overlapping_faults(),
              "jobs: two jobs got one name");
        });
  }

  void query_job(ModelNode& node, Job& job, JobQuery query, bool must_have_ended) {
    if (query == JobQuery::kCancel) cancelled_names_.insert(job.name);
    const auto finish = world_.begin_operation(node, "progress: a query of a job never ended");
    const bool is_guaranteed = job.is_confirmed && !faults_.has_overlapping_faults();
    const bool had_returned = job.has_returned;
    const NodeId caller = node.get_node().get_id();
    node.get_tasks().job_client.query_job(job.name, query, [=, this, &job](const auto& result) {
      finish();
      if (const auto* failure = std::get_if<Failure>(&result)) {
        const bool is_explained =
            failure->kind != FailureKind::kInvalidName && faults_.is_affected(caller);
        return history_.check(!is_guaranteed || is_explained,
                              "jobs: a confirmed job was not found");
      }
      const auto& record = std::get<JobRecord>(result);
      history_.check(record.state != JobState::kRunning || !must_have_ended,
                     "progress: a job never ended");
      has_running_job_ |= record.state == JobState::kRunning;
      if (record.state == JobState::kReturned && query == JobQuery::kResult) {
        check_payload(history_, record.value.bytes, record.value.dependencies);
      }
      if (!is_guaranteed) return;
      history_.check(!had_returned || record.state == JobState::kReturned ||
                         record.state == JobState::kRunning || faults_.is_affected(caller),
                     "jobs: a result was withdrawn");
      // A keeper that is cut off discloses a result that its partner lacks.
      job.has_returned |= record.state == JobState::kReturned && !faults_.is_affected(caller) &&
                          faults_.get_profile() != FaultProfile::kPermanentPartition &&
                          faults_.get_profile() != FaultProfile::kShortPartition;
      if (query == JobQuery::kResult) check_record(job, record);
    });
  }

  void check_record(Job& job, const JobRecord& record) {
    const TaskScript& script = job.script;
    if (record.state == JobState::kReturned) {
      history_.check(record.value.bytes == job.thunk, "jobs: a result is wrong");
      history_.check(
          script.has_effect == 0 || script.child_node != kNoNode || count_effects(job) > 0,
          "jobs: a job returned without its effect");
    } else if (record.state == JobState::kCancelled) {
      history_.check(cancelled_names_.contains(job.name), "jobs: a job was cancelled by nobody");
    } else if (record.state != JobState::kRunning) {
      ++world_.node_down_count;
      history_.check(script.has_effect != 0, "jobs: a job without effects failed");
    }
  }

  std::deque<Job> jobs_;
  bool has_running_job_ = false;
  std::set<std::string> confirmed_names_;
  std::set<std::string> cancelled_names_;
};

}  // namespace

std::unique_ptr<Workload> make_job_workload(Simulation& simulation, const FaultInjector& faults) {
  return std::make_unique<JobWorkload>(simulation, faults);
}

}  // namespace alate
