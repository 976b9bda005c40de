#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "codec/graph_copy.h"
#include "codec/segments/code_literals.h"
#include "codec/segments/segment_instance.h"

namespace alate {

/// What a send refers to in place of an open segment: one that points to read-only objects, such as
/// literals, of which a receiver must get mutable copies. The sender keeps the open segment, so
/// that its pointers stay `eq?` to those objects.
struct ClosedSegment {
  /// Returns null unless `segment` is open. Constructs a GraphCopy.
  static std::unique_ptr<ClosedSegment> create(const SegmentInstance& segment);

  /// The objects of the open segment at the same offsets, followed by the copies.
  const SegmentInstance* instance = nullptr;
  boost::unordered_flat_map<Value, Value> copies;  ///< By original.
  boost::container::flat_set<const SegmentInstance*> copied_segments;
};

/// How one send treats the large segments that it reaches, so that the receiver gets exactly one
/// copy of each object. Of two segments that would both supply an object, the smaller is excluded:
/// its objects are copied into the message. A segment that points to a kept literal is sent open,
/// so its other literals are kept too.
class SegmentPlan {
 public:
  /// Each of `segments` must have been examined: see SegmentInstance::examine.
  /// `kept_literals` are referenced, not copied: see code_literals.h. So are the objects in the
  /// segments that satisfy `reference_filter`, which may be null.
  SegmentPlan(std::vector<const SegmentInstance*> segments, LiteralSet kept_literals,
              const SegmentFilter* reference_filter = nullptr);

  bool is_literal_kept(Value pointer) const { return kept_literals_.contains(pointer); }

  /// The object of a referenced segment that stands for `pointer`, which points into `segment`.
  std::optional<Value> find_replacement(const SegmentInstance& segment, Value pointer) const;

  struct Conflict {
    const SegmentInstance* referenced;
    const SegmentInstance* excluded;
  };
  const std::vector<Conflict>& get_conflicts() const { return conflicts_; }

 private:
  bool try_keep_open(const SegmentInstance& segment, const SegmentFilter* reference_filter);
  /// Null for a segment that is sent as it is.
  const ClosedSegment* find_closed_segment(const SegmentInstance& segment) const;
  bool has_common_object(const SegmentInstance& segment, const SegmentInstance& other) const;

  LiteralSet kept_literals_;
  boost::container::flat_set<const SegmentInstance*> open_segments_;
  std::vector<const SegmentInstance*> referenced_segments_;
  std::vector<Conflict> conflicts_;
};

}  // namespace alate
