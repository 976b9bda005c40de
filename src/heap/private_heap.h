#pragma once

#include "heap/chunk.h"
#include "heap/segment_use.h"
#include "value/node_object.h"

namespace alate {

/// The old generation of one process: every object that it owns while it is not running.
class PrivateHeap {
 public:
  PrivateHeap() = default;
  PrivateHeap(const PrivateHeap&) = delete;
  PrivateHeap& operator=(const PrivateHeap&) = delete;
  ~PrivateHeap() { clear(); }

  void clear() {
    free_chunks(std::exchange(chunks_, nullptr));
    free_chunks(std::exchange(large_objects_, nullptr));
    size_ = 0;
    live_size_ = 0;
    move_epoch_ = 0;
    segment_use_.reset();
  }

  void prefetch_objects() const { __builtin_prefetch(chunks_); }

  /// In bytes, including garbage and unused capacity.
  size_t get_size() const { return size_; }
  size_t get_tape_size() const { return segment_use_ ? segment_use_->tape_size : 0; }

  /// Calls `visit(Value)` on each pointer into the shared space, including those in garbage.
  template <typename Visitor>
  void visit_shared_pointers(Visitor&& visit) const {
    for (Chunk* chunk : {chunks_, large_objects_}) {
      for (; chunk != nullptr; chunk = chunk->next) {
        scan_slots(chunk->get_begin(), chunk->get_end(), [&](Value slot) {
          if (is_shared_pointer(slot)) visit(slot);
        });
      }
    }
    visit_overlay([&](Value value) {
      if (is_shared_pointer(value)) visit(value);
    });
  }

  /// Calls `visit(Value)` on the overlay's segment and on each value that was written to it.
  template <typename Visitor>
  void visit_overlay(Visitor&& visit) const {
    if (!segment_use_ || !segment_use_->overlay) return;
    visit(segment_use_->overlay->get_instance().get_value());
    segment_use_->overlay->visit_saved_values(visit);
  }

 private:
  friend class Heap;
  friend class Collector;
  friend class Compactor;

  static void free_chunks(Chunk* chunk) {
    while (chunk != nullptr) Chunk::Deleter()(std::exchange(chunk, chunk->next));
  }

  /// Takes ownership of `chunk` and inserts it at `link`.
  Chunk* insert_chunk(Chunk*& link, Chunk::Pointer chunk) {
    size_ += chunk->get_size();
    chunk->next = link;
    return link = chunk.release();
  }

  Chunk* chunks_ = nullptr;         ///< Survivors are appended to the first.
  Chunk* large_objects_ = nullptr;  ///< Each holds one object that has Header::kLargeFlag.
  size_t size_ = 0;
  size_t live_size_ = 0;    ///< After the last major collection.
  int64_t move_epoch_ = 0;  ///< Zero until Heap::get_old_epoch assigns one.
  std::unique_ptr<SegmentUse> segment_use_;
};

}  // namespace alate
