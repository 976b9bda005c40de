#include "cluster/transfer/payload_requests.h"

#include <utility>

#include "cluster/transfer/transfer.h"

namespace alate {

PayloadRequests::PayloadRequests(Endpoint& endpoint, RequestService& requests, Transfer& transfer)
    : endpoint_(endpoint), requests_(requests), transfer_(transfer) {
  endpoint.register_service(ServiceId::kPayloadRequests, *this);
  transfer.add_ready_listener([this](NodeId peer) {
    for (HeldMessage& message : take_held_messages(peer)) send_when_ready(peer, std::move(message));
  });
}

void PayloadRequests::send_request(NodeId peer, const std::string& method, const Payload& payload,
                                   const Bytes& fields,
                                   const RequestService::ReplyCallback& callback) {
  send_when_ready(peer, {payload, [=, this](const std::optional<Bytes>& encoded) {
                           if (!encoded) return callback(std::nullopt);
                           requests_.send_request(peer, method, *encoded + fields, callback);
                         }});
}

void PayloadRequests::send_reply(ReplyAddress address, const Payload& payload,
                                 const Bytes& fields) {
  send_when_ready(address.node, {payload, [=, this](const std::optional<Bytes>& encoded) {
                                   if (encoded) requests_.send_reply(address, *encoded + fields);
                                 }});
}

Payload PayloadRequests::read_payload(ByteReader& reader, NodeId source) {
  return transfer_.read_payload(reader, source);
}

void PayloadRequests::send_when_ready(NodeId peer, HeldMessage message) {
  if (!transfer_.prepare_dependencies(peer, message.payload.dependencies)) {
    if (!held_messages_.contains(peer)) endpoint_.watch_peer(peer);
    held_messages_[peer].push_back(std::move(message));
    return;
  }
  Bytes encoded;
  ByteWriter writer(encoded);
  transfer_.write_payload(writer, peer, message.payload);
  message.send(std::move(encoded));
}

std::vector<PayloadRequests::HeldMessage> PayloadRequests::take_held_messages(NodeId peer) {
  auto entry = held_messages_.extract(peer);
  if (entry.empty()) return {};
  endpoint_.unwatch_peer(peer);
  return std::move(entry.mapped());
}

void PayloadRequests::handle_epoch_end(NodeId peer) {
  for (const HeldMessage& message : take_held_messages(peer)) message.send(std::nullopt);
}

uint64_t compute_payload_size(const Payload& payload) {
  uint64_t size = payload.bytes.size();
  for (const BlobPtr& blob : payload.dependencies.blobs) {
    size += blob->get_manifest().get_size();
  }
  return size;
}

}  // namespace alate
