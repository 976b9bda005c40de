#include "node/components/job_presence_reporter.h"

#include <algorithm>

#include "cluster/tasks/task_frames.h"
#include "node/components/signal_component.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kPollInterval{250};

void send_presence(Endpoint& endpoint, GlobalId job_task, DispatcherFrame type) {
  send_attempt_frame(endpoint, job_task.node, type, {job_task, 1});
}

}  // namespace

void JobPresenceReporter::report_arrival(const OwnerPtr& owner) {
  const GlobalId job_task = owner->get_id().get_job_task();
  if (job_task.node == kNoNode || job_task.node == endpoint_.get_node_id()) return;
  if (presences_.empty()) endpoint_.start_timer(kPollInterval, [this] { report_departures(); });
  const auto [entry, is_new] = presences_.try_emplace(job_task, Presence{owner->get_id().job});
  entry->second.owners.insert(owner);
  entry->second.last_arrival_time = endpoint_.get_now();
  if (is_new) send_presence(endpoint_, job_task, DispatcherFrame::kPresent);
}

bool JobPresenceReporter::is_recent(const Presence& presence) const {
  return endpoint_.get_now() - presence.last_arrival_time < kPollInterval;
}

bool JobPresenceReporter::has_recent_arrival(std::string_view job) const {
  return std::ranges::any_of(presences_, [&](const auto& entry) {
    return entry.second.job == job && is_recent(entry.second);
  });
}

void JobPresenceReporter::report_departures() {
  std::optional<std::set<GlobalId>> pending_targets;
  const auto has_departed = [&](const OwnerPtr& owner) {
    if (owner->get_process_count() > 0) return false;
    if (!pending_targets)
      pending_targets = get_node().get_component<SignalComponent>().list_pending_targets();
    return !owner->has_any_remote_process(*pending_targets);
  };
  for (auto& [job_task, presence] : presences_) std::erase_if(presence.owners, has_departed);
  std::erase_if(presences_, [this](const auto& entry) {
    if (endpoint_.has_exited(entry.first.node)) return true;
    if (!entry.second.owners.empty() || is_recent(entry.second)) return false;
    send_presence(endpoint_, entry.first, DispatcherFrame::kAbsent);
    return true;
  });
  if (!presences_.empty()) endpoint_.start_timer(kPollInterval, [this] { report_departures(); });
}

}  // namespace alate
