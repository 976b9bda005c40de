#include "cluster/groups/process_groups.h"

#include <utility>

namespace alate {
namespace {

constexpr size_t kMaxHintCount = 1024;

}  // namespace

ProcessGroups::ProcessGroups(GroupContext context, RouteResolver& resolver)
    : context_(std::move(context)), local_members_(context_, registration_, resolver) {
  context_.endpoint.register_service(ServiceId::kGroups, *this);
  // The first node of a cluster may have joined already.
  context_.endpoint.start_timer({},
                                [this] { handle_member_change(context_.membership.get_self()); });
}

void ProcessGroups::list_members(GroupId group, LookupScope scope, GroupLookup::Callback on_done,
                                 RequesterId requester) {
  auto finish_lookup = [this, group, on_done = std::move(on_done)](
                           const LookupResult& result, const std::vector<NodeId>& hosts) {
    expected_hosts_.erase(group);
    if (!hosts.empty()) {
      if (expected_hosts_.size() == kMaxHintCount) expected_hosts_.erase(expected_hosts_.begin());
      expected_hosts_[group] = hosts;
    }
    on_done(result, hosts);
  };
  const auto hint = expected_hosts_.find(group);
  std::make_shared<GroupLookup>(context_, listings_, requester, group, scope,
                                std::move(finish_lookup))
      ->start(hint == expected_hosts_.end() ? std::vector<NodeId>() : hint->second,
              registration_.is_reserved(group));
}

void ProcessGroups::handle_frame(NodeId /*source*/, ByteView /*payload*/) {
  throw DecodeError("process groups have requests, but no frames");
}

void ProcessGroups::handle_member_change(const Member& /*member*/) {
  if (context_.membership.get_join_state() == JoinState::kJoined) sweeper_.start_sweeps();
}

/// A drained node may be switched off, and its keys would then fail lookups.
void ProcessGroups::continue_drain(std::vector<std::string>& remaining) {
  if (local_members_.has_members_in_transit()) {
    remaining.emplace_back("members of groups that have not started at their destinations");
  } else if (registration_.has_pending_deletions()) {
    remaining.emplace_back("records of groups in the catalog");
  }
}

}  // namespace alate
