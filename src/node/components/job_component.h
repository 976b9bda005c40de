#pragma once

#include <deque>
#include <string>

#include "cluster/jobs/job_protocol.h"
#include "node/components/job_stall_detector.h"
#include "node/components/task_component.h"
#include "node/node.h"
#include "value/value.h"

namespace alate {

/// Owns the job protocol, and converts its values and collects its output for it. Every method
/// needs a NodeLock.
class JobComponent final : private JobHost, private TaskComponent::JobListener {
 public:
  explicit JobComponent(Node& node);

  JobProtocol& get_protocol() { return protocol_; }
  /// Returns a console port that appends to the log of the job `name`, which runs on this node.
  Value create_log_port(const std::string& name);
  /// The executing run on this node whose own attempt is that of `owner`, or null.
  JobRun* find_run(const OwnerId& owner);

 private:
  void encode_job_value(Payload value, StorageHost::EncodeCallback on_done) override;
  void decode_job_value(SharedBytes bytes, JobFile file, ValueCallback on_done) override;
  JobTime get_unix_time() override;
  Bytes encode_job_context(const JobRecord& job) override;
  RaisedValue describe_raised_value(const Payload& value) override;
  void fence_job(const std::string& name) override;
  bool has_job_state(const std::optional<JobUsers>& jobs) override;
  void check_job_idleness(const std::string& name, std::function<void(bool)> on_done) override;
  void add_running_maps(const std::string& name, TaskTrace& trace) override;
  bool can_start_job(const std::string& user, size_t byte_count,
                     size_t reserved_byte_count) override;
  void check_job_files(GlobalId job_task, FileCheckCallback on_done) override;
  uint64_t get_checkpoint_version() override;
  void capture_job_process(const AttemptId& job_attempt, CaptureCallbacks callbacks) override;
  void encode_checkpoint(std::shared_ptr<const JobCheckpoint> checkpoint,
                         std::vector<GlobalId> replaced_objects,
                         StorageHost::EncodeCallback on_done) override;
  Payload make_resumption_procedure(const Payload& thunk) override;

  void handle_job_group(const OwnerId& caller, const TaskGroupPtr& group) override;
  void handle_remote_job_process(const OwnerId& owner) override;
  JobCheckpointer* find_checkpointer(const OwnerId& owner);

  /// Thread-safe. Makes the run of `name` collect its output soon.
  void schedule_log_collection(const std::string& name);
  void collect_logs();

  JobProtocol protocol_;
  JobStallDetector stall_detector_;
  std::deque<std::string> jobs_with_output_;  // A timer is running unless it is empty.
};

inline JobProtocol& get_job_protocol() {
  return get_node().get_component<JobComponent>().get_protocol();
}

}  // namespace alate
