// The part of ProxyService that carries a resumable request past the end of its epoch.
//
// Invariants:
// 1. The home remembers the request until the requester has confirmed its answer.
// 2. The request is sent again only after a RequestUnseenFrame in a later epoch. By then the
//    earlier copy can no longer arrive.
#include "cluster/proxy/proxy_frames.h"
#include "cluster/proxy/proxy_service.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kConfirmationDelay{20};

}  // namespace

bool ProxyService::try_resume_request(NodeId home, uint64_t serial) {
  PendingRequest& request = pending_requests_.at({home, serial});
  if (!request.is_resumable || endpoint_.has_exited(home)) return false;
  if (request.awaits_reconnection && !may_reconnect_(home)) return false;
  if (!request.expiry) request.expiry = endpoint_.get_now() + kRedeliveryTimeout;
  if (endpoint_.get_now() >= *request.expiry) return false;
  ProxyFrames::send(endpoint_, home, RequestInquiryFrame{serial});
  return true;
}

void ProxyService::handle_inquiry(NodeId requester, uint64_t serial) {
  if (unconfirmed_answers_.contains({requester, serial}) &&
      is_enabled(Safeguard::kResumedRequestCheck))
    return;
  ProxyFrames::send(endpoint_, requester, RequestUnseenFrame{serial});
}

void ProxyService::handle_unseen_request(NodeId home, uint64_t serial) {
  const auto request = pending_requests_.find({home, serial});
  if (request != pending_requests_.end()) transmit_request(serial, request->second);
}

void ProxyService::confirm_answer(NodeId home, uint64_t serial) {
  queued_confirmations_.emplace_back(home, serial);
  if (queued_confirmations_.size() > 1) return;
  endpoint_.start_timer(kConfirmationDelay, [this] {
    for (const auto& [node, confirmed_serial] : std::exchange(queued_confirmations_, {})) {
      ProxyFrames::send(endpoint_, node, AnswerConfirmationFrame{confirmed_serial});
    }
  });
}

void ProxyService::repeat_answers(NodeId requester) {
  for (const uint64_t serial : list_pending_serials(unconfirmed_answers_, requester)) {
    const auto entry = unconfirmed_answers_.find({requester, serial});
    if (endpoint_.has_exited(requester)) {
      unconfirmed_answers_.erase(entry);
    } else if (const auto& answer = entry->second; answer && !endpoint_.is_unreachable(requester)) {
      transmit_answer(requester, *answer);
    }
  }
}

}  // namespace alate
