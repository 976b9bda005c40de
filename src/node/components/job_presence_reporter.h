#pragma once

#include <map>
#include <set>

#include "cluster/channel/endpoint.h"
#include "process/accounting/owner.h"

namespace alate {

/// Tells the node of a job while this node has processes of that job or their undelivered signals,
/// so that the job is affected by the failure of this node only during that time. Every method
/// needs the NodeLock.
class JobPresenceReporter {
 public:
  explicit JobPresenceReporter(Endpoint& endpoint) : endpoint_(endpoint) {}

  /// Call when a process of `owner` is spawned from another node, migrates here or outlives a task.
  void report_arrival(const OwnerPtr& owner);
  /// Whether that has happened for `job` within about the last 250 ms.
  bool has_recent_arrival(std::string_view job) const;

 private:
  struct Presence {
    std::string job;
    std::set<OwnerPtr> owners;
    Instant last_arrival_time;
  };

  bool is_recent(const Presence& presence) const;
  void report_departures();

  Endpoint& endpoint_;
  std::map<GlobalId, Presence> presences_;  // By job task. A timer is running unless it is empty.
};

}  // namespace alate
