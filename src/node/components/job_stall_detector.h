#pragma once

#include "cluster/frame_codec.h"
#include "cluster/request_service.h"
#include "node/node.h"

namespace alate {

/// Something that a job's processes on one node wait for, or that is idle there.
struct JobWait {
  enum class Role : uint8_t {
    kAwaitedTask,
    kIdleTask,
    kAwaitedRequest,
    kIdleRequest,  ///< The ref of a call or monitor whose target is idle.
    kWatchedProcess,
    kIdleProcess,
  };
  friend constexpr Role get_last_enumerator(Role /*type*/) { return Role::kIdleProcess; }

  Role role = Role::kAwaitedTask;
  GlobalId id;
};

struct DescribeJobWaitsRequest {
  static constexpr std::string_view kMethod = "jobs.describe_waits";
  using Reply = std::optional<std::vector<JobWait>>;  ///< Nothing unless the job is idle.
  TrailingView job;
};

/// Finds out whether the processes of a job only wait for each other. Needs the NodeLock.
///
/// A job is idle if all of these hold on the reachable nodes:
/// 1. Each of its processes waits without a timeout for a message or a task, and has not run since
///    the previous check.
/// 2. Each unfinished task has such a process, and each link or monitor refers to one.
/// 3. The node's earlier frames have been applied, and none of the job's signals waits for a
///    transfer.
class JobStallDetector {
 public:
  explicit JobStallDetector(Node& node);

  /// The nodes do not answer at one instant, so only consecutive results of true prove a stall.
  void check_idleness(const std::string& job, std::function<void(bool)> on_done);

 private:
  void handle_request(DescribeJobWaitsRequest request, Responder<DescribeJobWaitsRequest> respond);

  Node& node_;
};

}  // namespace alate
