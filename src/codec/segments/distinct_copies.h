#pragma once

#include "codec/segments/segment_instance.h"
#include "heap/heap.h"

// The receipts of a large structure share one copy-on-write segment, but are distinct objects. A
// cell can hold several of them, so each gets its own read-only copy if it may be stored in one.

namespace alate {

/// Records that the process of `heap` has moved its own objects into `segment`.
void record_segment_creator(Heap& heap, SegmentInstance& segment);

/// Returns a copy of `segment` that has `kind` and stands only for the receipt that `heap` refers
/// to. Returns null if `heap` has the original, or if the copy would exceed the limits on memory.
const SegmentInstance* obtain_receipt_copy(Heap& heap, const SegmentInstance& segment,
                                           SegmentKind kind);

/// For the destructor of a result of SegmentInstance::create_copy.
void unregister_receipt_copy(const SegmentInstance& copy);

}  // namespace alate
