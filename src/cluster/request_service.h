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

// Defined in cluster/frame_codec.h, which the header of every typed request includes.
template <typename T>
Bytes encode_frame(const T& frame);
template <typename T>
T decode_frame(ByteView bytes);

/// A struct that names its method and the type of its reply.
template <typename T>
concept TypedRequest = requires {
  T::kMethod;
  typename T::Reply;
};

struct EmptyReply {};

template <TypedRequest Request>
class Responder;

/// Identifies a received request. It may be stored and answered later.
struct ReplyAddress {
  NodeId node = kNoNode;
  uint64_t request_id = 0;
};

/// Node-to-node requests with one reply each. A request is applied at most once.
class RequestService final : public Service {
 public:
  using Handler = std::function<void(ReplyAddress, ByteView request)>;
  /// Gets the reply, or nothing if the timeout expired, the epoch ended or the peer has no such
  /// method. Without a reply, the request may still have been applied.
  using ReplyCallback = std::function<void(std::optional<ByteView> reply)>;

  explicit RequestService(Endpoint& endpoint);

  /// `handler` must call send_reply() exactly once, during the call or later.
  void register_method(std::string method, Handler handler);

  /// Calls `handler(request, responder)`, which must call the Responder exactly once.
  template <TypedRequest Request, typename TypedHandler>
  void register_method(TypedHandler handler) {
    register_method(std::string(Request::kMethod),
                    [this, handler = std::move(handler)](ReplyAddress address, ByteView request) {
                      handler(decode_frame<Request>(request), Responder<Request>(*this, address));
                    });
  }

  /// `callback` runs exactly once. `peer`, which may be this node, is watched until it replies or
  /// the epoch ends, also past `timeout`, so that a timeout does not hide its failure. A reply
  /// after `timeout` is discarded unread, so a request whose reply has a Payload must have no
  /// timeout.
  void send_request(NodeId peer, std::string_view method, ByteView request, ReplyCallback callback,
                    std::optional<Duration> timeout = std::nullopt);
  /// Calls `callback` with a std::optional<Request::Reply>.
  template <TypedRequest Request, typename Callback>
  void send_request(NodeId peer, const Request& request, Callback callback,
                    std::optional<Duration> timeout = std::nullopt) {
    send_request(peer, Request::kMethod, encode_frame(request),
                 make_reply_callback<Request>(std::move(callback)), timeout);
  }
  /// Ignores the reply.
  template <TypedRequest Request>
  void send_request(NodeId peer, const Request& request) {
    send_request(peer, Request::kMethod, encode_frame(request), [](std::optional<ByteView>) {});
  }
  void send_reply(ReplyAddress address, ByteView reply, Lane lane = Lane::kNormal);

  /// A malformed reply counts as none, and ends the epoch.
  template <TypedRequest Request, typename Callback>
  static ReplyCallback make_reply_callback(Callback callback) {
    return [callback = std::move(callback)](std::optional<ByteView> bytes) {
      std::optional<typename Request::Reply> reply;
      try {
        if (bytes) reply.emplace(decode_frame<typename Request::Reply>(*bytes));
      } catch (const DecodeError&) {
        callback(std::move(reply));
        throw;
      }
      callback(std::move(reply));
    };
  }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;

 private:
  struct PendingRequest {
    ReplyCallback callback;  // Null after the timeout.
    TimerId timer;
  };

  void complete_request(NodeId peer, uint64_t request_id, std::optional<ByteView> reply);

  Endpoint& endpoint_;
  std::map<std::string, Handler, std::less<>> handlers_;
  PendingRequests<PendingRequest> pending_requests_;
  uint64_t request_count_ = 0;
};

/// Sends the reply to one request. It may be copied, and called later.
template <TypedRequest Request>
class Responder {
 public:
  Responder(RequestService& requests, ReplyAddress address)
      : requests_(&requests), address_(address) {}

  NodeId get_requester() const { return address_.node; }
  ReplyAddress get_address() const { return address_; }
  void operator()(const typename Request::Reply& reply = {}) const {
    requests_->send_reply(address_, encode_frame(reply));
  }

 private:
  RequestService* requests_;
  ReplyAddress address_;
};

}  // namespace alate
