#include "codec/segments/content_marks.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "codec/graph_copy.h"

namespace alate {
namespace {

using ContentMark = SegmentInstance::ContentMark;

std::atomic<bool> has_marked_segment = false;

bool needs_scan(const SegmentInstance& segment) {
  using enum SegmentKind;
  return SegmentKindSet{kLiteral, kTaskCapture, kCellContent}.contains(segment.get_kind()) &&
         segment.content_mark.load(std::memory_order_acquire) != ContentMark::kTransitive;
}

}  // namespace

void add_content_marks(const SegmentInstance& segment) {
  if (!needs_scan(segment)) return;
  if (!has_marked_segment) has_marked_segment = true;
  boost::container::small_vector<const SegmentInstance*, 8> segments = {&segment};
  boost::unordered_flat_set<const SegmentInstance*> visited;
  for (size_t index = 0; index < segments.size(); ++index) {
    const SegmentInstance& current = *segments[index];
    ContentMark expected = ContentMark::kNone;
    current.content_mark.compare_exchange_strong(expected, ContentMark::kDirect);
    scan_slots(current.get_words(), [&](Value slot) {
      if (!slot.is_pointer() || current.get_offset(slot) < current.get_size()) return;
      const SegmentInstance* target = SegmentInstance::find_containing(slot);
      if (target != nullptr && needs_scan(*target) && visited.insert(target).second)
        segments.push_back(target);
    });
  }
  // Another thread stops at kTransitive, so that is set only after all of them have a mark.
  for (const SegmentInstance* marked : segments)
    marked->content_mark.store(ContentMark::kTransitive, std::memory_order_release);
}

bool has_had_content_marks() { return has_marked_segment; }

void add_content_marks(Value value) {
  if (const SegmentInstance* segment = SegmentInstance::find_containing(value))
    add_content_marks(*segment);
}

}  // namespace alate
