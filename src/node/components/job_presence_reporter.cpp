#include "node/components/job_presence_reporter.h"

#include "cluster/tasks/task_frames.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kPollInterval{250};

void send_presence(Endpoint& endpoint, const OwnerId& owner, DispatcherFrame type) {
  send_attempt_frame(endpoint, owner.task.node, type, {owner.task, owner.attempt});
}

}  // namespace

void JobPresenceReporter::report_arrival(const OwnerPtr& owner) {
  const OwnerId& id = owner->get_id();
  const bool is_of_job_thunk = !id.job.empty() && id.is_task() && id.enclosing_tasks.empty();
  if (!is_of_job_thunk || id.task.node == endpoint_.get_node_id() ||
      !present_owners_.insert(owner).second)
    return;
  send_presence(endpoint_, id, DispatcherFrame::kPresent);
  if (present_owners_.size() == 1)
    endpoint_.start_timer(kPollInterval, [this] { report_departures(); });
}

void JobPresenceReporter::report_departures() {
  std::erase_if(present_owners_, [this](const OwnerPtr& owner) {
    if (endpoint_.has_exited(owner->get_id().task.node)) return true;
    if (owner->get_process_count() > 0) return false;
    send_presence(endpoint_, owner->get_id(), DispatcherFrame::kAbsent);
    return true;
  });
  if (!present_owners_.empty())
    endpoint_.start_timer(kPollInterval, [this] { report_departures(); });
}

}  // namespace alate
