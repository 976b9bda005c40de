#pragma once

#include <functional>
#include <map>

#include "base/bound_handle.h"
#include "cluster/channel/endpoint.h"
#include "cluster/pending_requests.h"

namespace alate {

class Transfer;
struct ProxyRequestFields;

struct ProxyReply {
  enum class Status : uint8_t { kApplied, kNotApplied, kUnknown, kTooLarge };

  Status status;
  Payload payload;
};

/// A request that has arrived at the home of `object`.
struct ProxyRequest {
  BoundReference object;
  Bytes details;
  Payload payload;
  NodeId source = kNoNode;
  uint64_t epoch = 0;
  uint64_t serial = 0;
  bool is_resumable = false;
  std::shared_ptr<void> drain_guard;  ///< A drain waits until every copy of the request is gone.
  bool was_parked = false;            ///< It has waited for BoundObject::call_when_ready.
};

/// Carries requests to the home of a node-bound object, and their replies. A request is applied at
/// most once, and is never answered from a cache. It is sent again only if it certainly was not
/// applied and its cell has moved.
///
/// Invariants:
/// 1. Only the home applies a request, so all requests for one object have one order.
/// 2. A request fails as `not-applied` only if the home can never apply it.
class ProxyService final : public Service {
 public:
  using ReplyCallback = std::function<void(const ProxyReply&)>;
  /// Calls send_reply, at once or later.
  using RequestHandler = std::function<void(ProxyRequest&&)>;

  /// Registers itself with `endpoint`. The references must outlive it.
  ProxyService(Endpoint& endpoint, Transfer& transfer, BoundStore& store, RequestHandler handler);

  /// Calls `callback` exactly once: at once if the home is known to be unreachable, and otherwise
  /// with the reply or at the end of the epoch. If `is_resumable`, the request instead waits for an
  /// unreachable home, for up to kRedeliveryTimeout.
  void send_request(GlobalId object, ByteView details, Payload payload, ReplyCallback callback,
                    bool is_resumable = false);

  /// While `may_reconnect` holds for a home, every request to it is resumable.
  void set_reconnection_test(std::function<bool(NodeId)> may_reconnect) {
    may_reconnect_ = std::move(may_reconnect);
  }

  /// The object of each request that `home` has not answered.
  std::vector<GlobalId> list_requested_objects(NodeId home) const;

  /// False once the requester has been told of a failure.
  bool is_awaited(const ProxyRequest& request) {
    return request.is_resumable || endpoint_.get_epoch(request.source) == request.epoch ||
           !is_enabled(Safeguard::kFailedRequestCheck);
  }
  void send_reply(const ProxyRequest& request, const Payload& payload);
  /// Reports that the request was not applied.
  void refuse_request(const ProxyRequest& request);
  /// Gives the frame just sent to `peer` the urgency of a task's frames, whatever the rate of other
  /// cell operations.
  void request_urgency(NodeId peer) { endpoint_.request_urgency(peer, urgency_limiter_); }
  /// Passes a request that has arrived or waited to the handler, unless its object is not here.
  void dispatch_request(ProxyRequest&& request);

  Endpoint& get_endpoint() { return endpoint_; }
  uint64_t get_served_request_count() const { return served_request_count_; }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override { repeat_answers(peer); }
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  struct PendingRequest {
    GlobalId object;
    Bytes details;
    Payload payload;
    ReplyCallback callback;
    bool is_resumable = false;
    bool awaits_reconnection = false;  // It is resumable only while `may_reconnect_` holds.
    std::optional<Instant> expiry;     // Set when the epoch of a resumable request first ends.
  };
  struct AnswerFrame {
    Bytes header;
    Payload payload;
  };

  void transmit_request(uint64_t serial, const PendingRequest& request);
  void answer_request(const ProxyRequest& request, const AnswerFrame& answer);
  void transmit_answer(NodeId requester, const AnswerFrame& answer);
  void handle_request(NodeId source, const ProxyRequestFields& fields, bool is_resumable);
  void complete_request(NodeId home, uint64_t serial, const ProxyReply& reply);
  void handle_refusal(PendingRequest request);
  void probe_peer(NodeId peer);

  // In proxy_resumption.cpp.
  bool try_resume_request(NodeId home, uint64_t serial);
  void handle_inquiry(NodeId requester, uint64_t serial);
  void handle_unseen_request(NodeId home, uint64_t serial);
  void confirm_answer(NodeId home, uint64_t serial);
  void repeat_answers(NodeId requester);

  Endpoint& endpoint_;
  Transfer& transfer_;
  BoundStore& store_;
  RequestHandler handler_;
  std::function<bool(NodeId)> may_reconnect_ = [](NodeId) { return false; };
  PendingRequests<PendingRequest> pending_requests_;
  /// The resumable requests that have arrived, with their answers, until those are confirmed.
  PendingRequests<std::optional<AnswerFrame>> unconfirmed_answers_;
  std::vector<std::pair<NodeId, uint64_t>> queued_confirmations_;
  std::map<NodeId, Instant> next_probe_times_;
  const std::shared_ptr<void> drain_guard_ = std::make_shared<char>();
  UrgencyLimiter urgency_limiter_ = make_urgency_limiter(ServiceId::kTaskRelay);
  uint64_t last_serial_ = 0;
  uint64_t served_request_count_ = 0;
};

}  // namespace alate
