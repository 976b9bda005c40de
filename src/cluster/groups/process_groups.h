#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/groups/group_lookup.h"
#include "cluster/groups/host_registration.h"
#include "cluster/groups/host_sweeper.h"
#include "cluster/groups/local_members.h"

namespace alate {

/// Cluster-wide sets of pids. The node that runs a process is the authority for its memberships,
/// and the catalog records which nodes may have members of each group.
///
/// A node reserves a group before a process joins it, and before it accepts the migration of a
/// member. So every member is always on, or in transit between, nodes that the catalog lists.
class ProcessGroups final : public Service {
 public:
  ProcessGroups(GroupContext context, RouteResolver& resolver);

  HostRegistration& get_registration() { return registration_; }
  LocalMembers& get_local_members() { return local_members_; }

  /// `on_done` may run during the call.
  void list_members(GroupId group, LookupScope scope, GroupLookup::Callback on_done,
                    RequesterId requester = 0);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_peer_exit(NodeId /*peer*/) override { sweeper_.handle_peer_exit(); }
  void handle_peer_reachable(NodeId /*peer*/) override { registration_.schedule_verification(); }
  void handle_member_change(const Member& member) override;
  void continue_drain(std::vector<std::string>& remaining) override;
  bool can_move_state() const override {
    return local_members_.has_members_in_transit() || !context_.is_quorum_lost();
  }

 private:
  const GroupContext context_;
  HostRegistration registration_{context_};
  LocalMembers local_members_;
  ListingQueue listings_{context_.catalog};
  HostSweeper sweeper_{context_};
  std::map<GroupId, std::vector<NodeId>> expected_hosts_;  // From the last lookups. Only a hint.
};

}  // namespace alate
