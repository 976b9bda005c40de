#include "cluster/routing/stopped_servers.h"

#include <algorithm>

namespace alate {
namespace {

/// Lets the backlogs of the surviving servers arrive before a report.
constexpr std::chrono::seconds kCheckInterval{2};
/// Checks with a subscription. They outlast the probes of the servers that it does not list.
constexpr int kCheckCount = 4;

}  // namespace

void StoppedServers::start_checks() {
  if (!membership_.get_self().is_client || !endpoint_.has_resumed_within(2 * kFailureTimeout))
    return;
  if (std::exchange(remaining_check_count_, kCheckCount) == 0)
    endpoint_.start_timer(kCheckInterval, [this] { check_servers(); });
}

void StoppedServers::handle_member_change(const Member& member) {
  start_checks();
  if (remaining_check_count_ == 0) return;
  changed_servers_.insert(member.id);
  if (member.is_live()) {
    unreported_servers_.erase(member.id);
  } else {
    unreported_servers_.insert(member.id);
  }
}

void StoppedServers::check_servers() {
  const bool has_survivor = has_surviving_server();
  const auto server = std::ranges::find_if(unreported_servers_, [&](NodeId node) {
    const Member* member = membership_.find_member(node);
    return !has_survivor || member == nullptr || !member->is_draining;
  });
  if (server != unreported_servers_.end()) {
    on_stopped_(*server);
    unreported_servers_.clear();
  }
  if (membership_.is_seeking_server()) remaining_check_count_ = kCheckCount;
  if (--remaining_check_count_ > 0) {
    endpoint_.start_timer(kCheckInterval, [this] { check_servers(); });
  } else {
    changed_servers_.clear();
    unreported_servers_.clear();
  }
}

bool StoppedServers::has_surviving_server() const {
  return std::ranges::any_of(membership_.get_servers(), [this](const Member* server) {
    return !changed_servers_.contains(server->id);
  });
}

}  // namespace alate
