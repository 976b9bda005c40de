#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "value/node_object.h"

namespace alate {

/// An immutable block of consecutive pairs and objects in the shared space. src/codec derives from
/// it. The objects lie inside the NodeObject's own block (see TrailingBytes), so find_owner maps a
/// pointer to any of them back to the segment. They point only into the shared space.
class Segment : public TypedNodeObject<Segment, ObjectType::kSegment> {
 public:
  virtual std::span<const Value> get_words() const = 0;
  /// The first call scans it, and the segments that it reaches.
  virtual bool may_reach_stub_or_cell() const = 0;

  /// Called when a process writes to `object`, which is in this segment. A read-only segment throws
  /// its read-only error. If this returns, the writer gets a copy of the whole segment, and
  /// the pointers in its heap and stack (not those in other segments) are redirected to the copy.
  virtual void check_write(Value object) const = 0;

  /// For SegmentOverlay: returns a segment with the same content, preferably this one, that only
  /// the caller may use until it has restored the content and released it.
  virtual const Segment& acquire_writable_instance() const = 0;
  virtual void release_writable_instance() const = 0;

  /// Returns the indexes that src/data derives from this segment's hash tables. They are created on
  /// first use and deleted with the segment. Thread-safe; every caller must name the same `T`.
  template <typename T>
  T& get_derived_data() const {
    std::call_once(derived_data_flag_, [this] { derived_data_ = std::make_shared<T>(); });
    return *static_cast<T*>(derived_data_.get());
  }

 private:
  mutable std::once_flag derived_data_flag_;
  mutable std::shared_ptr<void> derived_data_;
};

/// Thrown by the write barrier. The VM calls Heap::make_segment_writable and retries.
struct CopyOnWriteRequest {
  const Segment* segment;
};

/// Copies the pairs and objects in `source` to `destination`, adjusting pointers among them.
void relocate_objects(std::span<const Value> source, Value* destination);

/// Returns what `value` becomes when `source` is relocated to `destination`.
inline Value relocate_value(Value value, std::span<const Value> source, const Value* destination) {
  const uint64_t offset = value.get_bits() - reinterpret_cast<uint64_t>(source.data());
  if (offset >= source.size_bytes() || !value.is_pointer()) return value;
  return Value::from_address(destination, offset);
}

}  // namespace alate
