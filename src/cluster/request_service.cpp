#include "cluster/request_service.h"

#include "cluster/request_frames.h"

namespace alate {

RequestService::RequestService(Endpoint& endpoint) : endpoint_(endpoint) {
  endpoint.register_service(ServiceId::kRequests, *this);
}

void RequestService::register_method(std::string method, Handler handler) {
  handlers_.emplace(std::move(method), std::move(handler));
}

void RequestService::send_request(NodeId peer, std::string_view method, ByteView request,
                                  ReplyCallback callback, std::optional<Duration> timeout) {
  PendingRequest& pending = pending_requests_[{peer, ++request_count_}];
  pending.callback = std::move(callback);
  if (timeout) {
    pending.timer = endpoint_.start_timer(
        *timeout, [&pending] { std::exchange(pending.callback, nullptr)(std::nullopt); });
  }
  endpoint_.watch_peer(peer);
  RequestFrames::send(endpoint_, peer, RequestFrame{request_count_, method}, request);
}

void RequestService::send_reply(ReplyAddress address, ByteView reply, Lane lane) {
  endpoint_.send_frame(address.node, ServiceId::kRequests,
                       RequestFrames::encode(ReplyFrame{address.request_id}), lane, reply);
}

void RequestService::handle_frame(NodeId source, ByteView payload) {
  RequestFrames::dispatch(
      payload,
      [&](const RequestFrame& frame) {
        const auto handler = handlers_.find(frame.method);
        if (handler == handlers_.end())
          return RequestFrames::send(endpoint_, source, UnknownMethodFrame{frame.request_id});
        handler->second({source, frame.request_id}, frame.request);
      },
      [&](const ReplyFrame& frame) { complete_request(source, frame.request_id, frame.reply); },
      [&](UnknownMethodFrame frame) { complete_request(source, frame.request_id, std::nullopt); });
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
  endpoint_.cancel_timer(request.mapped().timer);
  if (request.mapped().callback) request.mapped().callback(reply);
}

}  // namespace alate
