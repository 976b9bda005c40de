#pragma once

#include "codec/segments/segment_instance.h"

// A cell's content refers in place to the literals and captured objects that were stored in it. A
// task's capture copies such objects, unless their segment has a content mark.
//
// Invariant: before a process can get an object from a cell, that object's segment is marked on the
// process's node. A store marks what it reaches, and so does the arrival of a content. A payload
// carries the marks of the segments that it refers to.

namespace alate {

/// Marks the content, literal and capture segments that `segment` reaches, including itself. Scans
/// each segment once. Thread-safe.
void add_content_marks(const SegmentInstance& segment);

/// Likewise for the segment that contains `value`, if there is one.
void add_content_marks(Value value);

/// Whether this node has ever had a part of a cell's content, which a task can bring without a
/// cell.
bool has_had_content_marks();

inline bool has_content_mark(const SegmentInstance& segment) {
  return segment.content_mark.load(std::memory_order_acquire) !=
         SegmentInstance::ContentMark::kNone;
}

}  // namespace alate
