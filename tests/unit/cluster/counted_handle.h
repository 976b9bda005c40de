#pragma once

#include "base/bound_handle.h"

namespace alate {

struct CountedHandle final : BoundHandle {
  explicit CountedHandle(GlobalId id) : id(id) {}
  GlobalId get_id() const override { return id; }
  ByteView get_descriptor() const override { return {}; }
  std::string get_subject() const override { return "a cell"; }
  void add_reference() const override { ++reference_count; }
  void remove_reference() const override { --reference_count; }

  GlobalId id;
  mutable int reference_count = 0;
};

}  // namespace alate
