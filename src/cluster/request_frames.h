#pragma once

#include "cluster/service_frames.h"

namespace alate {

struct RequestFrame {
  Varint request_id;
  ByteView method;
  TrailingView request;
};

struct ReplyFrame {
  Varint request_id;
  TrailingView reply;
};

struct UnknownMethodFrame {
  Varint request_id;
};

using RequestFrames =
    ServiceFrames<ServiceId::kRequests, RequestFrame, ReplyFrame, UnknownMethodFrame>;

}  // namespace alate
