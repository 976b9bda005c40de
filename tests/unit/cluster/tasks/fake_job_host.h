#pragma once

#include <set>
#include <string>

#include "cluster/jobs/job_services.h"

namespace alate {

/// Stores only the bytes of a payload. It pads half of them, so that they are not inline.
class FakeJobHost final : public JobHost {
 public:
  explicit FakeJobHost(Endpoint& endpoint) : endpoint_(endpoint) {}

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
  RaisedValue describe_raised_value(const Payload& /*value*/) override { return {"an error"}; }
  void fence_job(const std::string& name) override { fenced_names.insert(name); }
  bool has_job_state(const std::optional<JobUsers>& /*jobs*/) override { return false; }
  void check_job_idleness(const std::string&, std::function<void(bool)> on_done) override {
    on_done(false);
  }
  bool can_start_job(const std::string& /*user*/) override { return true; }
  void check_job_files(GlobalId /*job_task*/, FileCheckCallback on_done) override { on_done(""); }

  std::set<std::string> fenced_names;

 private:
  Endpoint& endpoint_;
};

}  // namespace alate
