#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/jobs/job_services.h"

namespace alate {

/// Stores only the bytes of a payload. It pads half of them, so that they are not inline.
class FakeJobHost final : public JobHost {
 public:
  FakeJobHost(Endpoint& endpoint, std::map<AttemptId, size_t>& process_counts)
      : endpoint_(endpoint), process_counts_(process_counts) {}

  static Bytes encode_bytes(const Bytes& bytes) {
    Bytes content;
    ByteWriter(content).write_bytes(bytes);
    return content.append(std::hash<Bytes>()(bytes) % 2 * kMaxInlineFileSize, ' ');
  }

  void encode_job_value(Payload value, StorageHost::EncodeCallback on_done) override {
    endpoint_.start_timer({}, std::bind_front(on_done, share_bytes(encode_bytes(value.bytes))));
  }
  void decode_job_value(SharedBytes bytes, JobFile /*file*/, ValueCallback on_done) override {
    endpoint_.start_timer(
        {}, std::bind_front(on_done, Payload{Bytes(ByteReader(*bytes).read_bytes())}));
  }
  JobTime get_unix_time() override {
    return std::chrono::duration_cast<JobTime>(endpoint_.get_now().time_since_epoch());
  }
  Bytes encode_job_context(const JobRecord& /*job*/) override { return {}; }
  RaisedValue describe_raised_value(const Payload& /*value*/) override { return raised_value; }
  void fence_job(const std::string& name) override { fenced_names.insert(name); }
  bool has_job_state(const std::optional<JobUsers>& /*jobs*/) override { return false; }
  void check_job_idleness(const std::string&, std::function<void(bool)> on_done) override {
    on_done(false);
  }
  bool can_start_job(const std::string& /*user*/, size_t byte_count,
                     size_t reserved_byte_count) override {
    return byte_count + reserved_byte_count <= free_byte_count;
  }
  void check_job_files(GlobalId /*job_task*/, FileCheckCallback on_done) override { on_done(""); }

  uint64_t get_checkpoint_version() override { return checkpoint_version; }
  void capture_job_process(const AttemptId& job_attempt, CaptureCallbacks callbacks) override {
    endpoint_.start_timer(std::chrono::microseconds(100), [=, this] {
      const auto state = process_states.find(job_attempt.task);
      if (state == process_states.end()) return callbacks.on_done({});
      if (process_counts_[job_attempt] > 1)
        return callbacks.on_done({.obstacle = std::string(kOtherProcessObstacle)});
      callbacks.collect_log();
      callbacks.on_done(
          {.is_in_map = true, .state = {state->second, {.references = process_references}}});
    });
  }
  void encode_checkpoint(std::shared_ptr<const JobCheckpoint> checkpoint,
                         std::vector<GlobalId> /*replaced_objects*/,
                         StorageHost::EncodeCallback on_done) override {
    if (on_checkpoint) on_checkpoint(*checkpoint);
    endpoint_.start_timer(checkpoint_encoding_time,
                          [=] { on_done(share_bytes(encode_bytes(checkpoint->encode().bytes))); });
  }
  Payload make_resumption_procedure(const Payload& thunk) override { return thunk; }

  std::set<std::string> fenced_names;
  RaisedValue raised_value{"an error"};
  uint64_t checkpoint_version = 1;
  size_t free_byte_count = SIZE_MAX;
  Duration checkpoint_encoding_time{};
  /// Of each main process that waits in a map, by its task.
  std::map<GlobalId, Bytes> process_states;
  std::vector<BoundReference> process_references;  ///< What each of those reaches.
  /// Runs at the instant of each checkpoint. May be null.
  std::function<void(const JobCheckpoint&)> on_checkpoint;

 private:
  Endpoint& endpoint_;
  std::map<AttemptId, size_t>& process_counts_;
};

}  // namespace alate
