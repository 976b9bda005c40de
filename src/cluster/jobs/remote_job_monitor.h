#pragma once

#include <optional>

#include "cluster/jobs/job_services.h"

namespace alate {

/// On a draining server, finds out whether stopping it would fail a job that runs on another server
/// and cannot be rerun. Only that runner knows of the job's claim or put.
class RemoteJobMonitor {
 public:
  explicit RemoteJobMonitor(const JobServices& services) : services_(services) {}

  /// Call while the node drains. Asks the other servers, if that is due.
  void poll_runners();
  /// Also true while the first answers are outstanding.
  bool is_node_needed() const { return is_node_needed_; }

 private:
  const JobServices& services_;
  bool is_node_needed_ = false;
  bool is_polling_ = false;
  std::optional<Instant> last_poll_time_;
};

}  // namespace alate
