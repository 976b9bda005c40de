#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/payload.h"
#include "cluster/request_service.h"

namespace alate {

class Transfer;

/// Requests and replies that start with a Payload. Each is held until the code and segments of its
/// payload are at the destination, and fails like any other if the epoch ends first.
class PayloadRequests final : public Service {
 public:
  PayloadRequests(Endpoint& endpoint, RequestService& requests, Transfer& transfer);

  void send_request(NodeId peer, const std::string& method, const Payload& payload,
                    const Bytes& fields, const RequestService::ReplyCallback& callback);
  /// As RequestService::send_request(), with the fields of `request` after `payload`.
  template <TypedRequest Request, typename Callback>
  void send_request(NodeId peer, const Payload& payload, const Request& request,
                    Callback callback) {
    send_request(peer, std::string(Request::kMethod), payload, encode_frame(request),
                 RequestService::make_reply_callback<Request>(std::move(callback)));
  }
  /// Calls `handler(payload, request, responder)`.
  template <TypedRequest Request, typename Handler>
  void register_method(Handler handler) {
    requests_.register_method(
        std::string(Request::kMethod),
        [this, handler = std::move(handler)](ReplyAddress address, ByteView request) {
          ByteReader reader(request);
          Payload payload = read_payload(reader, address.node);
          handler(std::move(payload), decode_frame<Request>(reader.get_remaining()),
                  Responder<Request>(requests_, address));
        });
  }
  void send_reply(ReplyAddress address, const Payload& payload, const Bytes& fields);
  /// Reads the payload of a request or reply, which leaves `reader` at its fields.
  Payload read_payload(ByteReader& reader, NodeId source);

  void handle_frame(NodeId /*source*/, ByteView /*payload*/) override {}
  void handle_epoch_end(NodeId peer) override;

 private:
  /// Gets the encoded payload, or nothing if the epoch ended.
  using Sender = std::function<void(std::optional<Bytes>)>;
  struct HeldMessage {
    Payload payload;
    Sender send;
  };

  void send_when_ready(NodeId peer, HeldMessage message);
  std::vector<HeldMessage> take_held_messages(NodeId peer);

  Endpoint& endpoint_;
  RequestService& requests_;
  Transfer& transfer_;
  std::map<NodeId, std::vector<HeldMessage>> held_messages_;
};

/// The size of `payload` and of the blobs that it refers to directly.
uint64_t compute_payload_size(const Payload& payload);

}  // namespace alate
