#include "codec/flatten.h"

#include "codec/cell_sharing.h"
#include "codec/large_graph.h"
#include "codec/snapshot.h"
#include "value/error.h"

namespace alate {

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
  if (moves_large_graphs) record_send(heap, copy);
  return root;
}

}  // namespace alate
