#pragma once

#include <vector>

#include "codec/graph_copy.h"
#include "heap/heap.h"

// The receipts of a large structure share one copy-on-write segment, but are distinct objects, and
// a cell can hold several of them. So each receipt has an id, and a store refers to a read-only
// copy with that id, whatever its size. Only the process that moved the original stores that.
//
// A task rarely stores what it captures. Its capture refers to the node's one kCapturedReceipt
// instance of each such segment, and ends with a table of the receipt ids. The task switches all of
// its references to the copies when it first stores an object that reaches such an instance, or
// reads a content while its node has one of the copies. The process of a remote `box-update!` does
// the same.
//
// Invariant: no object that a cell's content reaches is in a kCapturedReceipt instance.

namespace alate {

inline bool is_receipt(const SegmentInstance& segment) {
  return segment.get_kind() == SegmentKind::kCopyOnWrite ||
         segment.get_kind() == SegmentKind::kCapturedReceipt;
}

/// The id of the receipt that the process of `heap` holds in `receipt`.
uint64_t obtain_receipt_id(Heap& heap, const SegmentInstance& receipt);

/// Records that the process of `heap` has moved its own objects into `segment`.
void record_segment_creator(Heap& heap, const SegmentInstance& segment);

/// Makes `graph`, which derives from `copy`, refer to copies of its receipts, or for kTaskCapture
/// to kCapturedReceipt instances. Its words may move to `storage`. Returns the large segments that
/// are no receipts. `inherits_capture` is for has_inherited_capture.
std::vector<const SegmentInstance*> separate_receipts(Heap& heap, const GraphCopy& copy,
                                                      SegmentKind kind, bool inherits_capture,
                                                      FlatGraph& graph,
                                                      std::vector<Value>& storage);

/// Whether the request of a remote `box-update!` refers to a capture that it has not made itself.
bool has_inherited_capture(const SegmentInstance& request);

/// Makes the process of `heap` the holder of the receipts of the capture that contains `object`.
void adopt_capture(Heap& heap, Value object);

/// Whether the process of `heap` has adopted receipts, and has not switched to their copies.
inline bool has_captured_receipts(const Heap& heap) {
  const SegmentUse* use = heap.find_segment_use();
  return use != nullptr && !use->capture.get_value().is_false();
}

/// Throws a CollectionRequest that switches the process to the copies if `graph` reaches one of its
/// captured receipts. A direct pointer to one does not count for a `kind` of kTaskCapture.
void switch_receipts_for_store(Heap& heap, const FlatGraph& graph, SegmentKind kind);

/// Likewise for a `value` that is about to be sent with SendOptions::keeps_read_only. Its receiver
/// would not know the receipt ids.
void switch_receipts_for_send(Heap& heap, Value value);

/// False if schedule_switch_for_read would certainly return false.
bool may_switch_for_read(const Heap& heap);

/// For a `content` that the process has read. Returns whether its next collection switches it to
/// the copies. That collection must then precede any other use of the heap.
bool schedule_switch_for_read(Heap& heap, Value content);

/// As schedule_switch_for_read, for a read that can be repeated: throws CollectionRequest.
inline void switch_receipts_for_read(Heap& heap, Value content) {
  if (has_captured_receipts(heap) && schedule_switch_for_read(heap, content))
    throw CollectionRequest{};
}

/// For a migration: returns #f, or the adopted capture and the id of each receipt that `roots`
/// reach. The receipts keep their identity in a heap that has imported a copy of the result.
Value export_receipt_ids(Heap& heap, std::span<const Value> roots);
/// Throws DecodeError if `entries` is malformed.
void import_receipt_ids(Heap& heap, Value entries);

}  // namespace alate
