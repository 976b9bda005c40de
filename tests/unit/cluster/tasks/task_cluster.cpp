#include "unit/cluster/tasks/task_cluster.h"

namespace alate {

TaskCluster::TaskCluster(size_t server_count, size_t machine_count, uint64_t seed,
                         const Timing& timing)
    : network(seed, timing) {
  for (SimulatedNode* server : network.add_servers(server_count, machine_count)) {
    servers.push_back(&attach_services(*server));
  }
  client = &add_client();
}

TaskNode& TaskCluster::attach_services(SimulatedNode& node) {
  return *(nodes_[node.get_id()] = std::make_unique<TaskNode>(
               node, storage, blob_stores_.emplace_back(), effect_counts));
}

TaskNode& TaskCluster::add_server() {
  return *servers.emplace_back(&attach_services(*network.add_servers(1)[0]));
}

TaskNode& TaskCluster::add_server(const Member& member) {
  return *servers.emplace_back(&attach_services(network.add_node(member)));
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
  return wait_for_result<std::optional<Failure>>([&](const auto& on_done) {
    caller.datasets.put_dataset(name, compute_content_hash(value), {value}, "owner", holders,
                                on_done);
  });
}

std::optional<Failure> TaskCluster::drop_dataset(const std::string& name, const std::string& user) {
  return wait_for_result<std::optional<Failure>>(
      [&](const auto& on_done) { client->datasets.drop_dataset(name, user, on_done); });
}

std::string TaskCluster::fetch_dataset(TaskNode& caller, const std::string& name) {
  const auto result = wait_for_result<DatasetStore::FetchResult>(
      [&](const auto& on_done) { caller.datasets.fetch_dataset(name, on_done); });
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

TaskNode& TaskCluster::find_busy_server() {
  return *servers.at(std::ranges::find_if(servers,
                                          [](const TaskNode* server) {
                                            return server->executor.get_attempt_count() > 0;
                                          }) -
                     servers.begin());
}

void expect_success(TaskCluster& cluster, const TaskGroupPtr& group, Duration timeout) {
  ASSERT_TRUE(cluster.wait_for_group(group, timeout));
  EXPECT_FALSE(group->failed_index) << group->failure.value_or(Failure()).message;
}

}  // namespace alate
