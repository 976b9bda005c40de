#pragma once

#include <map>

#include "cluster/proxy/proxy_service.h"
#include "objects/operation.h"

namespace alate {

/// Runs the `box-update!` calls of other nodes at the home, each in a process that ends with its
/// caller. Every method needs the NodeLock.
class UpdateRunner {
 public:
  explicit UpdateRunner(ProxyService& service) : service_(service) {}

  /// Replies when all of `operations` have ended. `details` has an id and an OwnerId for each.
  void start_updates(const ProxyRequest& request, ByteReader& details,
                     std::span<const Operation> operations);
  /// Kills the process of the update `id`, if it is running.
  void kill_update(GlobalId id);

 private:
  struct RunningBatch;

  /// Runs on the worker of the process, without the NodeLock.
  void finish_update(RunningBatch& batch, size_t index, bool is_raised, Value value);
  void send_results(const RunningBatch& batch);
  /// Kills the remaining updates once their callers have been told of a failure, or have exited.
  void schedule_caller_check(const std::weak_ptr<RunningBatch>& weak_batch);

  ProxyService& service_;
  std::map<GlobalId, Value> pids_;  ///< By the id of each running update.
};

}  // namespace alate
