#pragma once

#include "loops/lowering/commit.h"

namespace alate::loops {

/// The objects of all iterations of a batch, as one allocation. It is filled one field at a time,
/// so that a Recipe is decoded once for the batch.
class ObjectBlock {
 public:
  /// Whether each iteration makes the same objects, and passes only new objects to the next one.
  static bool supports_plan(const CommitPlan& plan);

  /// Allocates without checking the limit.
  ObjectBlock(const CommitPlan& plan, const uint64_t* words, int64_t iteration_count, Heap& heap);

  Value get_object(uint32_t index, int64_t iteration) const {
    return Value::from_bits(first_objects_[index].get_bits() + iteration * stride_ * sizeof(Value));
  }

 private:
  void fill_column(Value* first_slot, auto make_value) const;
  void fill_field(Value* first_slot, const CommitPlan::Recipe& recipe, Heap& heap) const;

  const CommitPlan& plan_;
  const uint64_t* words_;
  int64_t iteration_count_;
  size_t stride_ = 0;  ///< The number of words in the objects of one iteration.
  std::vector<Value> first_objects_;
};

}  // namespace alate::loops
