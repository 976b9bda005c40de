#pragma once

#include "codec/segments/large_graph.h"

namespace alate {

/// Detects a loop of remote spawns that each copy a capture, and moves that into a segment. The
/// capture then crosses to each node once, although one send of it is too small to be moved.
class SpawnHistory {
 public:
  /// `parent` has just encoded `start` in `encoded_size` bytes. May throw CollectionRequest.
  void record_spawn(Heap& heap, Value parent, Value start, size_t encoded_size) {
    const bool is_small = encoded_size < kMinEncodedSize;
    // The spawn that causes a move is small in any case. A second one shows that it has paid off.
    if (parent != parent_ || (is_small && was_small_)) *this = {};
    parent_ = parent;
    was_small_ = is_small;
    if (is_small) return;
    copied_size_ += encoded_size;
    if (copied_size_ < move_threshold_) return;
    move_threshold_ *= kBackoffFactor;
    move_repeated_parts(heap, start, copied_size_);
  }

 private:
  static constexpr size_t kMinEncodedSize = 1 << 10;
  static constexpr size_t kBackoffFactor = 4;

  Value parent_ = kFalse;
  size_t copied_size_ = 0;
  size_t move_threshold_ = 32 << 10;
  bool was_small_ = false;
};

}  // namespace alate
