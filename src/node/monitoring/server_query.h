#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "cluster/membership/member.h"
#include "cluster/request_service.h"

namespace alate {

template <typename Reply>
struct ServerReply {
  Member server;
  std::optional<Reply> reply;  ///< Empty if the server failed or did not answer in time.
};

/// Sends a request to every live server, and blocks for at most `timeout`. The result is sorted by
/// name. Not for a worker thread.
std::vector<ServerReply<Bytes>> query_servers(std::string_view method, ByteView request,
                                              Duration timeout);

/// Throws DecodeError. The Reply must have no field that is a view.
template <TypedRequest Request, typename Reply = typename Request::Reply>
std::vector<ServerReply<Reply>> query_servers(const Request& request, Duration timeout) {
  std::vector<ServerReply<Reply>> replies;
  for (auto& [server, bytes] : query_servers(Request::kMethod, encode_frame(request), timeout))
    replies.push_back(
        {std::move(server), bytes ? std::optional(decode_frame<Reply>(*bytes)) : std::nullopt});
  return replies;
}

}  // namespace alate
