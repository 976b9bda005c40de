#include "unit/cluster/tasks/task_node.h"

#include "cluster/wire_format.h"
#include "unit/cluster/tasks/model_map_job.h"

namespace alate {

Payload TaskScript::encode() const {
  Payload payload;
  ByteWriter(payload.bytes).write_fixed(*this);
  return payload;
}

Bytes add_terms(const std::vector<Bytes>& terms) {
  uint64_t sum = 0;
  for (const Bytes& term : terms) sum += ByteReader(term).read_fixed<uint64_t>();
  return encode_fields(sum) + terms.at(0).substr(sizeof(sum));
}

Bytes add_results(const TaskGroup& group) {
  std::vector<Bytes> parts;
  for (const Task& task : group.tasks) {
    if (!task.result.bytes.empty()) parts.push_back(task.result.bytes);
  }
  return add_terms(parts);
}

struct TaskNode::Process {
  AttemptId id;
  TaskScript script;
  Payload argument;
  bool is_permitted = false;
  bool is_killed = false;
  bool awaits_permission = false;
  bool is_child = false;
  std::optional<TaskScope> scope;  // Of a first process.
  bool is_map_task = false;
};

class TaskNode::ProcessHandle final : public AttemptProcesses {
 public:
  ProcessHandle(TaskNode& node, std::shared_ptr<Process> process)
      : node_(node), process_(std::move(process)) {}

  void permit_effects() override {
    if (!std::exchange(process_->is_permitted, true) && process_->scope)
      node_.scopes.get_holder().add_member(ScopePath{*process_->scope}, process_,
                                           process_->is_map_task);
    if (std::exchange(process_->awaits_permission, false)) node_.cause_effect(process_);
  }
  void kill_processes() override {
    process_->is_killed = true;
    if (std::exchange(process_->awaits_permission, false))
      node_.finish_process(process_, ResultKind::kKilled);
  }

 private:
  TaskNode& node_;
  std::shared_ptr<Process> process_;
};

/// A context's account is its number of '@' characters, and its depth the number of others.
class TaskNode::FakeAccount final : public BatchAccount {
 public:
  FakeAccount(TaskNode& node, ByteView context) : node_(node) {
    level_.account = std::ranges::count(context, '@');
    level_.depth = context.size() - level_.account;
  }

  TaskLevel get_level() const override { return level_; }
  double get_memory_pressure() const override {
    return node_.running_count * node_.pressure_per_task;
  }
  bool has_computing_backlog() const override { return node_.has_computing_backlog; }
  bool is_job() const override { return false; }
  const std::shared_ptr<AttainedService>& get_service() const override { return node_.service; }
  void release_queue_memory() override {}

 private:
  TaskNode& node_;
  TaskLevel level_;
};

TaskNode::TaskNode(SimulatedNode& simulated, SimulatedStorage& simulated_storage,
                   FakeBlobStore& store, std::map<Bytes, int>& effect_counts)
    : node(simulated),
      blobs(store),
      catalog(simulated_storage.quorum, simulated),
      disk(simulated_storage, simulated),
      effect_counts_(effect_counts) {
  if (node.membership.get_self().is_permanent_server()) storage.start_serving();
  node.requests.register_method("spawn_child", std::bind_front(&TaskNode::handle_spawn, this));
}

bool TaskNode::continue_drain() {
  std::vector<std::string> remaining;
  node.endpoint.for_each_service([&](Service& service) { service.continue_drain(remaining); });
  return remaining.empty();
}

std::unique_ptr<BatchAccount> TaskNode::open_account(const AttemptBatch& batch,
                                                     size_t /*byte_count*/) {
  return std::make_unique<FakeAccount>(*this, batch.context);
}

bool TaskNode::start_attempt(StartedAttempt attempt) {
  const auto process = std::make_shared<Process>(Process{attempt.get_id()});
  const AttemptBatch& batch = attempt.get_batch();
  process->scope = batch.is_coalesced
                       ? TaskScope{process->id.task}
                       : TaskScope{batch.group, static_cast<uint32_t>(attempt.get_task_index())};
  process->is_map_task = batch.ends_with_caller;
  if (!attempt.attach_processes(std::make_shared<ProcessHandle>(*this, process))) return false;
  const Payload& procedure = attempt.get_procedure();
  const auto script = process->script = ByteReader(procedure.bytes).read_fixed<TaskScript>();
  process->argument = script.job_number != 0 ? procedure : attempt.argument;
  attempt.argument = {};
  attempt.dataset_value.reset();
  attempts_.emplace(process.get(), std::move(attempt));
  ++started_count;
  ++process_counts[process->id];
  max_running_count = std::max(max_running_count, ++running_count);
  node.endpoint.start_timer(start_delay,
                            [=, this] { attempts_.at(process.get()).report_running(); });
  if (omits_effects) process->script.has_effect = 0;
  const Duration extra_time(node.endpoint.generate_random() % (max_extra_time.count() + 1));
  Duration run_time = script.time_before_effect;
  if (script.has_varied_time != 0)
    run_time = Duration(ByteReader(process->argument.bytes).read_fixed<uint64_t>() %
                        (run_time.count() + 1));
  node.endpoint.start_timer(start_delay + run_time + extra_time,
                            [=, this] { run_process(process); });
  return true;
}

std::vector<size_t> TaskNode::count_activities(const std::vector<AttemptId>& ids) {
  std::vector<size_t> counts;
  counts.reserve(ids.size());
  for (const AttemptId& id : ids) counts.push_back(process_counts[id] + pending_spawn_counts[id]);
  return counts;
}

void TaskNode::merge_sums(SumParts parts, SumCallback on_done) {
  node.endpoint.start_timer(merge_time, [parts = std::move(parts), on_done = std::move(on_done)] {
    on_done(add_terms(*parts));
  });
}

void TaskNode::kill_member(const ScopeHolder::Member& member) {
  ++killed_member_count;
  static_cast<Process*>(member.get())->is_killed = true;
}

void TaskNode::run_process(const std::shared_ptr<Process>& process) {
  const TaskScript& script = process->script;
  if (process->is_killed) return finish_process(process, ResultKind::kKilled);
  if (script.map_count > 0) return run_maps(process);
  if (script.nesting_depth > 0) return run_nested_task(process);
  if (script.returns_dataset != 0) return read_dataset(process);
  if (script.child_node != kNoNode && script.child_node != get_id()) return spawn_child(process);
  cause_effect(process);
}

static ResultKind classify_failure(const std::optional<Failure>& failure) {
  return failure && failure->kind == FailureKind::kHoldersLost ? ResultKind::kDatasetUnreachable
                                                               : ResultKind::kRaised;
}

void TaskNode::read_dataset(const std::shared_ptr<Process>& process) {
  const auto return_value = [=, this](const DatasetStore::FetchResult& result) {
    const auto* value = std::get_if<Payload>(&result);
    if (value != nullptr) process->argument = *value;
    finish_process(process, value != nullptr ? ResultKind::kReturned
                                             : classify_failure(std::get<Failure>(result)));
  };
  executor.fetch_dataset(process->id, *attempts_.at(process.get()).get_dataset(), return_value);
}

void TaskNode::spawn_child(const std::shared_ptr<Process>& process) {
  const AttemptId id = process->id;
  join_attempt(process, process->script.child_node);
  ++pending_spawn_counts[id];
  node.requests.send_request(
      process->script.child_node, "spawn_child",
      encode_fields(id.task, id.number, process->script, process->is_permitted) +
          process->argument.bytes,
      [this, id](auto) { --pending_spawn_counts[id]; });
  finish_process(process, ResultKind::kReturned);
}

void TaskNode::handle_spawn(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const auto child = std::make_shared<Process>(
      Process{.id = {reader.read_fixed<GlobalId>(), reader.read_fixed<uint32_t>()},
              .script = reader.read_fixed<TaskScript>(),
              .is_permitted = reader.read_byte() != 0,
              .is_child = true});
  child->argument.bytes = reader.get_remaining();
  ++process_counts[child->id];
  join_attempt(child);
  node.endpoint.start_timer(child->script.time_before_effect, [=, this] { run_process(child); });
  node.requests.send_reply(address, {});
}

void TaskNode::join_attempt(const std::shared_ptr<Process>& process, NodeId destination) {
  if (process->is_permitted) return;
  executor.join_attempt(process->id, std::make_unique<ProcessHandle>(*this, process), destination);
}

void TaskNode::cause_effect(const std::shared_ptr<Process>& process) {
  if (process->script.has_effect != 0 && !process->is_permitted) {
    process->awaits_permission = true;
    return executor.request_claim(process->id);
  }
  if (process->script.has_effect != 0) {
    Bytes& argument = process->argument.bytes;
    ++effect_counts_[argument];
    if (process->script.child_node == kNoNode && attempts_.at(process.get()).get_batch().is_sum)
      argument = add_terms({argument, argument});
  }
  finish_process(process, ResultKind::kReturned);
}

TaskGroupPtr TaskNode::create_nested_group(const std::shared_ptr<Process>& process) {
  const AttemptId id = process->id;
  auto group = std::make_shared<TaskGroup>();
  group->context = attempts_.at(process.get()).get_batch().context + '+';
  group->parent = id;
  if (!process->is_permitted) {
    executor.track_attempt(id, std::make_unique<ProcessHandle>(*this, process));
    group->request_parent_claim = [=, this] { executor.request_claim(id); };
  }
  return group;
}

void TaskNode::run_maps(const std::shared_ptr<Process>& process) {
  const auto continue_script = [=, this](ModelMapJob::Outcome outcome) {
    if (outcome == ModelMapJob::Outcome::kFailed)
      return finish_process(process, ResultKind::kRaised);
    if (outcome == ModelMapJob::Outcome::kWrongResult) process->argument = {"a wrong result"};
    process->script.map_count = 0;
    run_process(process);
  };
  const auto create_group = [=, this] {
    return process->is_killed ? nullptr : create_nested_group(process);
  };
  std::make_shared<ModelMapJob>(*this, process->id.task, process->script, create_group,
                                continue_script)
      ->start_process();
}

void TaskNode::run_nested_task(const std::shared_ptr<Process>& process) {
  TaskScript script = process->script;
  --script.nesting_depth;
  script.job_number = 0;
  const TaskGroupPtr group = create_nested_group(process);
  group->procedure = script.encode();
  for (size_t count = 0; count < script.nested_count; ++count) {
    group->add_task(process->argument, nested_dataset_name);
  }
  group->on_done = [this, process, &nested = *group] {
    finish_process(process,
                   nested.failed_index ? classify_failure(nested.failure) : ResultKind::kReturned);
  };
  dispatcher.submit_group(group);
}

void TaskNode::finish_process(const std::shared_ptr<Process>& process, ResultKind kind) {
  if (process->is_child) {
    --process_counts[process->id];
    return;
  }
  node.endpoint.start_timer(process->script.time_after_effect, [=, this] {
    --running_count;
    if (--process_counts[process->id] == 0) process_counts.erase(process->id);
    attempts_.extract(process.get())
        .mapped()
        .report_result({process->is_killed ? ResultKind::kKilled : kind, process->argument}, false);
  });
}

}  // namespace alate
