#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "cluster/membership/member.h"

namespace alate {

struct ServerReply {
  Member server;
  std::optional<Bytes> reply;  ///< Empty if the server failed or did not answer in time.
};

/// Sends a request to every live server, and blocks for at most `timeout`. The result is sorted by
/// name. Not for a worker thread.
std::vector<ServerReply> query_servers(std::string_view method, ByteView request, Duration timeout);

}  // namespace alate
