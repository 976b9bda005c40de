#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "cluster/groups/group_records.h"
#include "cluster/routing/route_table.h"

// The requests that a host of a group answers, and their replies. Each decode() throws DecodeError.

namespace alate {

/// The first step of a lookup at a host.
struct BeginLookupRequest {
  static constexpr std::string_view kMethod = "groups.begin_lookup";
  GroupId group{};

  Bytes encode() const;
  static BeginLookupRequest decode(ByteView bytes);
};

struct BeginLookupReply {
  /// How many departures of members the host has had.
  uint64_t departure_count = 0;
  /// The members of the group that have departed, and may not have started at their destinations.
  std::vector<Location> members_in_transit;

  Bytes encode() const;
  static BeginLookupReply decode(ByteView bytes);
};

/// The second step of a lookup at a host.
struct ListMembersRequest {
  static constexpr std::string_view kMethod = "groups.list_members";
  GroupId group{};
  uint64_t departure_count = 0;    ///< From the host's BeginLookupReply.
  std::vector<Location> arrivals;  ///< As in StartArrivalsRequest.

  Bytes encode() const;
  static ListMembersRequest decode(ByteView bytes);
};

struct ListMembersReply {
  /// The members, and those that have departed since the first step. Nothing if the host has
  /// discarded some of those departures.
  std::optional<std::vector<GlobalId>> members;

  Bytes encode() const;
  static ListMembersReply decode(ByteView bytes);
};

/// Committed migrations to the receiver, which starts those processes. The reply is empty.
struct StartArrivalsRequest {
  static constexpr std::string_view kMethod = "groups.start_arrivals";
  std::vector<Location> arrivals;

  Bytes encode() const;
  static StartArrivalsRequest decode(ByteView bytes);
};

}  // namespace alate
