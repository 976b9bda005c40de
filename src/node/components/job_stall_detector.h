#pragma once

#include "cluster/request_service.h"
#include "node/node.h"

namespace alate {

/// Finds out whether the processes of a job only wait for each other. Needs the NodeLock.
///
/// A job is idle if all of these hold on the reachable nodes:
/// 1. Each of its processes waits without a timeout for a message or a task, and has not run since
///    the previous check.
/// 2. Each unfinished task has such a process, and each link or monitor refers to one.
/// 3. The node's earlier frames have been applied.
class JobStallDetector {
 public:
  explicit JobStallDetector(Node& node);

  /// The nodes do not answer at one instant, so only consecutive results of true prove a stall.
  void check_idleness(const std::string& job, std::function<void(bool)> on_done);

 private:
  void handle_request(ReplyAddress address, ByteView job);

  Node& node_;
};

}  // namespace alate
