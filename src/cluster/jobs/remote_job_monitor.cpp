#include "cluster/jobs/remote_job_monitor.h"

#include <algorithm>

#include "base/completion_barrier.h"
#include "cluster/jobs/job_requests.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 500ms;
/// An older answer is from an earlier drain.
constexpr Duration kMaxAnswerAge = 2s;

}  // namespace

void RemoteJobMonitor::poll_runners() {
  const Instant now = services_.endpoint.get_now();
  if (is_polling_ || (last_poll_time_ && now - *last_poll_time_ < kPollInterval)) return;
  const std::vector<const Member*>& servers = services_.servers.list_reachable_servers();
  // If every server is draining, any job may still place a task here.
  const bool may_get_tasks = std::ranges::all_of(servers, &Member::is_draining);
  const bool is_answer_stale = !last_poll_time_ || now - *last_poll_time_ > kMaxAnswerAge;
  last_poll_time_ = now;
  if (!may_get_tasks && !services_.host.has_job_state(std::nullopt)) {
    is_node_needed_ = false;
    return;
  }

  is_node_needed_ |= is_answer_stale;
  is_polling_ = true;
  const auto jobs = std::make_shared<JobUsers>();
  const auto arrive = make_completion_barrier(servers.size(), [=, this] {
    is_polling_ = false;
    last_poll_time_ = services_.endpoint.get_now();
    is_node_needed_ = !jobs->empty() && (may_get_tasks || services_.host.has_job_state(*jobs));
  });
  const auto add_jobs = [=](const std::optional<ListUnrepeatableJobsRequest::Reply>& reply) {
    if (reply) {
      for (const auto& [name, user] : *reply) (*jobs)[name] = user;
    }
    arrive();
  };
  for (const Member* server : servers) {
    server->id == services_.endpoint.get_node_id()
        ? arrive()
        : services_.requests.send_request(server->id, ListUnrepeatableJobsRequest(), add_jobs);
  }
}

}  // namespace alate
