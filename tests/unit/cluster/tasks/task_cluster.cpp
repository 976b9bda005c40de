#include "unit/cluster/tasks/task_cluster.h"

namespace alate {

Payload TaskScript::encode() const {
  Payload payload;
  ByteWriter(payload.bytes).write_fixed(*this);
  return payload;
}

struct TaskNode::Process {
  AttemptRequest request;
  TaskScript script;
  bool is_permitted = false;
  bool is_killed = false;
  bool awaits_permission = false;
};

class TaskNode::ProcessHandle final : public AttemptProcesses {
 public:
  ProcessHandle(TaskNode& node, std::shared_ptr<Process> process)
      : node_(node), process_(std::move(process)) {}

  void permit_effects() override {
    process_->is_permitted = true;
    if (std::exchange(process_->awaits_permission, false)) node_.cause_effect(process_);
  }
  void kill_processes() override { process_->is_killed = true; }

 private:
  TaskNode& node_;
  std::shared_ptr<Process> process_;
};

TaskNode::TaskNode(SimulatedNode& simulated, std::map<Bytes, int>& effect_counts)
    : node(simulated), effect_counts_(effect_counts) {}

bool TaskNode::continue_drain() {
  std::vector<std::string> remaining;
  node.endpoint.for_each_service([&](Service& service) { service.continue_drain(remaining); });
  return remaining.empty();
}

std::unique_ptr<AttemptProcesses> TaskNode::start_attempt(AttemptRequest request,
                                                          bool is_permitted) {
  ++started_count;
  const auto script = ByteReader(request.batch->procedure.bytes).read_fixed<TaskScript>();
  const auto process = std::make_shared<Process>(Process{std::move(request), script, is_permitted});
  node.endpoint.start_timer(script.time_before_effect, [=, this] {
    if (process->is_killed) return;
    script.nesting_depth > 0 ? run_nested_task(process) : cause_effect(process);
  });
  return std::make_unique<ProcessHandle>(*this, process);
}

void TaskNode::cause_effect(const std::shared_ptr<Process>& process) {
  if (process->script.has_effect != 0 && !process->is_permitted) {
    process->awaits_permission = true;
    return executor.request_claim(process->request.id);
  }
  if (process->script.has_effect != 0) ++effect_counts_[process->request.argument.bytes];
  finish_process(process, ResultKind::kReturned);
}

void TaskNode::run_nested_task(const std::shared_ptr<Process>& process) {
  TaskScript script = process->script;
  --script.nesting_depth;
  const AttemptId id = process->request.id;
  const auto group = std::make_shared<TaskGroup>();
  group->procedure = script.encode();
  group->add_task(process->request.argument, "");
  group->parent = id;
  if (!process->is_permitted) {
    executor.join_attempt(id, std::make_unique<ProcessHandle>(*this, process));
    group->request_parent_claim = [=, this] { executor.request_claim(id); };
  }
  group->on_done = [this, process, &nested = *group] {
    finish_process(process, nested.failed_index ? ResultKind::kRaised : ResultKind::kReturned);
  };
  dispatcher.submit_group(group);
}

void TaskNode::finish_process(const std::shared_ptr<Process>& process, ResultKind kind) {
  node.endpoint.start_timer(process->script.time_after_effect, [=, this] {
    executor.complete_attempt(process->request.id, process->is_killed ? ResultKind::kKilled : kind,
                              process->request.argument, false);
  });
}

TaskCluster::TaskCluster(size_t server_count, size_t machine_count, uint64_t seed) : network(seed) {
  for (SimulatedNode* server : network.add_servers(server_count, machine_count)) {
    servers.push_back(&attach_services(*server));
  }
  client = &add_client();
}

TaskNode& TaskCluster::attach_services(SimulatedNode& node) {
  return *(nodes_[node.get_id()] = std::make_unique<TaskNode>(node, effect_counts));
}

TaskNode& TaskCluster::add_server() {
  return *servers.emplace_back(&attach_services(*network.add_servers(1)[0]));
}

TaskNode& TaskCluster::add_client() {
  TaskNode& node = attach_services(network.add_client());
  EXPECT_TRUE(network.run_until_converged());
  return node;
}

TaskGroupPtr TaskCluster::submit_tasks(const TaskScript& script, size_t task_count,
                                       const std::string& dataset_name, TaskGroupPtr group) {
  group->procedure = script.encode();
  for (size_t index = 0; index < task_count; ++index) {
    group->add_task({std::to_string(task_count_++)}, dataset_name);
  }
  client->dispatcher.submit_group(group);
  return group;
}

bool TaskCluster::wait_for_group(const TaskGroupPtr& group, Duration timeout) {
  return network.run_until([&] { return group->is_done; }, timeout);
}

std::optional<Failure> TaskCluster::put_dataset(TaskNode& caller, const std::string& name,
                                                const Bytes& value,
                                                const std::vector<NodeId>& holders) {
  return wait_for_result<std::optional<Failure>>([&](auto on_done) {
    caller.datasets.put_dataset(name, compute_content_hash(value), {value}, "owner", holders,
                                on_done);
  });
}

std::string TaskCluster::fetch_dataset(TaskNode& caller, const std::string& name) {
  const auto result = wait_for_result<DatasetStore::FetchResult>(
      [&](auto on_done) { caller.datasets.fetch_dataset(name, on_done); });
  const auto* failure = std::get_if<Failure>(&result);
  return failure != nullptr ? failure->message : std::get<Payload>(result).bytes;
}

std::vector<TaskNode*> TaskCluster::list_holders(const std::string& name) {
  std::vector<TaskNode*> holders = servers;
  std::erase_if(holders, [&](TaskNode* server) {
    return !server->node.is_running() || server->datasets.find_held_value(name) == nullptr;
  });
  return holders;
}

}  // namespace alate
