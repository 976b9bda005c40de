#include "unit/cluster/simulation/deadline_checker.h"

namespace alate {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(100);

}  // namespace

void DeadlineChecker::check_deadlines() {
  world_.outages.sample_nodes();
  previous_start_times_ = std::exchange(start_times_, {});
  check_operations();
  for (const auto& host : simulation_.get_nodes()) {
    if (host->get_node().is_running()) check_watches(*host);
  }
  world_.cell_history.for_each_pending_operation(
      [this](NodeId caller, GlobalId cell, Instant time) {
        check_wait({caller, simulation_.find_awaited_home(caller, cell), cell, {}}, time,
                   "P5: a proxy operation waited for an unreachable home for 5 s");
      });
  world_.network.schedule_event(kSampleInterval, [this] { check_deadlines(); });
}

void DeadlineChecker::check_operations() {
  const Instant now = world_.network.get_now();
  for (auto& [node, violation, start_time] : world_.pending_operations) {
    if (world_.outages.has_storage_outage(node->get_member().id, now)) start_time = now;
    world_.history.check(now < start_time + kOperationTimeout, violation);
  }
}

void DeadlineChecker::check_watches(ModelNode& host) {
  for (const auto& [pid, process] : host.get_processes()) {
    if (process.is_paused) continue;  // It sees the report when it resumes.
    for (const auto& [key, watch] : process.watches) {
      const auto target = world_.last_nodes.find(watch.signal.target);
      if (target == world_.last_nodes.end()) continue;
      check_wait({host.get_member().id, target->second, pid, key},
                 std::max(watch.start_time, process.resume_time),
                 "P5: a watch waited for an unreachable process for 5 s");
    }
  }
}

void DeadlineChecker::check_wait(const Wait& wait, Instant start_time, const char* violation) {
  const Instant now = world_.network.get_now();
  const Instant first_sample_time = previous_start_times_.emplace(wait, now).first->second;
  start_times_[wait] = first_sample_time;
  world_.history.check(now < std::max(start_time, first_sample_time) + kFailureReportTimeout ||
                           !world_.outages.is_unreachable_for(std::get<0>(wait), std::get<1>(wait),
                                                              kFailureReportTimeout),
                       violation);
}

}  // namespace alate
