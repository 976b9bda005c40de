#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/machine_cores.h"
#include "cluster/tasks/claim_batcher.h"
#include "cluster/tasks/task_executor.h"
#include "node/components/job_presence_reporter.h"
#include "node/node.h"
#include "process/scheduler.h"

namespace alate {

class StorageComponent;

/// Owns the protocol for tasks, and runs task attempts as
/// processes. The processes of one attempt are those of one Owner. Every method needs a NodeLock.
class TaskComponent final : private TaskHost {
 public:
  explicit TaskComponent(Node& node);

  TaskExecutor& get_executor() { return executor_; }
  TaskPacer& get_pacer() { return relay_.get_pacer(); }
  TaskDispatcher& get_dispatcher() { return dispatcher_; }
  const ClusterServices& get_services() const { return services_; }

  /// Is told what the processes of jobs do on this node.
  class JobListener {
   public:
    /// Called just before `group` is submitted.
    virtual void handle_job_group(const OwnerId& caller, const TaskGroupPtr& group) = 0;
    /// Called as add_remote_process() is.
    virtual void handle_remote_job_process(const OwnerId& owner) = 0;

   protected:
    ~JobListener() = default;
  };
  void set_job_listener(JobListener& listener) { job_listener_ = &listener; }

  /// Submits `group` for a process of `caller`, whose client, job and attempt the tasks inherit.
  void submit_group(const TaskGroupPtr& group, const OwnerPtr& caller);
  /// Call when a process of `owner` is spawned on this node or migrates here, if its attempt has
  /// the claim. The claim moves with the process, because the node that granted it may be gone.
  void add_permitted_process(const OwnerPtr& owner);
  JobPresenceReporter& get_job_presence() { return job_presence_; }
  /// Whether `pid` belongs to an attempt that a drain of this node may have rerun elsewhere.
  bool may_abandon_process(Value pid) const;
  /// Calls `send`, which asks the caller of the attempt of `owner` for something, now or soon.
  void send_attempt_request(const OwnerId& owner, std::function<void()> send);
  /// Call on both nodes of a remote spawn or a migration inside a task, with the process on the
  /// other node or the one that migrates. The node that sends a process gives its `destination`.
  void add_remote_process(const OwnerPtr& owner, GlobalId pid, NodeId destination = kNoNode);
  /// Call before the snapshot of the local process `pid`, and with its `destination` at the commit.
  void record_departure(Value pid, NodeId destination = kNoNode);

 private:
  std::unique_ptr<BatchAccount> open_account(const AttemptBatch& batch, size_t byte_count) override;
  void kill_untracked_attempt(const AttemptId& id) override;
  std::vector<size_t> count_activities(const std::vector<AttemptId>& ids) override;
  Duration find_backlog_service() override;
  size_t get_core_count() const override { return core_count_; }
  void merge_sums(SumParts parts, SumCallback on_done) override;
  bool start_attempt(StartedAttempt attempt) override;
  std::optional<Bytes> add_sums(const std::vector<Bytes>& parts) override;
  void post_callback(std::function<void()> callback) override { post_to_node(std::move(callback)); }
  void post_after_output(NodeId caller, std::function<void()> callback) override;
  uint8_t get_load() override;
  Instant read_clock() override { return Clock::now(); }
  Duration read_wall_clock() override {
    return std::chrono::system_clock::now().time_since_epoch();
  }

  void join_attempt(const OwnerPtr& owner, NodeId destination = kNoNode);
  /// Starts `attempt` once its share has room, or refuses it after a timeout.
  void wait_for_memory(const std::shared_ptr<StartedAttempt>& attempt, const OwnerPtr& owner);
  /// Needs no NodeLock.
  void spawn_first_process(std::shared_ptr<StartedAttempt> attempt, OwnerPtr owner);
  void handle_attempt_exit(StartedAttempt& attempt, ExitKind kind, Value value);

  Scheduler& scheduler_;
  StorageComponent& storage_;
  const size_t thread_count_;
  const size_t core_count_ = count_available_cores();
  ClusterServices services_;
  TaskRelay relay_;
  TaskDispatcher dispatcher_;
  TaskExecutor executor_;
  ClaimBatcher claims_{services_.endpoint, executor_.get_admission()};
  JobPresenceReporter job_presence_{services_.endpoint};
  JobListener* job_listener_ = nullptr;
};

inline TaskComponent& get_task_component() { return get_node().get_component<TaskComponent>(); }

/// Returns whether the running process is outside a task, or Owner::is_exclusive(). Otherwise asks
/// for that, and the process must suspend: it is then woken, or killed if another attempt was
/// first.
bool acquire_exclusive_run(Exclusivity reason);

/// The attempt whose first process is running.
StartedAttempt& get_current_attempt();
/// The same, or null if this thread is running no such process.
StartedAttempt* find_current_attempt();

/// The level of the tasks that a process of `caller` starts.
TaskLevel get_task_level(const OwnerId& caller);
/// The TaskGroup::context of tasks that run on behalf of `owner`. See
/// node/race_checks/task_reads.h for `has_read_trailer`. With it, a raised value is paired with its
/// `error-task-index`.
Bytes encode_task_context(const OwnerId& owner, bool has_read_trailer = false);

}  // namespace alate
