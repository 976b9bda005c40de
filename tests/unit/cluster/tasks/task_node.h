#pragma once

#include <map>
#include <memory>

#include "cluster/jobs/job_protocol.h"
#include "cluster/scopes/scope_service.h"
#include "cluster/services/service_protocol.h"
#include "cluster/storage/storage_service.h"
#include "cluster/tasks/task_executor.h"
#include "cluster/transfer/transfer.h"
#include "unit/cluster/fake_blob_store.h"
#include "unit/cluster/services/fake_service_host.h"
#include "unit/cluster/simulated_disk.h"
#include "unit/cluster/tasks/fake_job_host.h"
#include "unit/cluster/tasks/fake_storage_host.h"

namespace alate {

/// What a simulated task does, in this order. It then returns its argument. A task of a sum that
/// has caused an effect and has no `child_node` returns twice that.
struct TaskScript {
  Duration time_before_effect{};
  /// Runs this script, one level less deep, as a nested task instead of causing the effect itself.
  uint32_t nesting_depth = 0;
  uint32_t has_effect = 0;
  Duration time_after_effect{};
  /// If set, a process that the task starts on this node, and does not wait for, causes the effect.
  NodeId child_node = kNoNode;
  /// A job has no argument. If this is not zero, its procedure serves as one.
  uint32_t job_number = 0;
  /// Returns the value of its dataset instead, or raises if that cannot be read.
  uint32_t returns_dataset = 0;
  /// How many nested tasks it starts, if `nesting_depth` is not zero.
  uint64_t nested_count = 1;
  /// For a job: it first runs this many maps, with `nested_count` tasks each. See ModelMapJob.
  uint64_t map_count = 0;
  Duration map_task_time{};
  uint64_t map_result_size = sizeof(uint64_t);
  /// `time_before_effect` is only the maximum, and the argument of each task selects its time.
  uint64_t has_varied_time = 0;

  Payload encode() const;
};

/// A simulated term is a 64-bit integer, followed by padding.
Bytes add_terms(const std::vector<Bytes>& terms);
Bytes add_results(const TaskGroup& group);

/// The production task, dataset and job services of one node, with scripts in place of processes.
class TaskNode final : private TaskHost {
 public:
  /// `effect_counts` counts the effects of all nodes by the argument of their task.
  TaskNode(SimulatedNode& simulated, SimulatedStorage& simulated_storage, FakeBlobStore& store,
           std::map<Bytes, int>& effect_counts);

  NodeId get_id() const { return node.get_id(); }
  /// Returns whether the drain is complete.
  bool continue_drain();

  SimulatedNode& node;
  FakeBlobStore& blobs;
  Transfer transfer{node.endpoint, node.membership, blobs};
  PayloadRequests payload_requests{node.endpoint, node.requests, transfer};
  SimulatedCatalog catalog;
  SimulatedDisk disk;
  StorageQuota quota;
  FakeStorageHost storage_host{node.endpoint, blobs};
  StorageService storage{node.endpoint, node.membership, node.requests, payload_requests, catalog,
                         disk,          quota,           storage_host};
  DatasetLocator& locator = storage.get_locator();
  DatasetStore& datasets = storage.get_datasets();
  ClusterServices services{node.endpoint, node.membership,     node.requests,
                           transfer,      payload_requests,    storage.get_server_view(),
                           catalog,       storage.get_files(), quota,
                           locator};
  TaskRelay relay{services, *this};
  ScopeService scopes{node.endpoint, node.membership,
                      std::bind_front(&TaskNode::kill_member, this)};
  TaskDispatcher dispatcher{services, relay, scopes.get_home(), *this};
  TaskExecutor executor{services, relay, dispatcher, datasets, *this};
  /// The live processes on this node, and the spawns that it has yet to deliver.
  std::map<AttemptId, size_t> process_counts;
  std::map<AttemptId, size_t> pending_spawn_counts;
  FakeJobHost job_host{node.endpoint, process_counts};
  JobProtocol jobs{services, storage, dispatcher, job_host};
  FakeServiceHost service_host{node.endpoint};
  ServiceProtocol service_protocol{node.endpoint, node.membership, node.requests,
                                   storage,       quota,           service_host};
  std::string nested_dataset_name;  ///< The dataset of the nested tasks that start here.
  /// Shared by all accounts.
  std::shared_ptr<AttainedService> service =
      std::make_shared<AttainedService>(std::make_shared<AttainedService::UserTotal>());
  size_t killed_member_count = 0;  ///< Of the processes that a scope has killed.
  size_t started_count = 0;
  size_t running_count = 0;
  size_t max_running_count = 0;
  /// The memory pressure that each running task adds.
  double pressure_per_task = 0;
  bool is_fully_loaded = false;
  bool has_computing_backlog = false;
  size_t core_count = 64;
  /// These make the attempts of one task differ.
  bool omits_effects = false;
  Duration max_extra_time{};
  /// How long a new process waits for a worker.
  Duration start_delay{};
  Duration merge_time = std::chrono::microseconds(200);
  std::weak_ptr<const TaskGroup> latest_job_map;
  /// A job that is resumed on this node raises at once.
  bool fails_resumed_jobs = false;
  bool fails_jobs = false;  ///< So does any job that runs maps.
  Duration wall_clock_offset = std::chrono::hours(1);

 private:
  struct Process;
  class ProcessHandle;
  class FakeAccount;

  std::unique_ptr<BatchAccount> open_account(const AttemptBatch& batch, size_t byte_count) override;
  bool start_attempt(StartedAttempt attempt) override;
  std::optional<Bytes> add_sums(const std::vector<Bytes>& parts) override {
    return add_terms(parts);
  }
  void post_callback(std::function<void()> callback) override {
    node.endpoint.start_timer({}, std::move(callback));
  }
  void post_after_output(NodeId /*caller*/, std::function<void()> callback) override {
    post_callback(std::move(callback));
  }
  Instant read_clock() override { return node.endpoint.get_now(); }
  Duration read_wall_clock() override {
    return read_clock().time_since_epoch() + wall_clock_offset;
  }
  void kill_untracked_attempt(const AttemptId& /*id*/) override {}
  std::vector<size_t> count_activities(const std::vector<AttemptId>& ids) override;
  uint8_t get_load() override { return is_fully_loaded ? kFullLoad : 0; }
  Duration find_backlog_service() override {
    return is_fully_loaded ? Duration() : Duration::max();
  }
  size_t get_core_count() const override { return core_count; }
  void merge_sums(SumParts parts, SumCallback on_done) override;
  void kill_member(const ScopeHolder::Member& member);
  void run_process(const std::shared_ptr<Process>& process);
  void read_dataset(const std::shared_ptr<Process>& process);
  void spawn_child(const std::shared_ptr<Process>& process);
  void handle_spawn(ReplyAddress address, ByteView request);
  void join_attempt(const std::shared_ptr<Process>& process, NodeId destination = kNoNode);
  void cause_effect(const std::shared_ptr<Process>& process);
  void run_nested_task(const std::shared_ptr<Process>& process);
  void run_maps(const std::shared_ptr<Process>& process);
  /// Returns a group whose tasks are nested in `process`.
  TaskGroupPtr create_nested_group(const std::shared_ptr<Process>& process);
  void finish_process(const std::shared_ptr<Process>& process, ResultKind kind);

  std::map<Bytes, int>& effect_counts_;
  std::map<const Process*, StartedAttempt> attempts_;  ///< Of the first processes.
};

}  // namespace alate
