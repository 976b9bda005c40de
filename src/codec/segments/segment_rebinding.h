#pragma once

#include <boost/container/flat_map.hpp>

#include "codec/segments/segment_instance.h"

namespace alate {

/// Replaces pointers into some instances with pointers to the same objects in other instances.
class SegmentRebinding {
 public:
  void add_replacement(const SegmentInstance& original, const SegmentInstance& replacement) {
    if (&original != &replacement) replacements_.emplace(&original, &replacement);
  }

  /// Updates the consecutive objects in `words`, and returns the updated `root`.
  Value rebind_graph(Value root, std::span<Value> words) const {
    if (replacements_.empty()) return root;
    const auto rebind_slot = [this](Value& slot) {
      const auto entry = replacements_.find(SegmentInstance::find_containing(slot));
      if (entry == replacements_.end()) return;
      slot = entry->second->get_object(entry->first->get_offset(slot));
    };
    scan_slots(words, rebind_slot);
    rebind_slot(root);
    return root;
  }

 private:
  boost::container::flat_map<const SegmentInstance*, const SegmentInstance*> replacements_;
};

}  // namespace alate
