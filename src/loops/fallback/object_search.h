#pragma once

#include <boost/container/small_vector.hpp>

#include "value/object.h"

namespace alate::loops {

enum class SearchStep : uint8_t { kSkip, kDescend, kFound };

/// Applies `classify` to the pointers that `root` reaches through those for which it returns
/// kDescend. Returns whether it returned kFound, or would have to visit over `max_count` pointers.
bool search_objects(Value root, size_t max_count, const auto& classify) {
  if (!root.is_pointer()) return false;
  for (boost::container::small_vector<Value, 32> pending = {root}; !pending.empty();) {
    const Value object = pending.back();
    pending.pop_back();
    const SearchStep step = classify(object);
    if (step == SearchStep::kFound || max_count-- == 0) return true;
    if (step == SearchStep::kSkip || !(object.is_pair() || get_header(object).has_slots()))
      continue;
    const Value* const slots = object.get_address() + !object.is_pair();
    for (size_t index = object.is_pair() ? 2 : get_header(object).get_length(); index-- > 0;) {
      if (slots[index].is_pointer()) pending.push_back(slots[index]);
    }
  }
  return false;
}

}  // namespace alate::loops
