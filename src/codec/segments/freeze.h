#pragma once

#include <string_view>

#include "codec/flat_graph.h"
#include "codec/segments/segment_kind.h"
#include "heap/heap.h"

namespace alate {

class BoundObject;
class SegmentInstance;
struct Payload;

/// Returns a read-only copy of `value`: a shared pointer or no pointer, which C++ keeps alive with
/// Pinned. Cells and other node-bound values stay live references. `subject` completes the error
/// message of a write: for kCellContent a phrase such as "the variable total".
///
/// May throw CollectionRequest (see SendOptions) if `value` reaches an unshared cell, or for
/// kTaskCapture. Notes on `kind`:
///   kLiteral, kCellContent  Parts that are already read-only are referenced, not copied.
///   kTaskCapture            If `value` is a closure, the error names the captured variable.
///   kDataset                The copy is self-contained, but for the literals of its code. Throws a
///   dataset error if
///                           `value` reaches a node-bound value.
Value freeze_value(Heap& heap, Value value, SegmentKind kind, std::string_view subject = {});

/// As freeze_value for kTaskCapture, but a capture stays distinct from an equal one, since
/// tasks may store parts of both in a cell. The parts of cell contents and of datasets keep their
/// identity.
Value freeze_task_procedure(Heap& heap, Value procedure);

/// Whether the segment of `frozen` holds a continuation.
bool contains_frames(Value frozen);

/// As freeze_task_procedure for the `request` of a remote `box-update!` of `box`, a new list
/// (procedure parameters . arguments). The read-only objects that it reaches keep their identity.
Value freeze_update_request(Heap& heap, Value request, BoundObject& box);

/// For the result `value` of the `procedure` of a remote `box-update!`. Returns a value whose
/// freezing as kCellContent keeps no large capture of `procedure` alive for a small part of it,
/// unless that capture has a continuation.
Value freeze_update_result(Heap& heap, Value value, Value procedure, std::string_view subject);

/// Puts `graph` in a new read-only segment and returns its root. References to the mutable ones
/// among `segments` are replaced by references to read-only instances.
Value freeze_flat_graph(const FlatGraph& graph, std::span<const SegmentInstance* const> segments,
                        SegmentKind kind, std::string_view subject,
                        uint32_t cell_segment_count = 0);

/// Whether a write to `value` would raise a read-only error, or `value` has no mutable state.
bool is_frozen(Value value);

/// Returns a deep mutable copy of `value`. Cells and other node-bound values keep their identity,
/// and so does a literal of its code that is a key in an `eq?` table.
Value thaw_value(Heap& heap, Value value);

/// As decode_value, but the procedures of the result keep their definitions, also in a shared cell.
Value decode_without_stamps(Heap& heap, const Payload& payload);

}  // namespace alate
