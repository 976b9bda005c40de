#pragma once

#include "codec/graph_copy.h"
#include "codec/segments/code_literals.h"
#include "codec/send_options.h"
#include "heap/heap.h"

namespace alate {

/// A private graph below this size is never moved into a segment.
inline constexpr size_t kMinMovedSize = size_t{64} << 10;

constexpr CopyPolicy make_send_policy(SendOptions options) {
  using enum SegmentKind;
  if (options.is_migration) return {.copies_process_state = true};
  if (options.shares_datasets) {
    return {.referenced_kinds = {kFrozen, kSnapshot, kDataset},
            .uses_snapshots = true,
            .resolves_promises = true};
  }
  return {.referenced_kinds = options.keeps_read_only ? SegmentKindSet::all_except({kCopyOnWrite})
                                                      : SegmentKindSet{kFrozen, kSnapshot},
          .uses_snapshots = true,
          .resolves_promises = true};
}

/// Those of the literals of the code in `copy` that its data may reach too, with their parts.
LiteralSet find_kept_literals(const GraphCopy& copy, Value root);

/// The continuation of flatten_value for a first attempt that needs attention.
Value finish_flattening(Heap& heap, GraphCopy& copy, Value value, Value root,
                        bool moves_large_graphs);

/// Fills the empty `copy` with what `value` reaches, and returns the root of the flat graph. On the
/// way it refreshes snapshots, shares cells and moves large graphs, so it may throw
/// CollectionRequest. The source is restored.
inline Value flatten_value(Heap& heap, GraphCopy& copy, Value value, bool moves_large_graphs) {
  if (moves_large_graphs) copy.set_size_limit(kMinMovedSize);
  const Value root = copy.add_root(value);
  copy.restore_source();
  if (!copy.has_findings() && !copy.has_exceeded_limit() && !copy.has_copied_literal()) [[likely]] {
    return root;
  }
  return finish_flattening(heap, copy, value, root, moves_large_graphs);
}

}  // namespace alate
