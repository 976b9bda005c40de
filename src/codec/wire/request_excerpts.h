#pragma once

#include "codec/graph_copy.h"

namespace alate {

/// Gives the new capture `request` of a remote `box-update!` a blob that refers to excerpts in
/// place of the cell contents and datasets of which it reaches little, so that the home gets those
/// objects, with their identity, and not their whole segments. The home probably has the segments
/// that satisfy `is_at_home`.
void encode_request_with_excerpts(SegmentInstance& request, const SegmentFilter& is_at_home);

/// Likewise for the new `capture` of a task. A segment travels whole if a send would share it.
void encode_capture_with_excerpts(SegmentInstance& capture);

}  // namespace alate
