#pragma once

#include <functional>
#include <map>
#include <vector>

#include "cluster/tasks/task_admission.h"

namespace alate {

/// Delays the requests for claims and exclusive runs while the workers have other tasks of the same
/// account to start. They then share a packet, and so do the permits, and the effects and output
/// that follow. To the protocol, such a task has only reached its first effect later.
class ClaimBatcher {
 public:
  static constexpr std::chrono::milliseconds kMaxDelay{3};

  ClaimBatcher(Endpoint& endpoint, TaskAdmission& admission)
      : endpoint_(endpoint), admission_(admission) {}

  /// Calls `send`, which sends a request to `caller`, now or within kMaxDelay. `account` is that of
  /// a TaskLevel. The requests of an account for other nodes keep their order.
  void add_request(uint64_t account, NodeId caller, std::function<void()> send);

 private:
  struct Batch {
    std::vector<std::function<void()>> requests;
    TimerId timer;
  };

  void send_batch(uint64_t account);

  Endpoint& endpoint_;
  TaskAdmission& admission_;
  std::map<uint64_t, Batch> batches_;  // By account.
};

}  // namespace alate
