#include "codec/segments/closed_segment.h"

#include <algorithm>

#include "codec/graph_copy.h"
#include "codec/page_prefault.h"
#include "data/arithmetic.h"

namespace alate {
namespace {

/// Whether `slot` of `segment` points to another segment's object that a send copies.
bool is_open_slot(const SegmentInstance& segment, Value slot) {
  if (!slot.is_pointer() || segment.get_offset(slot) < segment.get_size()) return false;
  if (is_node_object(slot) || is_number(slot)) return false;
  const SegmentInstance* other = SegmentInstance::find_containing(slot);
  return other != nullptr && !stays_read_only_when_sent(other->get_kind());
}

}  // namespace

std::unique_ptr<ClosedSegment> ClosedSegment::create(const SegmentInstance& segment) {
  GraphCopy copy({.referenced_kinds = {SegmentKind::kFrozen, SegmentKind::kSnapshot},
                  .references_large_parts = false});
  const std::span<const Value> words = segment.get_words();
  scan_slots(words, [&](Value slot) {
    if (is_open_slot(segment, slot)) copy.add_root(slot);
  });
  if (copy.get_words().empty()) return nullptr;

  auto& instance =
      SegmentInstance::allocate(words.size() + copy.get_words().size(), SegmentKind::kUnassigned);
  const std::jthread prefaulter = start_prefaulting(instance.get_words());
  Value* const base = instance.get_incomplete_words().data();
  Value* const copy_base = base + words.size();
  relocate_objects(words, base);
  place_words(copy.get_words(), copy_base);

  auto closed = std::make_unique<ClosedSegment>();
  closed->instance = &instance;
  std::vector<const SegmentInstance*> sources;
  for (const auto& [original, offset] : copy.get_segment_object_copies()) {
    closed->copies.emplace(original, resolve_offset(offset, copy_base));
    sources.push_back(SegmentInstance::find_containing(original));
  }
  closed->copied_segments.insert(sources.begin(), sources.end());
  scan_slots(base, copy_base, [&](Value& slot) {
    if (is_open_slot(instance, slot)) slot = closed->copies.at(slot);
    mark_if_collecting(slot);
  });
  instance.has_identity = true;
  instance.is_in_traversal_order = false;
  instance.set_closed_segment(nullptr);
  return closed;
}

const ClosedSegment* SegmentPlan::find_closed_segment(const SegmentInstance& segment) const {
  return open_segments_.contains(&segment) ? nullptr : segment.find_closed_segment();
}

/// Whether the closed form of `segment` has a copy of an object that `other` also supplies.
bool SegmentPlan::has_common_object(const SegmentInstance& segment,
                                    const SegmentInstance& other) const {
  const ClosedSegment* closed = find_closed_segment(segment);
  if (closed == nullptr) return false;
  if (closed->instance == &other || closed->copied_segments.contains(&other)) return true;
  const ClosedSegment* other_closed = find_closed_segment(other);
  return other_closed != nullptr && closed->copies.size() <= other_closed->copies.size() &&
         std::ranges::any_of(closed->copies, [&](const auto& entry) {
           return other_closed->copies.contains(entry.first);
         });
}

/// Returns whether that has made `segment` open.
bool SegmentPlan::try_keep_open(const SegmentInstance& segment,
                                const SegmentFilter* reference_filter) {
  const ClosedSegment* closed = find_closed_segment(segment);
  if (closed == nullptr) return false;
  const auto is_referenced = [&](const SegmentInstance* source) {
    return reference_filter != nullptr && (*reference_filter)(*source);
  };
  const auto is_literal = [](const auto* source) {
    return source->get_kind() == SegmentKind::kLiteral;
  };
  const auto is_copied = [&](Value literal) { return closed->copies.contains(literal); };
  if (std::ranges::none_of(closed->copied_segments, is_referenced) &&
      (std::ranges::none_of(kept_literals_, is_copied) ||
       !std::ranges::all_of(closed->copied_segments, is_literal))) {
    return false;
  }
  open_segments_.insert(&segment);
  for (const auto& [literal, copy] : closed->copies) {
    if (!is_referenced(SegmentInstance::find_containing(literal))) kept_literals_.insert(literal);
  }
  return true;
}

SegmentPlan::SegmentPlan(std::vector<const SegmentInstance*> segments, LiteralSet kept_literals,
                         const SegmentFilter* reference_filter)
    : kept_literals_(std::move(kept_literals)) {
  while (std::ranges::any_of(
      segments, [&](const auto* segment) { return try_keep_open(*segment, reference_filter); }))
    continue;
  std::ranges::stable_sort(segments, std::greater(), &SegmentInstance::get_size);
  for (const SegmentInstance* segment : segments) {
    const auto larger = std::ranges::find_if(referenced_segments_, [&](const auto* other) {
      return has_common_object(*segment, *other) || has_common_object(*other, *segment);
    });
    if (larger == referenced_segments_.end()) {
      referenced_segments_.push_back(segment);
    } else {
      conflicts_.push_back({*larger, segment});
    }
  }
}

std::optional<Value> SegmentPlan::find_replacement(const SegmentInstance& segment,
                                                   Value pointer) const {
  for (const SegmentInstance* referenced : referenced_segments_) {
    const ClosedSegment* closed = find_closed_segment(*referenced);
    if (referenced == &segment) {
      return closed == nullptr ? pointer
                               : closed->instance->get_object(segment.get_offset(pointer));
    }
    if (closed == nullptr) continue;
    if (const auto copy = closed->copies.find(pointer); copy != closed->copies.end()) {
      return copy->second;
    }
  }
  return std::nullopt;
}

}  // namespace alate
