#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "cluster/channel/endpoint.h"
#include "cluster/pending_requests.h"
#include "cluster/service.h"

namespace alate {

/// Identifies a received request. It may be stored and answered later.
struct ReplyAddress {
  NodeId node = kNoNode;
  uint64_t request_id = 0;
};

/// Node-to-node requests with one reply each. A request is applied at most once.
class RequestService final : public Service {
 public:
  using Handler = std::function<void(ReplyAddress, ByteView request)>;
  /// Gets the reply, or nothing if the epoch ended first or the peer has no such method.
  using ReplyCallback = std::function<void(std::optional<ByteView> reply)>;

  explicit RequestService(Endpoint& endpoint);

  /// `handler` must call send_reply() exactly once, during the call or later.
  void register_method(std::string method, Handler handler);

  /// Watches `peer`, which may be this node, until `callback` has run. It runs exactly once.
  void send_request(NodeId peer, std::string_view method, ByteView request, ReplyCallback callback);
  void send_reply(ReplyAddress address, ByteView reply, Lane lane = Lane::kNormal);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;

 private:
  void complete_request(NodeId peer, uint64_t request_id, std::optional<ByteView> reply);

  Endpoint& endpoint_;
  std::map<std::string, Handler, std::less<>> handlers_;
  PendingRequests<ReplyCallback> pending_requests_;
  uint64_t request_count_ = 0;
};

}  // namespace alate
