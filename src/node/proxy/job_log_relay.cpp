#include "node/proxy/job_log_relay.h"

#include "node/components/job_component.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{250};
/// After this time without a failed write, a log's state is discarded.
constexpr std::chrono::seconds kIdleTimeout{30};

}  // namespace

void JobLogRelay::write_text(const ConsoleWrite& write, const std::string& job,
                             std::function<void(bool)> on_done) {
  const GlobalId port = get_handle(write.port).get_id();
  relay_.send_write(write, [=, this, on_done = std::move(on_done)](const ProxyReply& reply) {
    using enum ProxyReply::Status;
    // A reachable home refuses a request only if the port no longer exists.
    const bool has_failed = reply.status == kUnknown ||
                            (reply.status == kNotApplied && endpoint_.is_unreachable(port.node));
    has_failed ? handle_failure(port, job, on_done) : on_done(true);
  });
}

void JobLogRelay::handle_failure(GlobalId port, const std::string& job,
                                 std::function<void(bool)> on_done) {
  const auto [entry, is_new] = unreachable_logs_.try_emplace(port);
  if (is_new) endpoint_.start_timer(kRetryInterval, [=, this] { check_log(port, job); });
  UnreachableLog& log = entry->second;
  log.last_failure_time = endpoint_.get_now();
  if (log.is_run_over || endpoint_.is_abandoned(port.node)) return on_done(true);
  log.waiters.push_back(std::move(on_done));
}

void JobLogRelay::check_log(GlobalId port, const std::string& job) {
  UnreachableLog& log = unreachable_logs_.at(port);
  const auto waiters = std::exchange(log.waiters, {});
  for (const auto& on_done : waiters) on_done(false);
  if (!log.is_looking_up && endpoint_.get_now() - log.last_failure_time > kIdleTimeout) {
    unreachable_logs_.erase(port);
    return;
  }
  endpoint_.start_timer(kRetryInterval, [=, this] { check_log(port, job); });
  if (waiters.empty() || std::exchange(log.is_looking_up, true)) return;
  get_job_protocol().get_store().look_up_job(job, [port, &log](const JobEntry& entry) {
    log.is_looking_up = false;
    log.is_run_over |= !entry.failure && (!entry.record || entry.record->run.node != port.node ||
                                          entry.record->state != JobState::kRunning);
  });
}

}  // namespace alate
