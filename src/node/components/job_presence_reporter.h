#pragma once

#include <set>

#include "cluster/channel/endpoint.h"
#include "process/accounting/owner.h"

namespace alate {

/// Tells the node of a job while this node has processes of that job, so that the job is affected
/// by the failure of this node only during that time. Every method needs the NodeLock.
class JobPresenceReporter {
 public:
  explicit JobPresenceReporter(Endpoint& endpoint) : endpoint_(endpoint) {}

  /// Call when a process of `owner` is spawned from another node, or migrates here.
  void report_arrival(const OwnerPtr& owner);

 private:
  void report_departures();

  Endpoint& endpoint_;
  std::set<OwnerPtr> present_owners_;  // A timer is running unless it is empty.
};

}  // namespace alate
