#pragma once

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/directory/process_groups.h"
#include "cluster/tasks/job_client.h"
#include "cluster/tasks/job_keeper.h"
#include "cluster/tasks/task_executor.h"
#include "cluster/transfer/transfer.h"
#include "unit/cluster/fake_blob_store.h"
#include "unit/cluster/simulated_network.h"

namespace alate {

/// What a simulated task does, in this order. It then returns its argument.
struct TaskScript {
  Duration time_before_effect{};
  /// Runs this script, one level less deep, as a nested task instead of causing the effect itself.
  uint32_t nesting_depth = 0;
  uint32_t has_effect = 0;
  Duration time_after_effect{};

  Payload encode() const;
};

/// The production task, dataset and job services of one node, with scripts in place of processes.
class TaskNode final : private TaskHost {
 public:
  /// `effect_counts` counts the effects of all nodes by the argument of their task.
  TaskNode(SimulatedNode& simulated, std::map<Bytes, int>& effect_counts);

  NodeId get_id() const { return node.get_id(); }
  /// Returns whether the drain is complete.
  bool continue_drain();

  SimulatedNode& node;
  FakeBlobStore blobs;
  Transfer transfer{node.endpoint, node.membership, blobs};
  PayloadRequests payload_requests{node.endpoint, node.requests, transfer};
  Directory directory{node.endpoint, node.membership, node.requests};
  DatasetLocator locator{node.endpoint, directory};
  ClusterServices services{node.endpoint,    node.membership, node.requests, transfer,
                           payload_requests, directory,       locator};
  DatasetStore datasets{services};
  ProcessGroups groups{node.endpoint, directory};
  TaskDispatcher dispatcher{services};
  TaskExecutor executor{services, dispatcher, datasets, *this};
  JobKeeper job_keeper{services, dispatcher};
  JobClient job_client{services};
  size_t started_count = 0;

 private:
  struct Process;
  class ProcessHandle;

  std::unique_ptr<AttemptProcesses> start_attempt(AttemptRequest request,
                                                  bool is_permitted) override;
  void kill_untracked_attempt(const AttemptId& /*id*/) override {}
  uint8_t get_load() override { return 0; }
  void cause_effect(const std::shared_ptr<Process>& process);
  void run_nested_task(const std::shared_ptr<Process>& process);
  void finish_process(const std::shared_ptr<Process>& process, ResultKind kind);

  std::map<Bytes, int>& effect_counts_;
};

class TaskCluster {
 public:
  /// Starts the servers on `machine_count` machines (0: one each) and one client.
  explicit TaskCluster(size_t server_count, size_t machine_count = 0, uint64_t seed = 1);

  TaskNode& add_server();
  TaskNode& add_client();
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
  /// Returns the value, or the message of the failure.
  std::string fetch_dataset(TaskNode& caller, const std::string& name);
  std::vector<TaskNode*> list_holders(const std::string& name);

  SimulatedNetwork network;
  std::map<Bytes, int> effect_counts;
  std::vector<TaskNode*> servers;
  TaskNode* client = nullptr;

 private:
  TaskNode& attach_services(SimulatedNode& node);

  std::map<NodeId, std::unique_ptr<TaskNode>> nodes_;
  size_t task_count_ = 0;
};

}  // namespace alate
