#include "cluster/jobs/job_recovery.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/jobs/job_requests.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kScannerCount = 3;
constexpr Duration kChangeScanDelay = 20ms;
constexpr Duration kSuspectScanInterval = 250ms;
/// A transaction may commit at any time after its node has failed, and no event announces that.
constexpr Duration kIdleScanInterval = 5s;
constexpr Duration kProbeTimeout = 500ms;
/// Gives the operator time to start the machines that follow a forced recovery.
constexpr Duration kAdoptionReportDelay = 30s;

}  // namespace

void JobRecovery::handle_server_change() {
  if (!services_.membership.get_self().is_client) schedule_scan(kChangeScanDelay);
}

void JobRecovery::schedule_scan(Duration delay) {
  Endpoint& endpoint = services_.endpoint;
  if (scan_timer_ && scan_timer_->first <= endpoint.get_now() + delay) return;
  if (scan_timer_) endpoint.cancel_timer(*scan_timer_);
  scan_timer_ = endpoint.start_timer(delay, [this] {
    scan_timer_.reset();
    is_scan_in_progress_ ? schedule_scan(kSuspectScanInterval) : scan_jobs();
  });
}

bool JobRecovery::is_selected_to_scan() const {
  const std::vector<NodeId> scanners =
      services_.servers.select_on_distinct_machines(kScannerCount, {}, std::identity());
  return std::ranges::count(scanners, services_.endpoint.get_node_id()) > 0;
}

void JobRecovery::scan_jobs() {
  if (!is_selected_to_scan()) return finish_scan(false);
  is_scan_in_progress_ = true;
  const auto visit_job = [this](const JobEntry& job) {
    if (!has_runner_failed(job.record->run.node)) return;
    awaits_adoption(job) ? report_pending_machines(job) : request_takeover(job);
  };
  services_.adoptions.read_records([=, this](bool has_failed) {
    if (has_failed) return finish_scan(true);
    services_.store.visit_running_jobs(visit_job, [this](const std::optional<Failure>& failure) {
      finish_scan(failure.has_value());
    });
  });
}

void JobRecovery::finish_scan(bool has_failed) {
  is_scan_in_progress_ = false;
  if (has_failed) last_scan_failure_time_ = services_.endpoint.get_now();
  std::erase_if(probe_deadlines_, [&](const auto& entry) {
    return has_failed || !suspect_runners_.contains(entry.first);
  });
  if (has_failed || !suspect_runners_.empty()) schedule_scan(kSuspectScanInterval);
  if (is_enabled(Safeguard::kJobPeriodicScan)) schedule_scan(kIdleScanInterval);
  suspect_runners_.clear();
}

bool JobRecovery::has_runner_failed(NodeId runner) {
  Endpoint& endpoint = services_.endpoint;
  const Member* member = services_.membership.find_member(runner);
  const bool has_exited = endpoint.has_exited(runner);
  if (member != nullptr && member->is_live() && !member->is_client && !has_exited) return false;
  suspect_runners_.insert(runner);
  if (has_exited || !is_enabled(Safeguard::kJobRunnerProbe)) return true;

  // A node that has just started, or was just cut off, needs longer to reach the others.
  const Instant now = endpoint.get_now();
  const bool is_view_stale = member == nullptr || endpoint.has_resumed_within(kFailureTimeout) ||
                             now - last_scan_failure_time_ < 2 * kCatalogTimeout;
  const auto [deadline, is_new] = probe_deadlines_.try_emplace(
      runner, now + (is_view_stale ? Duration(kFailureTimeout) : kProbeTimeout));
  if (is_new) {
    services_.requests.send_request(runner, QueryRunRequest(), [this, runner](const auto& reply) {
      if (reply) probe_deadlines_.erase(runner);
    });
  }
  return now >= deadline->second;
}

bool JobRecovery::awaits_adoption(const JobEntry& job) const {
  return !services_.adoptions.get_pending_machines().empty() &&
         (job.revision < services_.adoptions.get_recovery_revision() ||
          job.record->failure.starts_with(kPendingAdoptionPrefix));
}

void JobRecovery::report_pending_machines(const JobEntry& job) {
  const Instant now = services_.endpoint.get_now();
  if (!adoption_report_time_) adoption_report_time_ = now + kAdoptionReportDelay;
  if (now < *adoption_report_time_) return;
  JobRecord record = *job.record;
  record.failure = fmt::format("{}start or decommission these machines: {}", kPendingAdoptionPrefix,
                               fmt::join(services_.adoptions.get_pending_machines(), ", "));
  if (record.failure == job.record->failure || !takeovers_in_flight_.insert(record.name).second)
    return;
  services_.store.commit_record(record, job, {}, [this, name = record.name](const JobEntry&) {
    takeovers_in_flight_.erase(name);
  });
}

void JobRecovery::request_takeover(const JobEntry& job) {
  const std::string& name = job.record->name;
  const NodeId server = services_.servers.select_random_server();
  if (server == kNoNode || !takeovers_in_flight_.insert(name).second) return;
  services_.requests.send_request(server, TakeOverJobRequest{job.revision, *job.record},
                                  [this, name](const auto&) { takeovers_in_flight_.erase(name); });
}

}  // namespace alate
