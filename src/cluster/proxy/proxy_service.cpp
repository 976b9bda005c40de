#include "cluster/proxy/proxy_service.h"

#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kProbeInterval{200};

}  // namespace

ProxyService::ProxyService(Endpoint& endpoint, Transfer& transfer, BoundStore& store,
                           RequestHandler handler)
    : endpoint_(endpoint), transfer_(transfer), store_(store), handler_(std::move(handler)) {
  endpoint.register_service(ServiceId::kProxy, *this);
}

void ProxyService::send_request(GlobalId object, ByteView details, Payload payload,
                                ReplyCallback callback, bool is_resumable) {
  PendingRequest request{object, Bytes(details), std::move(payload), std::move(callback),
                         is_resumable};
  if (!is_resumable && may_reconnect_(object.node))
    request.is_resumable = request.awaits_reconnection = true;
  if (request.is_resumable ? endpoint_.is_abandoned(object.node)
                           : endpoint_.is_unreachable(object.node)) {
    probe_peer(object.node);
    return handle_refusal(std::move(request));
  }
  const uint64_t serial = ++last_serial_;
  endpoint_.watch_peer(object.node);
  transmit_request(serial, request);
  pending_requests_.emplace(std::pair(object.node, serial), std::move(request));
}

std::vector<GlobalId> ProxyService::list_requested_objects(NodeId home) const {
  std::vector<GlobalId> objects;
  for (const uint64_t serial : list_pending_serials(pending_requests_, home))
    objects.push_back(pending_requests_.at({home, serial}).object);
  return objects;
}

void ProxyService::transmit_request(uint64_t serial, const PendingRequest& request) {
  Bytes header = make_request_header(
      request.is_resumable ? FrameKind::kResumableRequest : FrameKind::kRequest, serial);
  ByteWriter writer(header);
  writer.write_varint(request.object.serial);
  writer.write_bytes(request.details);
  transfer_.send_payload_frame(request.object.node, ServiceId::kProxy, std::move(header),
                               {&request.payload, 1}, serial);
}

void ProxyService::handle_refusal(PendingRequest request) {
  const BoundReference object = store_.find_reference(request.object);
  const BoundReference successor = object ? get_handle(object).get_successor() : nullptr;
  if (!successor || !is_enabled(Safeguard::kSuccessorResend))
    return request.callback({.status = ProxyReply::Status::kNotApplied});
  send_request(get_handle(successor).get_id(), request.details, std::move(request.payload),
               std::move(request.callback));
}

/// Lets the endpoint find out when a partition has healed.
void ProxyService::probe_peer(NodeId peer) {
  const Instant now = endpoint_.get_now();
  std::erase_if(next_probe_times_, [&](const auto& entry) { return entry.second <= now; });
  if (!endpoint_.has_exited(peer) && next_probe_times_.emplace(peer, now + kProbeInterval).second) {
    endpoint_.send_frame(peer, ServiceId::kProxy, make_request_header(FrameKind::kProbe, 0));
  }
}

void ProxyService::send_reply(const ProxyRequest& request, const Payload& payload) {
  ++served_request_count_;
  if (!is_awaited(request)) return;
  answer_request(request, {FrameKind::kReply, payload});
}

void ProxyService::refuse_request(const ProxyRequest& request) {
  if (!is_enabled(Safeguard::kCollectedReply)) return;
  Payload payload;
  // The reference carries the successor, of which the requester may not have been notified.
  if (request.object) payload.dependencies.references = {request.object};
  answer_request(request, {FrameKind::kRefusal, std::move(payload)});
}

void ProxyService::answer_request(const ProxyRequest& request, const AnswerFrame& answer) {
  if (const auto entry = unconfirmed_answers_.find({request.source, request.serial});
      entry != unconfirmed_answers_.end())
    entry->second = answer;
  transmit_answer(request.source, request.serial, answer);
}

void ProxyService::transmit_answer(NodeId requester, uint64_t serial, const AnswerFrame& answer) {
  transfer_.send_payload_frame(requester, ServiceId::kProxy,
                               make_request_header(answer.kind, serial), {&answer.payload, 1},
                               ++last_serial_);
}

void ProxyService::dispatch_request(ProxyRequest&& request) {
  if (!request.object ||
      (get_handle(request.object).get_successor() && is_enabled(Safeguard::kFormerHomeRefusal)))
    return refuse_request(request);
  if (get_handle(request.object).is_movable() && is_enabled(Safeguard::kRequestDrainWait))
    request.drain_guard = drain_guard_;
  handler_(std::move(request));
}

void ProxyService::handle_frame(NodeId source, ByteView frame) {
  ByteReader reader(frame);
  const auto kind = reader.read_fixed<FrameKind>();
  const uint64_t serial = reader.read_varint();
  switch (kind) {
    case FrameKind::kRequest:
    case FrameKind::kResumableRequest: {
      ProxyRequest request = {
          .object = store_.find_reference({endpoint_.get_node_id(), reader.read_varint()}),
          .details = Bytes(reader.read_bytes()),
          .payload = transfer_.read_payload(reader, source),
          .source = source,
          .epoch = endpoint_.get_epoch(source),
          .serial = serial,
          .is_resumable = kind == FrameKind::kResumableRequest};
      if (request.is_resumable) unconfirmed_answers_.try_emplace({source, serial});
      if (request.payload.dependencies.is_refused)
        return answer_request(request, {FrameKind::kTooLarge});
      return dispatch_request(std::move(request));
    }
    case FrameKind::kReply:
      return complete_request(
          source, serial, {ProxyReply::Status::kApplied, transfer_.read_payload(reader, source)});
    case FrameKind::kRefusal:
      return complete_request(
          source, serial,
          {ProxyReply::Status::kNotApplied, transfer_.read_payload(reader, source)});
    case FrameKind::kTooLarge:
      return complete_request(source, serial, {.status = ProxyReply::Status::kTooLarge});
    case FrameKind::kInquiry:
    case FrameKind::kUnseen:
    case FrameKind::kConfirmation:
      return handle_resumption_frame(source, kind, serial);
    case FrameKind::kProbe:
      return;
  }
  throw DecodeError("unknown kind of proxy frame");
}

void ProxyService::complete_request(NodeId home, uint64_t serial, const ProxyReply& reply) {
  const auto request = pending_requests_.extract({home, serial});
  if (request.empty() || request.mapped().is_resumable) confirm_answer(home, serial);
  if (request.empty()) return;
  if (reply.status == ProxyReply::Status::kNotApplied) {
    handle_refusal(std::move(request.mapped()));
  } else {
    request.mapped().callback(reply);
  }
  endpoint_.unwatch_peer(home);
}

void ProxyService::handle_epoch_end(NodeId peer) {
  using enum ProxyReply::Status;
  repeat_answers(peer);
  if (!is_enabled(Safeguard::kRequestFailure)) return;
  for (const uint64_t serial : list_pending_serials(pending_requests_, peer)) {
    if (try_resume_request(peer, serial)) continue;
    complete_request(peer, serial,
                     {is_enabled(Safeguard::kUnknownOutcome) ? kUnknown : kNotApplied});
  }
}

void ProxyService::continue_drain(std::vector<std::string>& remaining) {
  if (drain_guard_.use_count() > 1) remaining.emplace_back("unanswered requests for cells");
}

}  // namespace alate
