#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "cluster/groups/group_frames.h"
#include "cluster/groups/host_registration.h"
#include "cluster/routing/route_resolver.h"

namespace alate {

/// Longer than any lookup.
inline constexpr std::chrono::seconds kDepartureRetention{30};

/// The members of groups on this node, and its answers to lookups.
///
/// 1. A group has a reservation while it has a member here, or one that has departed and is not
///    known to have started at its destination.
/// 2. A lookup gets the members that have departed since its BeginLookupRequest.
class LocalMembers {
 public:
  LocalMembers(const GroupContext& context, HostRegistration& registration,
               RouteResolver& resolver);

  /// `group` must have a reservation.
  void add_member(GroupId group, GlobalId pid);
  void remove_member(GroupId group, GlobalId pid);
  /// The migration of a member to `location` has been committed.
  void record_departure(GroupId group, const Location& location);

  /// Whether a member has departed, and may not have started at its destination.
  bool has_members_in_transit() const { return !transits_by_destination_.empty(); }

 private:
  struct Group {
    std::set<GlobalId> members;
    GroupReservation reservation;
  };
  struct Transit {
    GroupId group;
    Location location;
    GroupReservation reservation;
  };

  void confirm_arrivals(NodeId destination);
  /// Ends the first `count` transits to `destination`, and continues with the rest.
  void end_transits(NodeId destination, size_t count);
  void start_arrivals(const std::vector<Location>& arrivals);
  BeginLookupReply begin_lookup(GroupId group) const;
  ListMembersReply list_members(const ListMembersRequest& request);

  const GroupContext& context_;
  HostRegistration& registration_;
  RouteResolver& resolver_;
  std::map<GroupId, Group> groups_;                                 // None is empty.
  std::map<NodeId, std::vector<Transit>> transits_by_destination_;  // None is empty.
  std::map<std::pair<GroupId, uint64_t>, GlobalId> departures_;     // By group and number.
  uint64_t departure_count_ = 0;
  uint64_t discarded_departure_count_ = 0;
};

}  // namespace alate
