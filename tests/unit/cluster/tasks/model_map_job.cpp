#include "unit/cluster/tasks/model_map_job.h"

#include "base/mix_bits.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

bool is_sum(uint64_t map_index) { return map_index % 2 == 1; }

uint64_t add_result(uint64_t digest, uint64_t map_index, uint64_t result) {
  return is_sum(map_index) ? digest + result : mix_bits(digest + result);
}

}  // namespace

Bytes ModelMapJob::format_log(uint64_t map_count) {
  Bytes log;
  for (uint64_t index = 0; index < map_count; ++index) log += "map " + std::to_string(index) + '\n';
  return log;
}

JobRun* ModelMapJob::find_run() const {
  JobRun* found = nullptr;
  node_.jobs.get_runner().visit_runs([&](JobRun& run) {
    if (run.is_executing() && run.get_job_task() == job_task_) found = &run;
  });
  return found;
}

void ModelMapJob::start_process() {
  JobRun* run = find_run();
  if (run == nullptr || node_.fails_jobs) return on_done_(Outcome::kFailed);
  run->get_log().set_source([text = unread_log_] { return std::exchange(*text, {}); });
  if (!run->get_checkpoint_file()) return start_next_map();

  const JobCheckpoint checkpoint =
      JobCheckpoint::decode({Bytes(ByteReader(*run->get_checkpoint_file()).read_bytes())});
  state_ = ByteReader(checkpoint.process.bytes).read_fixed<State>();
  run->restore_checkpoint(checkpoint);
  node_.fails_resumed_jobs ? on_done_(Outcome::kFailed) : submit_map();
}

void ModelMapJob::start_next_map() {
  if (state_.map_index < script_.map_count) {
    *unread_log_ += "map " + std::to_string(state_.map_index) + '\n';
    return submit_map();
  }
  const bool is_right = state_.digest == compute_expected_digest();
  on_done_(is_right ? Outcome::kRightResult : Outcome::kWrongResult);
}

void ModelMapJob::submit_map() {
  JobRun* run = find_run();
  const TaskGroupPtr group = run != nullptr ? create_group_() : nullptr;
  if (!group) return on_done_(Outcome::kFailed);
  group->procedure =
      TaskScript{.time_before_effect = script_.map_task_time, .has_varied_time = 1}.encode();
  group->is_sum = is_sum(state_.map_index);
  group->ends_with_caller = true;
  group->shared_counts = run->get_progress();
  for (size_t index = 0; index < script_.nested_count; ++index) {
    Bytes argument = encode_fields(compute_term(state_, index));
    argument.resize(script_.map_result_size);
    group->add_task({std::move(argument)}, "");
  }
  group->on_done = [self = shared_from_this(), weak_group = std::weak_ptr(group)] {
    self->node_.node.endpoint.start_timer(
        {}, [self, ended_group = weak_group.lock()] { self->handle_map_end(*ended_group); });
  };
  node_.latest_job_map = group;
  node_.job_host.process_states[job_task_] = encode_fields(state_);
  if (JobCheckpointer* checkpointer = run->find_checkpointer()) checkpointer->attach_map(group);
  node_.dispatcher.submit_group(group);
}

void ModelMapJob::handle_map_end(const TaskGroup& group) {
  node_.job_host.process_states.erase(job_task_);
  if (group.failed_index) return on_done_(Outcome::kFailed);
  for (const Task& task : group.tasks) {
    if (task.result.bytes.empty()) continue;
    const auto result = ByteReader(task.result.bytes).read_fixed<uint64_t>();
    state_.digest = add_result(state_.digest, state_.map_index, result);
  }
  ++state_.map_index;
  start_next_map();
}

uint64_t ModelMapJob::compute_term(State state, size_t task_index) {
  return mix_bits(state.digest + task_index + 1);
}

uint64_t ModelMapJob::compute_expected_digest() const {
  State state;
  for (; state.map_index < script_.map_count; ++state.map_index) {
    const State initial_state = state;
    for (size_t index = 0; index < script_.nested_count; ++index)
      state.digest = add_result(state.digest, state.map_index, compute_term(initial_state, index));
  }
  return state.digest;
}

}  // namespace alate
