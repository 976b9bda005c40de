#include "codec/wire/request_excerpts.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "codec/path_limits.h"
#include "codec/segments/object_directory.h"
#include "codec/wire/segment_blob.h"

namespace alate {
namespace {

/// A segment of which a request reaches more is sent whole, which happens once for all requests.
constexpr size_t kMaxExcerptedSize = size_t{64} << 10;

using SegmentSet = boost::unordered_flat_set<const SegmentInstance*>;

/// Returns the segments that `pending` reach through those that satisfy `is_candidate`, and of
/// which they reach more than kMaxExcerptedSize.
SegmentSet list_heavily_used_segments(std::vector<Value> pending,
                                      const SegmentFilter& is_candidate) {
  const size_t max_size = select_path_limit(kMaxExcerptedSize);
  SegmentSet segments;
  boost::unordered_flat_map<const SegmentInstance*, size_t> reached_sizes;
  boost::unordered_flat_set<Value> visited;
  while (!pending.empty()) {
    const Value object = pending.back();
    pending.pop_back();
    const SegmentInstance* segment = SegmentInstance::find_containing(object);
    if (segment == nullptr || !is_candidate(*segment) || !visited.insert(object).second) continue;
    const std::span<const Value> words(object.get_address(),
                                       get_object_word_count(*object.get_address()));
    if ((reached_sizes[segment] += words.size_bytes()) > max_size) {
      segments.insert(segment);
      continue;
    }
    scan_slots(words, [&](Value slot) {
      if (slot.is_pointer()) pending.push_back(slot);
    });
  }
  return segments;
}

/// Returns the divisible segments of which `objects` reach a large part, as GraphCopy defines it.
SegmentSet list_large_parts(std::span<const Value> objects) {
  GraphCopy copy({.referenced_kinds = SegmentKindSet::all_except(kDivisibleKinds)});
  for (const Value object : objects) copy.add_root(object);
  const std::vector<const SegmentInstance*>& segments = copy.get_findings().large_segments;
  return {segments.begin(), segments.end()};
}

/// Returns the slots of `capture` that point into a segment that satisfies `is_candidate`.
std::vector<Value> list_candidate_objects(const SegmentInstance& capture,
                                          const SegmentFilter& is_candidate) {
  std::vector<Value> objects;
  scan_slots(capture.get_words(), [&](Value slot) {
    const SegmentInstance* segment = SegmentInstance::find_containing(slot);
    if (segment != nullptr && is_candidate(*segment)) objects.push_back(slot);
  });
  return objects;
}

/// Gives `capture` a blob with excerpts of what `objects` reach in the segments that satisfy
/// `is_candidate`, except `whole_segments`.
void encode_with_excerpts(SegmentInstance& capture, const std::vector<Value>& objects,
                          const SegmentFilter& is_candidate, const SegmentSet& whole_segments) {
  std::vector<Value> copies = objects;
  for (const SegmentKind kind : {SegmentKind::kDataset, SegmentKind::kCellContent}) {
    create_sent_excerpt(copies, kind, [&](const SegmentInstance& segment) {
      return is_candidate(segment) && !whole_segments.contains(&segment);
    });
  }
  if (copies == objects) return;
  Substitutions substitutions;
  for (size_t index = 0; index < objects.size(); ++index)
    substitutions.emplace(objects[index], copies[index]);
  encode_segment_blob(capture, &substitutions);
  capture.reached_cell_segment_count = 0;  // A bundle would add the excerpted segments.
}

}  // namespace

void encode_request_with_excerpts(SegmentInstance& request, const SegmentFilter& is_at_home) {
  const SegmentFilter is_candidate = [&](const SegmentInstance& segment) {
    // An excerpt in a reply may be much larger than the part, and the home does not keep it.
    return is_divisible(segment) &&
           (segment.get_primary().naming == SegmentInstance::Naming::kExcerpt ||
            !is_at_home(segment));
  };
  const std::vector<Value> objects = list_candidate_objects(request, is_candidate);
  if (objects.empty()) return;
  encode_with_excerpts(request, objects, is_candidate,
                       list_heavily_used_segments(objects, is_candidate));
}

void encode_capture_with_excerpts(SegmentInstance& capture) {
  const std::vector<Value> objects = list_candidate_objects(capture, is_divisible);
  encode_with_excerpts(capture, objects, is_divisible, list_large_parts(objects));
}

}  // namespace alate
