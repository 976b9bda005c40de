#pragma once

#include "cluster/frame_codec.h"
#include "cluster/request_service.h"
#include "cluster/routing/route_table.h"

namespace alate {

struct RegisteredName {
  std::string name;  ///< The key of the symbol.
  GlobalId pid;

  bool operator==(const RegisteredName&) const = default;
};

/// The reply is the pid that has the name on the receiver. Its node is kNoNode if none has.
struct WhereisRequest {
  static constexpr std::string_view kMethod = "whereis";
  using Reply = GlobalId;
  TrailingView name;
};

/// Registers a name of a draining node. The reply is whether another process has it.
struct AdoptNameRequest {
  static constexpr std::string_view kMethod = "names.adopt";
  using Reply = bool;
  GlobalId pid;
  bool is_carried = false;  ///< The process has brought the name to the receiver.
  TrailingView name;
};

/// Replaces the names of the sender's daemons that the receiver resolves during a drain.
struct AnnounceNamesRequest {
  static constexpr std::string_view kMethod = "names.announce";
  using Reply = EmptyReply;
  TrailingList<RegisteredName> names;
};

struct WithdrawNamesRequest {
  static constexpr std::string_view kMethod = "names.withdraw";
  using Reply = EmptyReply;
  TrailingList<std::string> names;
};

/// The reply has the route of each of `pids` that has left the receiver.
struct LocateProcessesRequest {
  static constexpr std::string_view kMethod = "names.locate";
  using Reply = TrailingList<Location>;
  TrailingList<GlobalId> pids;
};

}  // namespace alate
