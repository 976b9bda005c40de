#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <span>

#include "base/payload.h"
#include "process/accounting/memory_share.h"
#include "value/node_object.h"

namespace alate {

/// The shared objects that have arrived with a process or a cell, and that nobody pays for yet. The
/// next census would charge them, but other arrivals may be admitted before it.
class UnpaidObjects {
 public:
  /// Adds the code and segments that `dependencies` reach, and the symbols of those segments.
  /// `excluded_blobs` only hold an encoding. The blobs must outlive this object.
  void add_dependencies(const Dependencies& dependencies, std::span<const BlobPtr> excluded_blobs);

  size_t get_byte_count() const { return byte_count_; }
  void charge_share(MemoryShare& share) const;

 private:
  bool add_object(const NodeObject& object, size_t byte_count);

  boost::unordered_flat_set<const NodeObject*> objects_;
  size_t byte_count_ = 0;
};

}  // namespace alate
