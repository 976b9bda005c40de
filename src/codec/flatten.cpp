#include "codec/flatten.h"

#include "codec/segments/cell_sharing.h"
#include "codec/segments/large_graph.h"
#include "codec/segments/snapshot.h"
#include "objects/shared_cell.h"
#include "value/error.h"

namespace alate {
namespace {

/// Whether `copy` has both a shared cell and objects that may be its content. Those must stay
/// read-only, or the send would not preserve their sharing.
bool has_cell_and_its_content(const GraphCopy& copy) {
  const std::vector<const SegmentInstance*>& segments = copy.get_findings().copied_cell_segments;
  if (segments.empty() || segments.size() > kMaxCellSegmentCount) return false;
  bool has_both = false;
  const std::span<const Value> words = copy.get_words();
  scan_slots(words.data(), words.data() + words.size(), [&](Value slot) {
    if (!is_shared_pointer(slot) || !is_shared_cell(slot)) return;
    const BoundObject& cell = BoundObject::from_value(slot);
    has_both |=
        cell.is_proxy() ||
        std::ranges::count(segments, SegmentInstance::find_containing(
                                         static_cast<const SharedCell&>(cell).get_content())) != 0;
  });
  return has_both;
}

}  // namespace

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
  if (has_cell_and_its_content(copy)) {
    copy.add_referenced_kind(SegmentKind::kCellContent);
    copy_again(SIZE_MAX);
  }
  if (moves_large_graphs) record_send(heap, copy);
  return root;
}

}  // namespace alate
