#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/tasks/job_client.h"
#include "cluster/tasks/job_keeper.h"
#include "cluster/tasks/task_executor.h"
#include "node/node.h"
#include "process/scheduler.h"

namespace alate {

class StorageComponent;

/// Owns the protocols for tasks and jobs, and runs task attempts as
/// processes. The processes of one attempt are those of one Owner. Every method needs a NodeLock.
class TaskComponent final : private TaskHost {
 public:
  explicit TaskComponent(Node& node);

  Directory& get_directory() { return directory_; }
  TaskExecutor& get_executor() { return executor_; }
  TaskDispatcher& get_dispatcher() { return dispatcher_; }
  JobClient& get_job_client() { return job_client_; }

  /// Submits `group` for a process of `caller`, whose client, job and attempt the tasks inherit.
  void submit_group(const TaskGroupPtr& group, const OwnerPtr& caller);
  /// Call on both nodes of a remote spawn inside a task, with the process on the other node.
  void add_remote_process(const OwnerPtr& owner, GlobalId pid);
  /// Returns a console port that appends to the log of the job `name`, which runs on this node.
  Value create_job_log_port(const std::string& name);

 private:
  std::unique_ptr<BatchAccount> open_account(ByteView context, size_t byte_count) override;
  std::unique_ptr<AttemptProcesses> start_attempt(AttemptRequest request,
                                                  bool is_permitted) override;
  void kill_untracked_attempt(const AttemptId& id) override;
  uint8_t get_load() override;
  void join_attempt(const OwnerPtr& owner);
  void handle_attempt_exit(const Owner& owner, ExitKind kind, Value value);

  Scheduler& scheduler_;
  StorageComponent& storage_;
  Directory directory_;
  ClusterServices services_;
  TaskDispatcher dispatcher_;
  TaskExecutor executor_;
  JobKeeper job_keeper_;
  JobClient job_client_;
  // Kept from an earlier attempt, because encoding the error needs a worker's heap.
  std::optional<Payload> memory_limit_result_;
};

inline TaskComponent& get_task_component() { return get_node().get_component<TaskComponent>(); }

/// Returns whether the running process is outside a task, or Owner::is_exclusive(). Otherwise asks
/// for that, and the process must suspend: it is then woken, or killed if another attempt was
/// first.
bool acquire_exclusive_run();

/// The level of the tasks that a process of `caller` starts.
TaskLevel get_task_level(const OwnerId& caller);
/// The TaskGroup::context of tasks that run on behalf of `owner`, on `fan_out` nodes.
Bytes encode_task_context(const OwnerId& owner, size_t fan_out = 1);

}  // namespace alate
