#pragma once

#include "cluster/proxy/idle_graph.h"
#include "cluster/request_service.h"
#include "cluster/service_frames.h"

namespace alate {

// `serial` names a request among those of its sender. Transfer::send_payload_frame() appends each
// `payload`.

struct ProxyRequestFields {
  Varint serial;
  Varint object_serial;
  ByteView details;
  TrailingView payload;
};
struct ProxyRequestFrame {
  ProxyRequestFields request;
};
struct ResumableRequestFrame {
  ProxyRequestFields request;
};
struct ProxyReplyFrame {
  Varint serial;
  TrailingView payload;
};
/// The request was not applied. The payload refers to the object if it exists.
struct ProxyRefusalFrame {
  Varint serial;
  TrailingView payload;
};
/// The home had no memory for the request. The payload is empty.
struct RequestTooLargeFrame {
  Varint serial;
  TrailingView payload;
};
struct ProxyProbeFrame {};
/// The epoch of a resumable request has ended.
struct RequestInquiryFrame {
  Varint serial;
};
/// Answers a RequestInquiryFrame if the request never arrived.
struct RequestUnseenFrame {
  Varint serial;
};
/// The answer to a resumable request has arrived.
struct AnswerConfirmationFrame {
  Varint serial;
};
using ProxyFrames =
    ServiceFrames<ServiceId::kProxy, ProxyRequestFrame, ResumableRequestFrame, ProxyReplyFrame,
                  ProxyRefusalFrame, RequestTooLargeFrame, ProxyProbeFrame, RequestInquiryFrame,
                  RequestUnseenFrame, AnswerConfirmationFrame>;

struct ReportIdleGraphRequest {
  static constexpr std::string_view kMethod = "report-idle-graph";
  using Reply = EmptyReply;
  IdleGraph graph;
};

/// The reply has a byte for each vertex, which is zero if it has been used since the collection.
struct CheckIdleVerticesRequest {
  static constexpr std::string_view kMethod = "check-idle-vertices";
  using Reply = TrailingView;
  IdleGraph graph;
};

struct ReleaseIdleVerticesRequest {
  static constexpr std::string_view kMethod = "release-idle-vertices";
  using Reply = EmptyReply;
  IdleGraph graph;
};

}  // namespace alate
