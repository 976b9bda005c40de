#include "codec/flatten.h"

#include "codec/segments/cell_sharing.h"
#include "codec/segments/closed_segment.h"
#include "codec/segments/large_graph.h"
#include "codec/segments/snapshot.h"
#include "value/error.h"

namespace alate {
namespace {

bool may_reach_open_segment(const GraphCopy& copy) {
  return !copy.get_policy().referenced_kinds.contains(SegmentKind::kLiteral) &&
         std::ranges::any_of(copy.get_findings().large_segments, [](const auto* segment) {
           return !segment->is_examined() || segment->find_closed_segment() != nullptr;
         });
}

/// Repeats the copy of `value` with a SegmentPlan. Returns the root.
Value copy_with_plan(Heap& heap, GraphCopy& copy, Value value, LiteralSet kept_literals) {
  std::vector<const SegmentInstance*> segments = copy.get_findings().large_segments;
  copy.clear();
  std::ranges::for_each(segments, &SegmentInstance::examine);
  const SegmentPlan plan(std::move(segments), std::move(kept_literals),
                         copy.get_reference_filter());
  for (const auto& [referenced, excluded] : plan.get_conflicts()) {
    record_conflict(heap, *referenced, *excluded);
  }
  copy.set_segment_plan(&plan);
  copy.set_size_limit(SIZE_MAX);
  const Value root = copy.add_root(value);
  copy.restore_source();
  copy.set_segment_plan(nullptr);
  return root;
}

}  // namespace

LiteralSet find_kept_literals(const GraphCopy& copy, Value root) {
  if (!copy.has_copied_literal() && !copy.has_findings()) return {};
  std::vector<Value> literals = list_code_literals({root, copy.get_words()});
  if (literals.empty()) return {};
  const bool has_large_segment = !copy.get_findings().large_segments.empty();
  boost::unordered_flat_set<const SegmentInstance*> copied_segments;
  for (const auto& [object, offset] : copy.get_segment_object_copies())
    copied_segments.insert(SegmentInstance::find_containing(object));
  LiteralSet parts;
  for (const Value literal : literals) {
    if (has_large_segment || copied_segments.contains(SegmentInstance::find_containing(literal)))
      add_literal_parts(literal, parts);
  }
  const auto is_kept = [&](const auto& entry) { return parts.contains(entry.first); };
  if (!has_large_segment && std::ranges::none_of(copy.get_segment_object_copies(), is_kept))
    parts.clear();
  return parts;
}

Value finish_flattening(Heap& heap, GraphCopy& copy, Value value, Value root,
                        bool moves_large_graphs) {
  const auto copy_again = [&](size_t size_limit) {
    copy.clear();
    copy.set_size_limit(size_limit);
    root = copy.add_root(value);
    copy.restore_source();
  };
  if (copy.has_exceeded_limit() && moves_large_graphs) {
    copy_again(get_immediate_move_size(heap));
    if (copy.has_exceeded_limit() || is_worth_moving(heap, copy.get_size())) {
      copy.clear();
      move_large_parts(heap, value);
      copy_again(SIZE_MAX);
    }
  }
  if (copy.has_exceeded_limit()) throw SchemeError(ErrorKind::kLimit, "the value is too large");

  for (const SegmentInstance* segment : copy.get_findings().large_segments) {
    if (segment->is_writable()) request_private_copy(heap, *segment);
  }
  if (std::vector<Value> cells = copy.get_findings().unshared_cells; !cells.empty()) {
    copy.clear();
    share_cells(heap, cells, value);
  }
  if (std::vector<Value> stale = copy.get_findings().stale_environments; !stale.empty()) {
    copy.clear();
    refresh_snapshots(heap, stale, copy.get_epoch());
    copy_again(SIZE_MAX);
  }
  if (const bool is_open = may_reach_open_segment(copy); is_open || copy.has_copied_literal()) {
    LiteralSet kept_literals = find_kept_literals(copy, root);
    if (is_open || !kept_literals.empty())
      root = copy_with_plan(heap, copy, value, std::move(kept_literals));
  }
  if (moves_large_graphs) record_send(heap, copy);
  return root;
}

}  // namespace alate
