#pragma once

#include "base/ids.h"
#include "base/payload.h"
#include "codec/graph_copy.h"

// The home of a cell has each segment that has been in a reply to a proxy, so a remote
// `box-update!` refers to such a segment whole and needs no excerpt; see request_excerpts.h.

namespace alate {

using CellFilter = std::function<bool(GlobalId)>;

/// Records every segment that a reply for `cell_id` with `dependencies` reaches. Thread-safe.
void record_reply_segments(GlobalId cell_id, const Dependencies& dependencies);

/// Selects the segments that have been recorded so far for a cell that satisfies `is_target`, and
/// the small, self-contained ones of any cell. Later replies do not change the result.
SegmentFilter make_reply_segment_filter(CellFilter is_target);

}  // namespace alate
