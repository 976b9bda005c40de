#pragma once

#include "base/payload.h"
#include "codec/graph_copy.h"

// A segment that has been in a reply to a proxy is one object for the home and for the reader. A
// remote `box-update!` refers to it, so its procedure gets the home's objects instead of copies.

namespace alate {

/// Records every segment that a reply with `dependencies` reaches. Thread-safe.
void record_reply_segments(const Dependencies& dependencies);

/// Selects the segments that have been recorded so far. Later replies do not change the result.
SegmentFilter make_reply_segment_filter();

}  // namespace alate
