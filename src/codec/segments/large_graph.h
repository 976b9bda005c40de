#pragma once

#include "codec/graph_copy.h"
#include "heap/heap.h"

// A large graph that is sent is moved out of the sender's heap into a copy-on-write segment, so
// that each later send is a pointer. A move costs a major collection, and so does the sender's next
// write to the graph, so a process whose moves do not pay off makes them less often.

namespace alate {

/// The size from which a private graph is moved at its first send.
size_t get_immediate_move_size(Heap& heap);
/// Whether to move a smaller graph of `size` bytes, because it seems to have been sent before.
bool is_worth_moving(Heap& heap, size_t size);
/// Adds a completed send to the history that those decisions use.
void record_send(Heap& heap, const GraphCopy& copy);

/// Records a send that copies `excluded` because of a SegmentPlan::Conflict. Once such copies have
/// cost as much as merging the two segments, throws a CollectionRequest that starts the merge.
void record_conflict(Heap& heap, const SegmentInstance& referenced,
                     const SegmentInstance& excluded);

/// Moves the large structures that `value` reaches and throws CollectionRequest, or returns if none
/// can be moved. The closures and small containers above them stay private, with their other
/// contents, so that a write to those does not copy a segment.
void move_large_parts(Heap& heap, Value value);
/// The same for those that reach no unshared cell, top-level variable or copy-on-write segment.
void move_plain_parts(Heap& heap, Value value);
/// Likewise if `value` seems to have been sent before. Otherwise it records a send of `value`.
void move_repeated_graph(Heap& heap, Value value);
/// Likewise for smaller structures, if the `copied_size` bytes of their sends so far pay for it.
void move_repeated_parts(Heap& heap, Value value, size_t copied_size);
/// Likewise for the structures that consecutive `values` share, before each value is sent by
/// itself. Each structure gets its own segment, so none is moved if two of them overlap.
void move_common_parts(Heap& heap, std::span<const Value> values);

/// Throws a CollectionRequest that moves the process's view of `segment` back into its heap.
[[noreturn]] void request_private_copy(Heap& heap, const SegmentInstance& segment);

}  // namespace alate
