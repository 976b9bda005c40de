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
/// They are lower if `is_speculative`: for a task, which rarely stores what it captures.
const SegmentInstance* obtain_receipt_copy(Heap& heap, const SegmentInstance& segment,
                                           SegmentKind kind, bool is_speculative);

/// For a migration: returns #f, or a vector with an object and the id of each receipt that `roots`
/// reach. obtain_receipt_copy gives the same identities in a heap that has imported its copy.
Value export_receipt_ids(Heap& heap, std::span<const Value> roots);
/// Throws DecodeError if `entries` is malformed.
void import_receipt_ids(Heap& heap, Value entries);

/// For the destructor of a result of SegmentInstance::create_copy.
void unregister_receipt_copy(const SegmentInstance& copy);

}  // namespace alate
