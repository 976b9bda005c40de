#include "cluster/request_service.h"

#include "cluster/wire_format.h"

namespace alate {
namespace {

enum class FrameType : uint8_t { kRequest, kReply, kUnknownMethod };

}  // namespace

RequestService::RequestService(Endpoint& endpoint) : endpoint_(endpoint) {
  endpoint.register_service(ServiceId::kRequests, *this);
}

void RequestService::register_method(std::string method, Handler handler) {
  handlers_.emplace(std::move(method), std::move(handler));
}

void RequestService::send_request(NodeId peer, std::string_view method, ByteView request,
                                  ReplyCallback callback) {
  pending_requests_.emplace(std::pair(peer, ++request_count_), std::move(callback));
  endpoint_.watch_peer(peer);
  Bytes header = make_request_header(FrameType::kRequest, request_count_);
  ByteWriter(header).write_bytes(method);
  endpoint_.send_frame(peer, ServiceId::kRequests, header, Lane::kNormal, request);
}

void RequestService::send_reply(ReplyAddress address, ByteView reply, Lane lane) {
  endpoint_.send_frame(address.node, ServiceId::kRequests,
                       make_request_header(FrameType::kReply, address.request_id), lane, reply);
}

void RequestService::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  const auto type = reader.read_fixed<FrameType>();
  const uint64_t request_id = reader.read_varint();
  if (type == FrameType::kReply)
    return complete_request(source, request_id, reader.get_remaining());
  if (type != FrameType::kRequest) return complete_request(source, request_id, std::nullopt);

  const auto handler = handlers_.find(reader.read_bytes());
  if (handler == handlers_.end()) {
    endpoint_.send_frame(source, ServiceId::kRequests,
                         make_request_header(FrameType::kUnknownMethod, request_id));
  } else {
    handler->second({source, request_id}, reader.get_remaining());
  }
}

void RequestService::handle_epoch_end(NodeId peer) {
  for (const uint64_t request_id : list_pending_serials(pending_requests_, peer))
    complete_request(peer, request_id, std::nullopt);
}

void RequestService::complete_request(NodeId peer, uint64_t request_id,
                                      std::optional<ByteView> reply) {
  const auto request = pending_requests_.extract({peer, request_id});
  if (request.empty()) return;
  endpoint_.unwatch_peer(peer);
  request.mapped()(reply);
}

}  // namespace alate
