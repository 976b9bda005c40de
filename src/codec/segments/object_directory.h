#pragma once

#include "codec/graph_copy.h"
#include "codec/segments/excerpt.h"

// `eq?` compares addresses, but a named object can reach a node several times: in its whole segment
// and in any number of excerpts. The node's directory maps each name, weakly, to one of these
// copies, its representative. Every function is thread-safe.
//
// Invariants:
// 1. A divisible segment is either registered, and then all of its objects are representatives, or
//    it has none. It is registered at the latest when one of its names leaves the node.
// 2. A process reaches no received copy other than a representative. Only a payload or an
//    unregistered segment refers to one, and decoding the payload resolves the reference.

namespace alate {

/// Makes the objects of the divisible `segment` the representatives of their names. Returns false
/// if one of the names has another, or if the segment points to a copy that is no representative.
bool try_register_segment(const SegmentInstance& segment);

/// Replaces each element of `values` that points into an unregistered segment of `kinds` with the
/// representative of its name. The objects that have none are copied into a registered excerpt.
/// Throws DecodeError if a name does not fit its representative.
void resolve_objects(std::span<Value> values, SegmentKindSet kinds);

/// As resolve_objects, for the slots of the consecutive objects in `words`, and for `root`, which
/// is returned. Offsets and pointers into a heap stay as they are.
Value resolve_graph_objects(Value root, std::span<Value> words, SegmentKindSet kinds);

/// As create_excerpt, for sending: copies all that `roots` reach in segments that satisfy
/// `is_copied`. A process must not get a pointer into the result.
const SegmentInstance* create_sent_excerpt(std::span<Value> roots, SegmentKind kind,
                                           const SegmentFilter& is_copied);

/// For the destructor of a registered segment.
void unregister_segment(const SegmentInstance& segment);

/// The memory that the directory uses for `segment`.
size_t get_directory_size(const SegmentInstance& segment);

}  // namespace alate
