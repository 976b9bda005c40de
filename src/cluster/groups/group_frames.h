#pragma once

#include <string_view>
#include <vector>

#include "cluster/frame_codec.h"
#include "cluster/groups/group_records.h"
#include "cluster/request_service.h"
#include "cluster/routing/route_table.h"

// The requests that a host of a group answers, and their replies.

namespace alate {

struct BeginLookupReply {
  /// How many departures of members the host has had.
  uint64_t departure_count = 0;
  /// The members of the group that have departed, and may not have started at their destinations.
  std::vector<Location> members_in_transit;
};

/// The first step of a lookup at a host.
struct BeginLookupRequest {
  static constexpr std::string_view kMethod = "groups.begin_lookup";
  using Reply = BeginLookupReply;
  GroupId group{};
};

struct ListMembersReply {
  /// The members, and those that have departed since the first step. Nothing if the host has
  /// discarded some of those departures.
  TrailingOptional<std::vector<GlobalId>> members;
};

/// The second step of a lookup at a host.
struct ListMembersRequest {
  static constexpr std::string_view kMethod = "groups.list_members";
  using Reply = ListMembersReply;
  GroupId group{};
  uint64_t departure_count = 0;    ///< From the host's BeginLookupReply.
  std::vector<Location> arrivals;  ///< As in StartArrivalsRequest.
};

/// Committed migrations to the receiver, which starts those processes.
struct StartArrivalsRequest {
  static constexpr std::string_view kMethod = "groups.start_arrivals";
  using Reply = EmptyReply;
  std::vector<Location> arrivals;
};

}  // namespace alate
