#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "unit/cluster/tasks/task_node.h"

namespace alate {

class TaskCluster {
 public:
  /// Starts the servers on `machine_count` machines (0: one each) and one client.
  explicit TaskCluster(size_t server_count, size_t machine_count = 0, uint64_t seed = 1,
                       const Timing& timing = kDefaultTiming);

  TaskNode& add_server();
  TaskNode& add_server(const Member& member);
  TaskNode& add_client();
  TaskNode& attach_services(SimulatedNode& node);
  TaskNode& get_node(NodeId id) { return *nodes_.at(id); }

  /// Submits `task_count` tasks from the client. Their arguments are distinct over all calls.
  TaskGroupPtr submit_tasks(const TaskScript& script, size_t task_count,
                            const std::string& dataset_name = "",
                            TaskGroupPtr group = std::make_shared<TaskGroup>());
  [[nodiscard]] bool wait_for_group(const TaskGroupPtr& group,
                                    Duration timeout = std::chrono::seconds(60));

  /// Calls `start` with a callback, and runs the network until that has been called.
  template <typename Result, typename Start>
  Result wait_for_result(const Start& start) {
    const auto result = std::make_shared<std::optional<Result>>();
    start([result](const Result& value) { result->emplace(value); });
    network.run_until([&] { return result->has_value(); });
    return result->value();
  }
  std::optional<Failure> put_dataset(TaskNode& caller, const std::string& name, const Bytes& value,
                                     const std::vector<NodeId>& holders = {});
  std::optional<Failure> drop_dataset(const std::string& name, const std::string& user);
  /// Returns the value, or the message of the failure.
  std::string fetch_dataset(TaskNode& caller, const std::string& name);
  std::vector<TaskNode*> list_holders(const std::string& name);
  /// The first server that has an attempt. There must be one.
  TaskNode& find_busy_server();

  SimulatedNetwork network;
  SimulatedStorage storage{network};
  std::map<Bytes, int> effect_counts;
  std::vector<TaskNode*> servers;
  TaskNode* client = nullptr;

 private:
  std::deque<FakeBlobStore> blob_stores_;
  std::map<NodeId, std::unique_ptr<TaskNode>> nodes_;
  size_t task_count_ = 0;
};

void expect_success(TaskCluster& cluster, const TaskGroupPtr& group,
                    Duration timeout = std::chrono::seconds(60));

}  // namespace alate
