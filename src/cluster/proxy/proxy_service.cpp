#include "cluster/proxy/proxy_service.h"

#include "cluster/proxy/proxy_frames.h"
#include "cluster/transfer/transfer.h"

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
  const ProxyRequestFields fields{serial, request.object.serial, request.details};
  Bytes header = request.is_resumable ? ProxyFrames::encode(ResumableRequestFrame{fields})
                                      : ProxyFrames::encode(ProxyRequestFrame{fields});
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
    ProxyFrames::send(endpoint_, peer, ProxyProbeFrame());
  }
}

void ProxyService::send_reply(const ProxyRequest& request, const Payload& payload) {
  ++served_request_count_;
  if (!is_awaited(request)) return;
  answer_request(request, {ProxyFrames::encode(ProxyReplyFrame{request.serial}), payload});
}

void ProxyService::refuse_request(const ProxyRequest& request) {
  if (!is_enabled(Safeguard::kCollectedReply)) return;
  Payload payload;
  // The reference carries the successor, of which the requester may not have been notified.
  if (request.object) payload.dependencies.references = {request.object};
  answer_request(request,
                 {ProxyFrames::encode(ProxyRefusalFrame{request.serial}), std::move(payload)});
}

void ProxyService::answer_request(const ProxyRequest& request, const AnswerFrame& answer) {
  if (const auto entry = unconfirmed_answers_.find({request.source, request.serial});
      entry != unconfirmed_answers_.end())
    entry->second = answer;
  transmit_answer(request.source, answer);
}

void ProxyService::transmit_answer(NodeId requester, const AnswerFrame& answer) {
  transfer_.send_payload_frame(requester, ServiceId::kProxy, answer.header, {&answer.payload, 1},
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

void ProxyService::handle_request(NodeId source, const ProxyRequestFields& fields,
                                  bool is_resumable) {
  ProxyRequest request = {
      .object = store_.find_reference({endpoint_.get_node_id(), fields.object_serial}),
      .details = Bytes(fields.details),
      .payload = transfer_.decode_payload(fields.payload, source),
      .source = source,
      .epoch = endpoint_.get_epoch(source),
      .serial = fields.serial,
      .is_resumable = is_resumable};
  if (is_resumable) unconfirmed_answers_.try_emplace({source, request.serial});
  if (request.payload.dependencies.is_refused)
    return answer_request(request, {ProxyFrames::encode(RequestTooLargeFrame{request.serial})});
  dispatch_request(std::move(request));
}

void ProxyService::handle_frame(NodeId source, ByteView payload) {
  using enum ProxyReply::Status;
  const auto handle_answer = [&](const auto& frame, ProxyReply::Status status) {
    complete_request(source, frame.serial,
                     {status, transfer_.decode_payload(frame.payload, source)});
  };
  ProxyFrames::dispatch(
      payload,
      [&](const ProxyRequestFrame& frame) {
        handle_request(source, frame.request, /*is_resumable=*/false);
      },
      [&](const ResumableRequestFrame& frame) {
        handle_request(source, frame.request, /*is_resumable=*/true);
      },
      [&](const ProxyReplyFrame& frame) { handle_answer(frame, kApplied); },
      [&](const ProxyRefusalFrame& frame) { handle_answer(frame, kNotApplied); },
      [&](const RequestTooLargeFrame& frame) { handle_answer(frame, kTooLarge); },
      [](ProxyProbeFrame) {},
      [&](RequestInquiryFrame frame) { handle_inquiry(source, frame.serial); },
      [&](RequestUnseenFrame frame) { handle_unseen_request(source, frame.serial); },
      [&](AnswerConfirmationFrame frame) {
        unconfirmed_answers_.erase({source, frame.serial});
      });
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
