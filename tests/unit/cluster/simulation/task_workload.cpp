#include <deque>
#include "cluster/wire_format.h"
#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class TaskWorkload final : public Workload {
 public:
  using Workload::Workload;

  Duration start_operation() override {
    run_on_random_node([this](ModelNode& node) {
      // A burst has more accounts than a FlowLimiter admits.
      for (int count = ++operation_count_ % 8 == 0 ? 6 : 1; count > 0; --count) submit_group(node);
    });
    return 600ms;
  }

  void check_final_state() override {
    for (const Submission& submission : submissions_) {
      for (const Bytes& argument : submission.arguments) {
        check_effects(submission, world_.effect_counts[argument]);
      }
    }
  }

 private:
  enum class Outcome : uint8_t { kUnknown, kReturned, kNotApplied };
  struct Submission {
    NodeId caller;
    Instant start_time;
    TaskScript script;
    bool is_idempotent;
    std::vector<Bytes> arguments;
    bool is_cancelled = false;
    Outcome outcome = Outcome::kUnknown;
  };

  void submit_group(ModelNode& node) {
    Submission& submission = submissions_.emplace_back(
        Submission{node.get_node().get_id(), network_.get_now(), simulation_.draw_script(500ms),
                   network_.draw_boolean(0.1)});
    const auto group = std::make_shared<TaskGroup>();
    group->context = Bytes(submissions_.size() % 8, '@');
    group->procedure = world_.draw_payload(node.get_memory(), submission.script.encode().bytes);
    group->is_idempotent = submission.is_idempotent;
    group->is_sum = network_.draw_boolean(0.4);
    if (network_.draw_boolean(0.1))
      group->pinned_node = simulation_.draw_node().get_node().get_id();
    for (size_t count = network_.draw_boolean(0.5) && !group->is_sum
                            ? 1
                            : 2 + network_.draw_integer(group->is_sum ? 12 : 5);
         count > 0; --count) {
      const Bytes argument = encode_fields(mix_bits(++world_.task_count));
      group->add_task(
          group->is_sum ? Payload{argument} : world_.draw_payload(node.get_memory(), argument), "");
      submission.arguments.push_back(group->tasks.back().argument.bytes);
    }
    const auto finish = world_.begin_operation(node, "progress: a task never ended");
    group->on_done = [this, finish, &submission, &result = *group] {
      finish();
      check_result(submission, result);
    };
    TaskDispatcher& dispatcher = node.get_tasks().dispatcher;
    dispatcher.submit_group(group);
    if (!network_.draw_boolean(0.1)) return;
    node.get_node().endpoint.start_timer(network_.draw_duration({}, 500ms), [&, group] {
      submission.is_cancelled = true;
      dispatcher.cancel_group(group);
    });
  }

  void check_result(Submission& submission, const TaskGroup& group) {
    if (group.failed_index) return check_failure(submission, group);
    submission.outcome = Outcome::kReturned;
    if (group.is_sum) return check_sum(submission, group);
    for (size_t index = 0; index < group.tasks.size(); ++index) {
      const Payload& result = group.tasks[index].result;
      history_.check(result.bytes == submission.arguments[index], "tasks: a result is wrong");
      check_payload(history_, result.bytes, result.dependencies);
    }
  }

  void check_sum(const Submission& submission, const TaskGroup& group) {
    const TaskScript& script = submission.script;
    const Bytes sum = add_terms(submission.arguments);
    const bool doubles_terms =
        script.has_effect != 0 && script.nesting_depth == 0 && script.child_node == kNoNode;
    history_.check(add_results(group) == (doubles_terms ? add_terms({sum, sum}) : sum),
                   "tasks: a sum is wrong");
  }

  void check_failure(Submission& submission, const TaskGroup& group) {
    if (submission.is_cancelled) return;
    ++world_.node_down_count;
    if (group.failure && group.failure->kind == FailureKind::kNodeDownNotApplied) {
      submission.outcome = Outcome::kNotApplied;
    }
    // A server can always run its own tasks.
    const bool is_client = world_.nodes.at(submission.caller)->get_member().is_client;
    history_.check(
        submission.script.has_effect != 0 || group.pinned_node != kNoNode ||
            (is_client && faults_.may_lack_majority(submission.caller, submission.start_time) &&
             world_.outages.is_denied_all_servers(submission.caller, submission.start_time)),
        "tasks: a task without effects failed");
  }

  void check_effects(const Submission& submission, int effect_count) {
    const bool has_failures = faults_.get_profile() != FaultProfile::kBrokenConnections;
    history_.check(effect_count <= 1 || (submission.is_idempotent && has_failures),
                   "tasks: an effect was repeated");
    history_.check(effect_count == 0 || submission.outcome != Outcome::kNotApplied,
                   "tasks: a task with an effect raised not-applied");
    const TaskScript& script = submission.script;
    if (submission.outcome != Outcome::kReturned || script.has_effect == 0) return;
    history_.check(effect_count > 0 || (script.child_node != kNoNode && has_failures),
                   "tasks: a task returned without its effect");
  }

  std::deque<Submission> submissions_;
  size_t operation_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_task_workload(Simulation& simulation, const FaultInjector& faults) {
  return std::make_unique<TaskWorkload>(simulation, faults);
}

}  // namespace alate
