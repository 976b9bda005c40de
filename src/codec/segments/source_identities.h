#pragma once

#include "codec/graph_copy.h"
#include "heap/heap.h"

namespace alate {

/// Identifies the original of one object of a FlatGraph.
struct SourceIdentity {
  uint64_t offset;  ///< In bytes, in the graph; may be tagged.
  /// Differs for distinct objects in the cluster. It rarely changes for one object.
  uint64_t hash;
};

/// The table for the generation of the private `object`.
ObjectIdentities& get_identities(Heap& heap, Value object);

/// For a `copy` whose source log is `log`. Omits numbers, closures and environments, which a send
/// may merge with equal ones.
std::vector<SourceIdentity> list_source_identities(Heap& heap, const GraphCopy& copy,
                                                   const GraphCopy::SourceLog& log);

/// `id` covers the hashes for the objects of the new `segment`.
void assign_source_identity(SegmentInstance& segment, uint64_t id);

}  // namespace alate
