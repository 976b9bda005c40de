#pragma once

#include <boost/container/flat_map.hpp>

#include "heap/segment.h"

namespace alate {

/// The few slots that one process has written in a large copy-on-write segment.
///
/// Loads need no barrier. While the process runs, it has exclusive use of a writable instance of
/// the segment, with its writes applied. When it is descheduled they are undone, and the instance
/// is free for another process. A node therefore needs an instance per worker, not per writer.
class SegmentOverlay {
 public:
  /// Bounds the work per activation.
  static constexpr size_t kMaxSlotCount = 512;

  explicit SegmentOverlay(const Segment& instance) : instance_(&instance) {}

  /// The instance into which the process's pointers point.
  const Segment& get_instance() const { return *instance_; }

  /// Acquires a writable instance and applies the writes. If get_instance() changes, the caller
  /// must redirect the process's pointers.
  void activate();
  void deactivate();

  /// Stores into the active instance. Returns false if the overlay has become too large or too
  /// slow: the write has been made, but the next collection must be Heap::copy_segment.
  bool store_word(Value* slot, Value content, bool is_raw);

  /// Calls `visit(Value&)` on each written value, while the overlay is active.
  template <typename Visitor>
  void visit_applied_values(Visitor&& visit) const {
    for (const auto& [index, word] : other_values_) {
      if (!word.is_raw) visit(get_slot(index));
    }
  }
  /// Calls `visit(Value)` on each written value, while the overlay is not active.
  template <typename Visitor>
  void visit_saved_values(Visitor&& visit) const {
    for (const auto& [index, word] : other_values_) {
      if (!word.is_raw) visit(word.value);
    }
  }

 private:
  struct Word {
    Value value;
    bool is_raw;  ///< It is part of a string or numeric vector, so `value` is only bits.
  };

  Value& get_slot(size_t index) const { return const_cast<Value&>(instance_->get_words()[index]); }
  void swap_values();

  const Segment* instance_;
  /// By word index: the original value while active, and otherwise the written one.
  boost::container::flat_map<size_t, Word> other_values_;
  size_t write_count_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace alate
