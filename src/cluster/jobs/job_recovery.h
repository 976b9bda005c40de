#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/jobs/job_services.h"

namespace alate {

/// Finds the running jobs whose runner has failed, and asks other servers to take them over. One
/// server on each of up to three machines scans them, after a change of membership and
/// periodically.
///
/// No guarantee depends on its timeouts, because a takeover is a compare-and-set. A wrong verdict
/// would still cost a run, so a runner that gossip reports as down is first asked directly.
///
/// A job from before a forced recovery is not taken over while a machine may still have its
/// outcome.
class JobRecovery {
 public:
  explicit JobRecovery(const JobServices& services) : services_(services) {}

  void handle_server_change();

 private:
  /// Makes a scan start after at most `delay`, or else after the one in progress.
  void schedule_scan(Duration delay);
  void scan_jobs();
  void finish_scan(bool has_failed);
  bool is_selected_to_scan() const;
  /// Starts a probe if that is needed to decide.
  bool has_runner_failed(NodeId runner);
  bool awaits_adoption(const JobEntry& job) const;
  /// Writes the pending machines into the failure of `job`, unless the wait has just begun.
  void report_pending_machines(const JobEntry& job);
  void request_takeover(const JobEntry& job);

  const JobServices& services_;
  std::optional<TimerId> scan_timer_;
  bool is_scan_in_progress_ = false;
  /// For each runner that has not answered its probe, when it counts as failed.
  std::map<NodeId, Instant> probe_deadlines_;
  std::set<NodeId> suspect_runners_;  // Those that the current scan has found.
  std::set<std::string> takeovers_in_flight_;
  Instant last_scan_failure_time_;
  std::optional<Instant> adoption_report_time_;
};

}  // namespace alate
