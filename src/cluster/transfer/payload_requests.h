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
