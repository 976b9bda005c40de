#pragma once

#include "value/object.h"

namespace alate {

/// As `assq`, for the acyclic lists in the dynamic registers.
inline Value find_association(Value list, Value key) {
  for (; list.is_pair(); list = get_cdr(list)) {
    const Value entry = get_car(list);
    if (entry.is_pair() && get_car(entry) == key) return entry;
  }
  return kFalse;
}

}  // namespace alate
